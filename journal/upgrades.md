# Upgrades: handing over, resting, and folders that must open

## Should a leader hand over before it stops?

A killed leader already stalled results for under a second, so a plain stop might have done. Raft's handover was there for draining, and
using it on SIGTERM took one small class. Both were built and measured.

In the simulator, with three nodes and nine stops of the leader, the time from the stop to the next ack was:

| | Least | Median | Most |
|---|---|---|---|
| Killed | 152 ms | 266 ms | 418 ms |
| Handing over | 17 ms | 20 ms | 46 ms |

On real processes, `bench storm --fault rolling` ran three times each way, alternately, at 500,000 records a second with 4,000 queries.
The machine's load average was 25 to 40. Each figure is one restart's longest stall, in ms, and covers the node's return too.

| Restart of | Results | Acks |
|---|---|---|
| A leader that just stops | 343, 394, 516, 637 | 348, 355, 396, 432 |
| A leader that hands over | 232, 332, 333, 350, 470, 551 | 202, 208, 249, 258, 321, 356 |
| Another node | 216, 269, 346, 365, 432, 450, 478, 602 | 128, 144, 152, 255, 265, 270, 284, 311 |

The handover stays: for acks it makes a leader's restart about like any other. For results the gain is lost in this noise. The old leader
waits until it sees its successor lead, since the successor may need its vote. The lead often passes to the node that is restarted
next, and so moves three times. Nothing is done about that, since a move is cheap.

## Ready is not warm

The first plan was to stop the next node as soon as the cluster was ready. With stops 5 to 11 s apart, three runs stalled for 1.7, 2.6
and 6.3 s. With 15 s apart, none of 18 restarts passed 0.64 s. The likely cause is that every node then runs code that is not yet
compiled. But the short runs also had the busier machine, at a load of 47 to 72, so the two were not told apart. `cluster restart` rests
15 s by default.

## The kept folders

| Option | Why not, or why |
|---|---|
| A real node's folder | Its address is its identity, so it needs the same ports for ever. And a day later, retention would delete what the test looks for |
| Golden bytes for each codec | They would miss whatever lies between the files, such as a log that has been cut up to a checkpoint |
| **A simulated cluster's disks** | The files are the same as a real node's. The clock and the addresses are fixed, and two minutes of cluster time take seconds |

Only the last was built. The expected answers come from the cluster that wrote the folders, which goes on with no stop. So remaking them
cannot bless a bug in recovery. Times after the stop are left out, since they depend on how long the restart takes.

To see that the test reads what it keeps, each kind of file was deleted from all three folders in turn. It failed without `batches`,
`checkpoints`, `raft/log`, `raft/snapshot`, `results`, `tables` or `ticks`. It passed without `tokens`, which is only a copy of what the
sequencer has.

## A version for the whole folder

Each file had a version, but a node met it only on reading that file, with a stack trace, and would never look at a new kind of file. So
the folder has a mark that is read first. It is checksummed, and a damaged one is written again: a flipped bit must not keep a node down.

## A format that depended on the compiler

`KeptDataTest` failed after a change that only moved methods between classes: the sequencer's snapshot no longer decoded. `Codec`
numbers a sealed type's cases in the order of `getPermittedSubclasses`, and we had taken that to be the order in the source. With no
`permits` clause, javac 17 lists them as it first meets them, in whichever file. `javap` showed `Change` beginning with `StreamAltered` in
one build and with `ReplicasChanged` in the other, and `Submission` differed too. No simulated seed could notice, since all its nodes are one build.

Sorting the cases by name would have been stable, but every new case would then renumber the old ones. So each sealed type now has a
`permits` clause, in the order that the kept folders have, and `ArchitectureTest` refuses one without.
