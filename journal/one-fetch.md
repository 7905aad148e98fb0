# One paced fetch

## The problem

With 290 MiB in a folder and a link of 100 Mbit/s, a returning node received 1,751 MiB in 150 s and was still not ready. On loopback, repair fell to a sixth of its first speed after 250 MB.
Files, checkpoints and views each had their own way of being fetched in pieces, and only that for files tried a piece twice.

## What was wrong

| Cause | Change |
|---|---|
| One chunk that took over 1 s discarded a whole checkpoint | `runtime.Fetch` serves all three. It asks again from the same place, and its `Pace` sizes the pieces by how long they queue |
| All shards fetched at once | Checkpoints from one node come one after another |
| The cut passed a checkpoint on its way | The leader holds the cut for a node that is up and catching up, as it does for one that is down: for 5 minutes, or 20 s if disks or memory press |
| A checkpoint arrived so late that another seemed worth fetching | A jump must gain twice the time that the last fetch took |
| Raft sent the same entries again as if every link carried 160 Mbit/s | Each repeat takes the link to be a quarter as fast |
| Repair asked for 8 MB at once, with 700 ms to arrive | It uses a `Pace` too |
| Repair mixes old and live batches, so every segment's label matched every missing batch, and only three indexes are cached | The reader remembers two labels for a segment, split at the widest gap in time. Nothing stored changed |

## Figures

`NarrowLinkTest` has 76 shards and links of 150 kB/s, which need 28 s for the bytes.

| Design | Ready after |
|---|---|
| A pace for each fetch, with a first piece of 128 kB | Not in 56 s. The first pieces alone were more than the link carried in their 2 s, so they were asked for again and again |
| A first piece of 2 kB, and then one checkpoint at a time | 60 s. The leader's link carried 10 MB of repeated Raft entries and 23 kB of checkpoints |
| And Raft backs off | 39 s with an old disk, 46 s with an empty one, and 49 s if 1% of frames are lost too |

We had expected that fetches which each slow down would share a link well. They do once they are under way, but not while they all begin.

On real processes, on a busy machine and with one run each, the empty node above was ready after 60 s and 645 MiB. Its bytes need 24 s, so that misses twice their time, and we did not trace why it received each about twice.
A later run counted the bytes by kind. It was ready after 44 s and 428 MiB, with no change aimed at it. In the run before, checkpoints came about once, and 130 MB were the live partials that every replica gets.
A node that had missed 36,128 batches on loopback was ready after 15 s.

## Left

A table's file that is saved again during its fetch begins anew. Results are copied by `SpanCopy`, in pages of a fixed size.
