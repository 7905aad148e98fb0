# Z4. An election forgot a stuck request, and the start of a stall

**Who found it.** Two models that tested 0.6.0, and one that reviewed its design.

**How it showed.** A request lay at a frozen node, and the stream was rightly held. The lead changed, the hold ended, and the window gave a peak of 1 for 999 with no mark. If the lead changed 200 to 300 ms into a freeze, the first 232 to 337 ms of it were unmarked.

**Cause.** A hole in a producer's numbers counted only if it had opened within 2.5 s of the wait's start, which a new leader took to be its election. And it presumed each node silent only for the gap in the ticks, though the log had the last leader's doubt.

**Options.** A new entry could log each silence. But the voters already keep when each stream's stall began, and how far windows are sealed, so no format had to change.

**Fix.** Holes count from the start of the stream's stall. A new leader goes on with the logged doubt until each serving node has vouched to it. On real nodes the first 30 to 74 ms are now unmarked, as with no election.

**Tests.** `StuckRequestsTest.anElectionDoesNotForgetARequestThatIsStuck` and `norTheStartOfAStall`.

**A vouch that lay in a relay** hid a stall's start in the same way, since it was dated by its arrival. A node's clock could date it, but would add its errors to every result's delay. Instead, the vouches that come together after a gap show nothing until a later one follows.
That keeps windows open for 50 ms more after a relay's hiccup. The test is `aVouchThatLayInARelayShowsNothingOfTheTimeSince`.
