# A sink never got past a 204 that announced a body

**Who found it.** A model testing the outputs in this round.

**How it showed.** A receiver answered 204 with `Content-Length: 2`. The sink sent its first post again and again, and said that the receiver did not speak HTTP.

**Cause.** The JDK's asynchronous client fails such an exchange before it shows the status to any handler.

**Fix.** At first that failure was told by its message, and counted as a 204. Sinks now use a blocking client, for [N3](n3-cleared-keys-go-on-firing.md), and that takes such an answer.

**Test.** `HttpReceiversTest`.

**Cost.** None.
