# S1: a client with no token hung a secure node, or had producers refused

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| 35 connections that pipelined `GET /` and read nothing filled direct memory. With `GET /metrics`, 7 ended the node | The limit of 256 only stopped the next read, which held 27,000 requests. Replies were written whether or not the socket took them | `RequestDecoder` decodes a request only when it can be taken up. `Outlet` has one batch on its way at a time. A request whose reply may be large runs alone |
| Small gzip bodies held up producers for 10 s. Declared lengths had them refused | A body was kept, booked and inflated while its token was looked up | Nothing after the head is decoded until then. A body that no endpoint wants is only counted |
| By reading: 16 KiB of tiny headers took some 400 kB a connection | Only their bytes were limited | At most 200 |
| By reading: a thousand handshakes could take the thread in one pass | | `Turnstile` takes strangers' bytes 8 KiB at a time, in turns, and the thread polls between turns |
| On a node that was out of touch, any request held every watermark | A refused producer holds them, and the node could not tell a stranger from one | It keeps the hash, and holds them once the token proves good. Past 4,096 hashes it holds them anyway |

**Wrong turns.** Turning off `autoRead` is not enough: Netty's decoder asks for another read whenever one gave no message, and epoll reads everything once the client has closed its side.
Handing TLS's work to another thread was dropped, since `SslHandler` gathers input without limit while it waits.

An independent review found stack traces in the log: TLS asked to read a socket whose client had closed while its bytes waited for their turn. Such a request is now dropped.

**Tests.** `ReadersTest`, `TurnstileTest`, and `AccessTest.aStrangerHoldsNoWatermarkButAProducerWhoseTokenCouldNotBeCheckedDoes`.

**Cost.** Pipelined requests other than records no longer run side by side.
