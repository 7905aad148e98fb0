# What a request costs

At 20,500 requests a second, requests took 1.2 to 1.6 cores of three nodes, or 60 to 77 µs each. A bare read and write from Java takes 19 µs on such a VM, most of it the write, which on loopback includes the receiver's side of TCP.

| In a profile, of 58 µs | µs | Change |
|---|---|---|
| `send` and `recv` | 16 | None |
| Netty's decoder, the route, the guard and the token | 8 | `HeadPattern` matches a head that repeats the last one, and reuses its meaning |
| The acknowledgment's JSON, headers and encoder | 5 | `AckReply` writes it as one text |
| Sleeping and polling | 4 | `ProducerThread` gathers steady producers on one thread |
| The voters' table of numbers | 5 | A ring, where each request had shifted 3 kB |
| The rest of the loop | 12 | A claim of columns is checked once, `HoldUps` keeps no hash set, and bodies of plain numbers are checked with no hand-over |

Together, in three alternate pairs at 2M records/s, requests took 1.58, 1.48 and 1.24 cores before, and 0.95, 0.91 and 0.94 after. That is 45 µs, and includes [the hedged copies that no longer go out](healing-lateness.md).
The changes were not timed apart. In a later profile `send` and `recv` were over half of the producers' thread, and matching a head and writing the reply 2% each.

| Option | Why not |
|---|---|
| An HTTP parser of our own | It would have to agree with Netty on every odd head. A pattern takes only what Netty has already taken, and `RepeatedHeadsTest` fuzzes that |
| One HTTP thread for everything | Records would wait behind a whole second's results |
| Choosing a connection's thread at its first request | With TLS its bytes may be queued for a turn on the old thread. A connection that is idle has nothing under way, and one that is never idle is best left spread |
| Polling every 3 ms, not every 1 | 0.74 cores against 0.89, in one run each on a crowded machine. It adds a millisecond to every delay, and was not kept |

What is left on the loop has no peak. It is cache misses in five maps by producer, and the futures and lambdas that carry a request through routing, admission and the log.
One object for a request's whole stay would be the next step.
