# W15: marks for an absent node never ended after a drain, and ended too soon after a crash

An independent tester of operations found both.

| How it showed | Cause | Fix |
|---|---|---|
| A node was drained and stopped, as the manual says. One finished `ingest` had used it. That stream's windows had `gap` for ever, and its alarm on low load never raised | Its producers were waited for until they showed up elsewhere, which a finished one never does | A node forgets its producers at the order to drain. If it does not even refuse connections, requests may be in its sockets, and that marks for 5 minutes as before |
| One of four nodes was down for 5.5 minutes, and a gateway that knew no other kept its rows. From minute 5 its windows were short and unmarked | The leader's own giving up counted as an operator's declaration | Only a declaration ends the marks |

The test found a third: a node did not note a producer whose request came before the stream had reached its view.

The first fix waited for no producer of a draining member. A second tester killed one that a gateway still used, and got 29 short windows with no mark.

That tester also cut the power, and left one node down. Its producers were known only to the old leader, so the marks still ended after 5 minutes. The view now has the streams that
each member has served. A leader that has never heard from the node marks those, whether or not their producers have gone elsewhere.

`status` now names the node that results are marked for, and the remedy.

**Still open.** A third tester killed a draining node before its gateway's next request, and got 29 short windows with no mark. The node had forgotten its producers at the order. Forgetting them only at an orderly stop
of a drained node has not been tried. `AbsentNodesTest.soIsOneWhoseNodeCrashes...` shows it.

**Open.** A node that crashes between the order to drain and a producer's next request has forgotten that producer, and marks nothing for it. Forgetting them only once it is drained,
or at a graceful stop, has not been tried.

**Test.** `AbsentNodesTest`.

**Cost.** After a node has died for good, a stream that it served for a producer with no id stays marked until an operator declares the node lost. That used to end by itself after 5 minutes.
