# Three active replicas of each shard, not an owner with followers

## The problem

Killing any node at the storm's peak may stall results for under a second. Window state is the only thing in the system that is
slow to rebuild: a 60 s window at 2M records/s is 120M records of log.

## Options

1. **An owner streams closed panes and results to two followers; a follower takes over after 250 ms of silence.** This was the
   starting design. It needs a second format (the pane stream), a takeover protocol through a tick, and rules for a follower that is
   behind. Its stall is the silence, plus a tick, plus the reruns since the last pane. If the dead node also led Raft, the takeover
   waits for the election too. An owner that merely pauses for 100 ms delays all its results.
2. **Every replica gets every partial and computes the windows itself.** There is no takeover and no pane stream. A reader uses
   whichever replica answers. The price is that merging and closing windows are done three times.
3. **One owner, and recomputing from the log after a failure.** Ruled out by the arithmetic above.

Only option 2 was built. The choice was made on paper, from this estimate: the window step grows with groups and not with records,
and the storm closes about 50,000 windows and merges 1 to 2M partial entries a second, so doing it three times should cost well under
a core in all.

That estimate was wrong twice over. It assumed 20 ns an entry, and the first profile showed 600, all cache misses: 2.4 cores in
all. And it counted CPU, when what matters is that all of it falls at the same instant of each second.
[storm-on-a-cluster.md](storm-on-a-cluster.md) has the remedies.

## What follows from it

- Replicas never coordinate, so a move, a repair and a restart are one code path: find the best checkpoint, then run.
- The log is cut behind the second-newest saved state of each shard. So one dead replica does not hold the log, and the state is on
  as many disks as a durable batch is.
- A workload whose cost is mostly in windows (millions of groups, large results) pays three times over. That is the case for
  revisiting this.
