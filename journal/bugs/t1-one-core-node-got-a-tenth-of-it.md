# T1: a test's one-core node got only a part of its core

**Found by** a model that ran the tests with real processes again and again, at a load of over 100 on 32 cores.

**How it showed.** `WideSubscriptionTest` got "this node has had no tick for 2 s" in place of its first result. The node's log showed gaps of 1 to 1.6 s between ticks while it was still creating queries.

**Cause.** The test means to give its node one core, and raised the node's priority for that. But Linux shares a core among process sessions first, and niceness counts only within one. The node was in the same one as all the other tests, whose weight was spread over every core.
A busy loop that was started in the same way, beside one other, got 11% of its core.

**Fix.** The node is started with `setsid`. The same loop then got 50%. That was not enough: the test still failed in one of seven loaded runs, beside other work that was held to the same core. I then had it skip itself if others took over a quarter of the core. It failed once more in a full check, with more of the core than that, so sharing was not the whole cause. That skip is gone. The rest was a bug in the node, which took [its own stall for being cut off](d6-wide-subscription-ends.md).

**What is left.** The test still needs real time. A node that runs for 2 s with no tick, as on a disk that hangs, ends its subscriptions with a retryable error, as P28 says.
