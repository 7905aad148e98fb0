# L9: an old disk beside a lost one went unnoticed

It was on the first list of known bugs.

## How it showed

One node of three was down, a second lost its disk, and the third was rolled back. Ten of eleven acknowledged records were gone, and the cluster said `Ready`,
with no `lost` line and nothing in its logs.

## The cause

The vote gate allows for one bad disk. Here two logs looked complete, so the election went ahead. If the emptied voter had started before the rollback, it had
heard how far the log was committed, and had even stored that with its seat. Nothing read it.

## The fix

Each gated vote says the highest commit that its voter has heard of. A candidate whose log is shorter does not win. It says so, as for lost logs, and waits for
`accept-loss`, after which subscribers are told of the lost stretch. What came with the seat counts only until the voter's own log is complete, and what a
non-voter remembers does not count, since either may date from before an accepted loss.

## A folder that was restored

If the emptied voter starts only after the rollback, the files' bytes show nothing. Their times may. A write sets a file's `mtime` and `ctime` together, while `cp -a`, `rsync -a`, `tar` and
their like put back the first and cannot put back the second. A voter whose newest log segment shows that counts as having no complete log until its gate has opened. An empty file
`raft/restored` keeps the fact through restarts, since opening the log may write to it.

So one restored folder is covered as one empty folder is, and beside a second bad disk the election waits for `accept-loss`. If no voter has an original log, the copies count in full:
that is a whole cluster restored or moved, as the manual describes.

| Other signs | Why not |
|---|---|
| The inode's number | It is often reused at once, and some file systems do not keep it |
| The `ctime` of a file that never changes | `rsync` would not replace that file |

## Where there is no evidence

If a whole volume is rolled back, or the copy has new times, the three disks are exactly those that a power cut and one lost disk leave, and that loses nothing.
No rule can tell the two apart, so whatever is done in one case is done in both.

To see that, take voters A, B and C at one instant. In one run, all lose power then, and A loses its disk. In the other, only C loses power, and A and B go on to acknowledge records, as they must.
Then A loses its disk, and B's volume goes back to that instant. If all start at the same time in both runs, they have the same bytes and clocks. Only the second run has a loss.
If C keeps running instead, the second run needs only that C lagged, since a commit does not wait for it. Ruling that out would make every acknowledgment wait for the slowest voter.

| Option | What a power cut and one lost disk would then do |
|---|---|
| Wait for `accept-loss` | The cluster stays down after a fault that it promises to survive unattended |
| Go on, and tell only the operator | The first choice, since a `lost` line that is often false would be ignored. But records were lost and no subscriber knew |
| Tell subscribers only if the two logs end far apart | Nothing. But a snapshot from the moment at which the other node went down would still pass |
| **Go on, and tell subscribers** | Chosen. They get marks or `lost` lines for the time without a leader, in which they had no results anyway |

`Elections.doubtOf` finds the elections in which one more bad disk could have cost a commit: some voter is known to be bad, and one that counts has restarted. Such an election leaps the term, as after `accept-loss`,
and all else follows from that. One fault alone never does it (`LostEndTest.oneFaultTellsOfNoLoss`). Two volumes that are both rolled back still look like a plain power cut, and always will.

**Checks that changed.** `LostEndTest.oneRestoredFolder...` and `NamedLossTest.aReplicaThatWasDown...` forbade any `lost` line after such pairs of faults. They now require the lines, and every row as before. The simulator takes a span in doubt
as cause for a mark or a `lost` line, and still requires every record and window. To try that, every election among restarted voters was made to doubt for 70 seeds. None lost a record or a window.

At first those checks passed any `lost` line in a doubt, and demanded none. `Final` now wants exactly the lines of `SerialLosses`, `Seamless` and `Stacked` want a line for each window in a doubt, and a doubt needs a damaged disk and a restart
that the simulator made. Bits that are flipped under a running node count as a cause for the rest of the run. About one seed in ten has a doubt, so every election was again made to doubt, for 45 seeds.
That found [three bugs](l42-two-losses-told-as-one.md), and [L43](l43-reader-untold-after-a-loss.md).

## A replica that is down

The cut followed the two quickest replicas, so it passed the checkpoint of one that was down. If the other two then lost their disks, that checkpoint could not be used,
though the log still had its records: the catalog may have forgotten queries that it holds. The shard's queries were stopped.

The cut now waits for a replica that is down, or has yet to read its disk, until it is back or has been replaced. Replacing begins after 20 s. The wait ends as
[any other](k23-cut-passes-a-good-checkpoint.md) does: after five minutes, or 20 s while a disk or a memory is short. Past that the loss is still possible, and is reported as `data_lost`.

My first version waited ten minutes, on any cluster. On three nodes that gains nothing: the other two disks hold the log too, so their loss takes the log back to the
end that the third has, and the cut with it.

## The tests

`LostEndTest`, with the emptied voter running on, and restarted, and with restored folders. `FileDiskTest` has the times. `NamedLossTest.aReplicaThatWasDown...`, and `theCutGoesOn...` for the end of the wait.

## The cost

On four nodes or more, records expire later while a node is down: usually by 20 s, and by five minutes at most.

`chown` and `chmod` also move only the `ctime`. If all nodes stop, and the logs of most voters but not all are then moved, given another owner or lost, the cluster waits for `accept-loss` though
nothing may be gone. Moving one node at a time, or all at once, needs no operator. A vote has one more field.

After a lost disk beside a restart, subscribers are told of a loss that most likely did not happen, and alarms treat that time as a gap.
The promise check counts those needless lines against P25, so `LostEndTest.norDoesALostDiskInAPowerCut` is expected to fail.
