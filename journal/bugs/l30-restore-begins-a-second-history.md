# L30: a restored backup began a second history, and nothing marked it

**How it showed.** An independent tester of backups found three faces of it, on real processes.

- A controller resumed with its cursor after a restore. It kept a false raise, missed a true one, and got no `lost` line.
- A backup was copied over the folders, which left newer segments in place. 67 of 100 newly acknowledged rows read as rows of the abandoned history.
- A voter that had not been restored booted with the rest. It won the election, and ten acknowledged records were gone. With two nodes that had joined after the backup, all five exited at every start.

**Cause.** An election among copies alone counted as a plain restart. So terms, indexes and batch ids were all given out a second time.

**Fix.** Such an election leaps the term, as `accept-loss` does. That names the loss, tells subscribers, and skips incarnations. One backup may be restored twice, so the leap grows with the log's age, and the skip depends on the time.
Once there has been a loss, a voter passes over what a log from an earlier term says was committed. Without that the abandoned list of voters, whose index was higher, kept the restored ones from standing.
A seat's number has 23 bits for the term, which 84 leaps would have overflowed. It now stays at the highest.

**Tests.** `LostEndTest.aSubscriberWhoResumes...`, `noRestoreGivesOut...` and `votersThatWereNotRestored...` all fail without it.

**What the fix laid bare.** On measured time a loss marks every window from the watermark to the present, since the lost stamps are unknown. An independent tester of marks then loaded a year-old history, and found it all marked, and
its alarms blind, even for queries that were created after the restart. The mark was the shard's, and not the query's. From the fifth edition a query that begins after a loss is spared it, unless it replaces one
(`LostEndTest.historyIsMarkedOnly...`). A checkpoint keeps the loss's time for that. Earlier queries keep the wide mark, which is true.

Once losses were told in the simulator's runs, `MeasuredAlarmSimulationTest`'s seed 3 found a `lost` line that began before the window just given. The windows of a lost stretch are told as one, though the first few may have rows from before it.
A result among them now parts the line. With `CUMULATE`, or among slices, a line may still reach back over a marked result. That is [L32](l32-lost-line-covers-a-result.md).

**A wrong guess.** I first passed over only logs that were half a leap behind. A voter from an earlier restore of the same backup is only a few terms behind.

**Not covered.** If the abandoned history had two losses of its own, its terms are higher still, and its voters must be emptied as the manual says. A copy with new times, or of whole volumes, looks like a shutdown.

**Cost.** Folders that are all moved, or given another owner, cannot be told from a backup. Their downtime is told as a possible loss.
