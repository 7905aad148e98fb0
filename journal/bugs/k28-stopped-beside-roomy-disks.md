# K28: two short disks stopped a query while others had room

It was on the first list of known bugs.

**How it showed.** Seed 200891 of 0.2.0. Any two nearly full disks in the cluster stopped a wordy query for good, even if they held different slices of it, and a burst that was long over counted as a rate.

**Fix.** `DiskHogs` judges each shard by its own replicas. If two other nodes have room for all that the query would come to store, it is split off and moved there. It is stopped only if there
are none, or no move has begun in a minute. A node names queries only once they have added a sixteenth of its reserve to a disk that was already short.

**Tests.** `DiskWritersTest.aQueryThatFillsTwoDisksMoves...` and `aBurstThatIsOver...`.

**A way not taken.** Moving to any node that is not short lets one endless query fill every disk in turn.

**Cost.** A fork that moves copies its stored results. While one is looking for room, other forks leave the small disks too.
