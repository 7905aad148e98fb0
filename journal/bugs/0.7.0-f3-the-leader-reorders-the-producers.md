# F3: the leader alone reordered a map in the replicated state

**Found by** a model reviewing the design of 0.6.0, and shown by another on real nodes.

**How it showed.** The table of producers was trimmed while an idle producer's striped request waited for the one before it. That producer then sent a number that it had skipped. Both followers exited with "This voter has made
another tick", and after a restart all three nodes did, for good. A lone node ran on, and then failed each start.

**Cause.** The table was a map in order of access. The leader looked the waiting request's producer up, which moved it to the end, so the leader trimmed other producers than a replay of the log does.

**Fix.** The map is in order of insertion, and only a request in the log moves a producer. That is the order that a replay always had, so no level is needed. To order producers by their logged time of last use would have
needed a rule for ties, and a level.

The leader's code now has the state only as an `AgreedState`, which has no method that writes. The view inside it can still be changed, so `ArchitectureTest` forbids that call to the controllers. Neither would catch a read that writes.
A form of the simulator's `Repeatable` that compares each voter's whole snapshot with a replay's, every few ticks, was written and run, but is not in the simulator yet. It catches the old read at once. It also found one more difference, which changed no tick: a query that passed to another owner had another place in the snapshot after a restore. It now goes last. The only other map in order of access, in `AlarmCounts`, is a cache that changes no answer.

**The way back.** In a stuck folder the leader has acknowledged records that a replay refuses, and its reason is not in the log.

| Option | Verdict |
|---|---|
| Take the replay's ticks, and name the rest a lost end | It loses acknowledged records |
| Search for the verdicts that give the checksum which a later proposal confirms | It is exponential in a tick's requests, and the last ticks have no such checksum |
| Let a voter that differs copy another's state | None may have the leader's, as here, where it had saved no snapshot |
| Follow the ticks that the leader stored | Built |

A replay of a log below level 10 that has trimmed producers waits at a request whose verdict a trim could change. It reads that tick from any node's disk (`RecordedTicks`), and takes or leaves out the request as that does. It
looks for 10 s in all, so all nodes should be started together. If the tick is not found, the voter exits as before and tries again at its next start.
A folder that the script had left stuck under 0.6.0 opened with all 547,171 acknowledged records, and again after a restart. A restore from an archive replays without this help.

**Tests.** `ProducerTableTest.toAskAfterARequestSparesNoProducerFromATrim`, `TrimmedProducersTest`, and `SequencerStateTest.aReplayJudgesASkippedNumberAsTheLeaderDid`.
