# N23: a sink takes an interim 102 or 103 for a failure (open)

**Who found it.** A model testing the last fix of [N3](n3-cleared-keys-go-on-firing.md), which caused it.

**How it shows.** The sink repeats its first post, and `status` says that its receiver answered 102 or 103.

**Cause.** Java 17's blocking client passes over only a 100.

**Why that fix stays.** With the asynchronous client, a pause could page for a cleared key, untold, with any receiver. This needs a rare one, and is named at once. No fix has been tried. Netty could do both, since it checks and writes on one thread.

**Test.** `HttpReceiversTest.anInterimAnswerIsPassedOver` is marked for it.
