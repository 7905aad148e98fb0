# Z2. A window that held a stall lost its mark, with rows missing

**Who found it.** A model that reviewed the design of 0.6.0 predicted it, and three that tested it showed it.

**How it showed.** After a freeze of 3 to 5 s, long windows on `accepted_at` had 80 to 96% of their rows and no mark. One gateway sent its newest rows first. Another took no reading while it waited for a reply.

**Cause.** The leader spared such a window once each producer had unbroken numbers and fresh stamps. Neither says anything of rows that have no number yet, or were never made.

**Options.** Sparing a window on a producer's own `Sent-Through` would be sound for a backlog, but not for the blocked sampler, whose missing readings are also the cluster's doing. This proof had already been mended twice.

**Fix.** The leader no longer spares any window, and `Wait.landing` is gone with all that only it needed. The voters and shards still apply the `DelaysLanded` of a log of 0.6.0, so its replay gives what it gave.

**Cost.** A short stall marks about 63 windows of a minute that slide by a second, as in 0.5.0, and not 7.

**Test.** `StuckRequestsTest.aWindowThatHoldsAWholeStallIsMarked`. `LandedDelaysTest` asserted the sparing, and now wants every window that meets a delay marked, and no other.
