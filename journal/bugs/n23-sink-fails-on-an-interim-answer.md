# N23: a sink took an interim 102 or 103 for a failure

**Who found it.** A model testing the last fix of [N3](n3-cleared-keys-go-on-firing.md), which caused it.

**How it showed.** The sink repeated its first post, and `status` said that its receiver answered 102 or 103.

**Cause.** That fix needs one thread to check for a pause and to write, so it went from the JDK's asynchronous client to its blocking one. In Java 17 that passes over only a 100.

**Fix.** Sinks use Apache HttpClient's blocking client, which does both. Netty would have needed no new jar, but a client of our own around its codec.

Real nodes of both releases then posted to 36 kinds of receiver, with and without TLS, and to 13 odd URLs, with the JVM's proxies set. These differences were found there or in the library.

| Difference from 0.4.0 | What was done |
|---|---|
| The library's sockets need the module `jdk.net`, which the manual's `jlink` runtime lacks, and would use a SOCKS proxy | `ReceiverConnections` opens them |
| A `Content-Length` that is stated twice failed the post | The status counts, and the connection is closed |
| A 2xx whose body is cut short, or never ends, was a failure in 0.4.0 | It counts as taken, as the manual says. The next post still waits for the answer's end or its time-out |
| An answer with 300 headers, or one of 70 kB, failed | Only the whole head is limited, to 384 KiB |

**What the fix broke.** A model testing it found two new bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A receiver that answered before it read got 1,002 of 11,002 raises, and nobody was told | The library closes a connection that it cannot reuse with a reset, which drops what is unread | The socket is never reset | `aReceiverThatAnswersFirst...` |
| After a body that was longer than its stated length, the next post waited 10 s and came twice | The stray bytes were taken for its answer | A connection that has any is closed | `bytesAfterAnAnswer...` |

**Test.** `HttpReceiversTest.interimAnswersArePassedOver`. `aPostThatHasGoneStale...` shows what the earlier change was for.

**Cost.** Three jars of 2.4 MB in all, which a node loads with its first post. Each post first waits 2 ms to see that its connection is open and quiet.
