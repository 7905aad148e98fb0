# Z7. The backlog after a late failover, and a stall in a replay, had no mark

**Who found it.** A model that tested time and marks in 0.6.0, and one that forced the manual's caveats.

**How it showed.** A gateway was pointed at another node 45 s after its own had died, and eleven windows then had 54 for 20, untold. Two gateways replayed old readings while all nodes froze for 8 s. The first to catch up made the other late, and seven windows had half their rows.

**Cause.** The wait for a node that is away got its end only from the node's return. A replay was never held or marked, on the ground that it waits by itself, which is true only of one producer.

**Options.** To stop a replay's watermark would keep hours of windows open. To mark it by the clock, as live data is, would mark all the rest of the replay.

**Fix.** The leader gives a sign of a stall whenever a stream stops waiting for a node that is away, so its backlog is marked for as long again. From level 10, a replay of several producers is held as recent data is: it trails by the length of the hold, and waits for each steady producer.
Each move that it makes while a wait is still owed is marked.

**The first fix went too far.** It took two runs of `ingest`, one after the other, for producers that share a replay. Any stall then marked its windows, and two tests of the commands failed on a busy machine. A replay is now shared only if a producer comes back after another, and neither has finished (`producersThatOnlyFollowEachOtherInAReplayGetNoMark`).

**Tests.** `StuckRequestsTest.theBacklogAfterALateFailoverIsMarked` and `aStallInAReplayOfSeveralProducersLeavesNoWindowShortAndUnmarked`.
