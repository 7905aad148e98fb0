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
| A 408 on a connection that has been idle for under 4 s is read as the next post's answer | Nothing. That post is sent again at once, like any that failed |

**Test.** `HttpReceiversTest.interimAnswersArePassedOver`. `aPostThatHasGoneStale...` shows what the earlier change was for.

**Cost.** Three jars of 2.4 MB in all, which a node loads with its first post. Each post first waits 1 ms to see that its connection is still open.
