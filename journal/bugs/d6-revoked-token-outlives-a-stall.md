# D6: its fix let a revoked token read on after a stall

**Found by** a model that read [the fix](d6-wide-subscription-ends.md) against the promises. It was never in a release.

**How it showed.** A node stood still for 5 s, in which it was cut off and a token was revoked. When it woke, that token's subscription went on for up to 2 s. That breaks P57.

**Cause.** Only the end of a silent node's subscriptions kept them from a token whose revocation it had missed, and the fix put that end off. Old ticks that waited in the node's sockets could put it off too.

**Fix.** A subscription's lines wait while its token cannot be checked, by the rule that refuses new requests. They go on after a fresh tick. If none comes in 2 s, the subscription ends with a retryable error, and they are dropped.

**A second cause.** A model that tested this on real nodes found that a cursor with `raised` was not held. The wrapper that puts the raised keys first did not pass the doubt on. It now does, and keeps those keys back too.

**Tests.** `AccessTest.aNodeThatStoodStillAndIsCutOffGivesARevokedTokenNothing` failed in each of its cases, as did `norWhatIsRaised...`. `aGoodTokenKeepsItsSubscriptionWhileItsNodeStandsStill` keeps what D6's fix gained.

**Cost.** With tokens, results come up to 50 ms later after a stall of over 2 s, and a node whose ticks stay over 2 s old sends its subscribers away.
