# W15: marks for an absent node never ended after a drain, and ended too soon after a crash

An independent tester of operations found both.

| How it showed | Cause | Fix |
|---|---|---|
| A node was drained and stopped, as the manual says. One finished `ingest` had used it. That stream's windows had `gap` for ever, and its alarm on low load never raised | Its producers were waited for until they showed up elsewhere, which a finished one never does | A drained node forgets its producers when it is stopped. If it does not even refuse connections, requests may be in its sockets, and that marks for 5 minutes as before |
| One of four nodes was down for 5.5 minutes, and a gateway that knew no other kept its rows. From minute 5 its windows were short and unmarked | The leader's own giving up counted as an operator's declaration | Only a declaration ends the marks |

The test found a third: a node did not note a producer whose request came before the stream had reached its view.

The first fix waited for no producer of a draining member. A second tester killed one that a gateway still used, and got 29 short windows with no mark.

That tester also cut the power, and left one node down. Its producers were known only to the old leader, so the marks still ended after 5 minutes. The view now has the streams that
each member has served. A leader that has never heard from the node marks those, whether or not their producers have gone elsewhere.

`status` now names the node that results are marked for, and the remedy.

## Producers that were forgotten too soon

| How it showed | Found by | Cause | Fix |
|---|---|---|---|
| A draining node was killed before its gateway's next request. 29 windows were short, with no mark | A third tester | The node forgot its producers at the order | It forgets them only when it is stopped in order, and the leader says that it is drained. Its last report says so |
| A node came back and died again before its gateway had retried. Nothing was marked from then on | Reading the code, then a test | The new start's empty report replaced the old one's, in the view too | A start inherits the view's producers for 5 minutes. The leader first takes out those that it has seen elsewhere |
| A gateway that sent every 10 minutes was not waited for | The same | Producers were kept for 5 minutes | One is expected for twice its pause between requests, if that is longer |
| A gateway was moved to a node, which crashed. Its window was short and its alarm raised, with no mark | An independent tester of the core | Its old node's memory of it counted as a failover | Reports date each producer's last request, and only a later one elsewhere counts |
| After a restart of all, a node's death marked a stream for good, though its producer had failed over | An independent tester of marks | The view had only streams, so what a start inherited had no names | The view has the producers' hashes, and the log what is added and removed (`SendersChanged`) |

Forgetting at the moment that a node is drained was rejected. A small cluster drains within a second, so the same crash would hide the same rows.

A producer's first request shows no period. If it sends no second within 5 minutes it is taken to have finished, since nothing tells it from one that has.

## Test and cost

`AbsentNodesTest`. Its tests of a drained node used to kill it. They now stop it in order, and another demands marks after a kill.

After a node has died for good, a stream that it served for a producer with no id stays marked until an operator declares the node lost. That holds for a drained node that is killed, too.
It also holds if a producer knew several nodes, but sent its very last request there. `HeldUpRowsTest` had that as a case with no wait, and now lets the producer fail over.
For 5 minutes after a restart, that includes a producer that had finished just before. Each producer costs the log a few bytes when it comes to a node, and when it is forgotten.
