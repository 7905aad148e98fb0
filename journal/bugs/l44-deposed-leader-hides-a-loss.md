# L44: a leader that had been frozen hid the loss of what its successor accepted

**Found by** an independent tester of losses. The leader of three froze for 4 s. The others went on, acknowledged 8 records, and lost their disks. After `accept-loss` the `lost` line began after those records.
If the survivor had also followed a few of its successor's ticks, it refused its own folder.

**Cause.** On waking, the old leader proposed a tick of the present time before it heard that it had been replaced. Nobody took it, but when its log was elected that tick committed, and the lost end was named from there.

**Fix.** A leader whose turn comes over 70 ms late appends an entry that does nothing, and proposes no tick until that has committed. The entry admits a start that no node has, so no format changes.
The time of the followers' last replies would not do, since replies that waited through the stall look new.

**The fix's own bug.** Its tester stopped a leader for 85 ms in each 100, with syncs of 30 ms. It doubted again at every turn, never ticked and never handed over, so the cluster was silent for 17 s of 20.
Until its next tick, a leader that has doubted now does so again only after 300 ms. A second, shorter stall just then is not covered. `ThrottledLeaderTest` fails without that.

**Test.** `LostEndTest.aLeaderThatWasFrozen...`.

**Cost.** One more commit before the first tick after a leader's stall.

## A leader that runs on while it is cut off

It proposes ticks for up to 100 ms after the first that did not commit, and a successor's first ticks may fall in that time. If the old leader's log is then the last one left, those ticks commit, and the lost end begins after
records that the successor acknowledged.

**Fix.** Each proposal already says which tick its leader had applied. The sequencer keeps that tick's time, and from the seventh edition the `lost` notice starts there. No successor's tick can be earlier.

| Other way | Why not |
|---|---|
| Start the `lost` lines there too | The ticks in between are in the log, and their windows were given before the loss was named. A notice may overlap results, and a line may not |
| Drop the uncommitted ticks | They may have committed after all, so that loses acknowledged records |
| Have a successor wait until no such tick is possible | Every failover would take over 100 ms longer |

**Test.** `DeposedLeaderTest`. At each of ten moments of the cut, the successor's first records came 1 to 51 ms before the `lost` line.

**Cost.** Each `lost` notice starts a tick or two earlier.
