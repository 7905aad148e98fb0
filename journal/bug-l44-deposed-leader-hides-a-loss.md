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

**Not covered.** A leader that runs on while it is cut off proposes ticks for up to 100 ms after the first that did not commit, or for longer if replies are only delayed. A successor's first ticks may fall in that time. This was not staged.
