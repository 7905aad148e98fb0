# BoringSSL, and not the JDK's TLS

## The problem

Under TLS a record is decrypted at its entry node, and encrypted and decrypted again for each copy. Partials and results cross
it too. Netty can use the JDK's engine, which needs no library, or BoringSSL, which adds 6 MB of jars. Both work in the same
build: `-Dio.netty.handler.ssl.noOpenSsl=true` chooses the JDK's, as does a platform that has no native library.

## Measurements

Three nodes on 12 cores, at 1,000,000 records a second, run in turn with one seed. Other work kept the 32-core box at a load of
22 to 90, so delays mean little. The figures are the nodes' cores in the storm, and then the hot queries' p99 in ms. No run
gave a wrong or missing result.

| 40,000 queries, 30 s of calm, 20 s of storm | Plain | BoringSSL | JDK |
|---|---|---|---|
| Round 1 | 2.98; 195 | 3.66; 176 | 3.32; 620 |
| Round 2 | 1.89; 16,431 | 1.88; 34,559 | 3.76; 633 |
| Round 3 | 2.98; 326 | 3.31; 310 | 3.46; 4,175 |
| Round 4 | 2.80; 440 | 2.87; 15,327 | not run |
| Round 5 | 2.83; 1,212 | 2.92; 4,263 | not run |

In rounds 2, 4 and 5 the secure run did not keep up, so its cores are what it got and not what it needed. It was later than the
plain run each time. That may be only its greater need of CPU. It may also be that a client which falls behind opens more
connections, each now with a handshake. The two were not told apart, and that needs a quiet machine.

| Nodes with only the quick compiler: 4,000 queries, 8 s of calm, 15 s of storm, one round | Plain | BoringSSL | JDK |
|---|---|---|---|
| Cores; p99 | 1.95; 245 | 2.40; 223 | 3.73; 813 |

## The choice

The guess was that the JDK would cost clearly more everywhere. With the optimising compiler it does not: the two are within the
noise in CPU. Its p99 was over 600 ms in all three rounds, but the box was too loaded to say why.

With only the quick compiler, the JDK's TLS added 1.78 cores and BoringSSL's 0.45. Small and one-core nodes run that way, and
every node starts that way. So BoringSSL is the default. The client library does not depend on it, and uses it if it is on the
class path.

## Smaller decisions

- Netty reports a failed handshake as an exception that is not an `IOException`, and the peer network took any such exception for
  a bug and stopped the node. Left so, anyone could have stopped a node with a few bytes. One handler after TLS takes them all.
- Netty's message for plain text on a TLS port can quote the bytes, which may hold a token. It is replaced before it is logged.
- Certificates are made with Bouncy Castle, whose classes only the commands load. Calling `keytool` would have saved 9 MB of
  jars, for a process and a temporary key store for each host.
