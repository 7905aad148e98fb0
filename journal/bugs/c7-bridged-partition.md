# C7: a partition with one node in the middle stopped results

It was on the first list of known bugs.

## How it showed

Of five nodes, two lost sight of two others, and the fifth reached all. Records were acknowledged on both sides, but up to all queries gave nothing until
the links healed, and `status` named no problem.

## The cause

A replica that lacked a batch asked only its holders. Every node still had ticks, so none was taken out. A batch that was copied within one side could not
be had on the other, and a shard with no replica in the middle never closed that epoch.

## The fix

A holder that the leader hears, but that has owed this node an answer for 1.5 s, is out of reach. It is no longer waited for. Up to four other nodes are asked
to fetch the batch from it, and the next four if none of them can. Reruns, repairs, tables and reads all fetch that way.

Relaying every message would have served subscriptions too, but each judgment of a peer's health would then mean something else. A node that reaches none
of a shard's replicas still ends its subscriptions with a retryable error, and the client resumes on another.

## The test

`BridgedPartitionTest`. Of the five choices of the middle node, only two leave a batch on one side alone, since holders that fall silent are soon
passed over. The test keeps those two.

## The cost

A relayed batch crosses the network twice.
