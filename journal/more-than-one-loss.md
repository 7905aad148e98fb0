# Rot, a second lost disk, and wrong clocks

## The problem

Three of 10,000 seeds lost an acknowledged record, or stopped on an invariant. In each, `raft/charter` was corrupted on a running voter,
the cluster still said it was ready, and another voter then lost its disk. At its next start the first erased its log, and two voters
with nothing elected a third that was behind. So there were two faults: rot that nobody looked for, and a loss that nobody reported.

The options below were reasoned about. Only the chosen ones were built.

## Finding rot

| Option | Verdict |
|---|---|
| Scrub only | Leaves a window, and a read that the page cache answers proves nothing about the disk |
| Mirror only | Both copies of the charter can rot, since it is written once |
| A second log folder | A second sync in every tick |
| **Mirror everything, and scrub the charter and snapshot** | Chosen. The log holds each record twice in one segment, under one sync. Its segments are gone after two snapshots, about 40 s, so it is not scrubbed |

The two copies of a log record are neighbours, so one bad sector can take both. The voter then knows that it is damaged.
At first, damage to the first copy of the very last record looked like a torn write, and took its twin along. I thought that too rare to
matter, until the test of a lone voter hit it. The twin is now kept.

The next 10,000 seeds showed the same fault in stored results, which nothing reread. They are now scrubbed at each save.

## Stopping when too much is lost

An empty or corrupt disk knows what it is, and the gate had not used that. A log is now *incomplete* until its gate has opened once, and
that is stored, so a second restart does not wash it clean. An election needs a complete log in every possible majority. This ends the
old recipe of starting empty nodes at lost voters' addresses, which forgot records in silence, so `accept-loss` takes its place.

An old disk cannot know. But every node stores the ticks, so `Lineage` compares a disk's newest tick with the cluster's tick of that
index. It misses a loss within the last second, which no node had saved. It compares only at a start, so a node that kept running
is stopped only by the invariant that offsets have no gaps.

For a batch whose every copy is gone, stopping just the queries that needed it would be exact. It needs every replica to agree on where
each stops. `accept-loss` instead folds such a batch as empty. A replica that still had its partial in memory counts it, so replicas
may differ in those windows.

## A lone founder

A wiped node with no `--join` has the same inputs as a new one, so no protocol can tell them apart while its cluster is out of reach.
A longer wait only moves the line. The one thing that outlives the disk is the command line, so a node may be joined only if that
names somebody else. The local launcher writes the command line at each start, and so may still grow a cluster from one node.
An operator who later takes the others out of the list brings the fault back.

## Clocks

The median follows two wrong clocks of three, and a lone voter's. A jump ahead is for good, and expires data. The leader now checks the
median against its steady clock, and for 5 minutes prefers any node's clock that has not jumped.

My first version doubted any move over 60 ms. One seed of 10,000 then never kept time again. The likely cause is that reports through
relays come late, and so look like a clock that did not move. Only a jump of over a second is doubted now.

A node that runs alone still follows its clock at once. Its steady clock stops while a laptop sleeps, so doubting a jump would stamp
records hours early after every wake.

## A 410 that means something

The sequencer does not know where a query's last window ended, and shards forgot it along with the query. Reporting it to the sequencer
would cost a message for each drop. The catalog instead keeps its newest 1,000 expired lives, and shards answer for them as before.
