# A37: a replaced query's notice counts more rows than it lacks

**Found by** the full check, in seed 3 of `CountedOrToldTest.underFaults`. It is open.

**How it shows.** A `late` notice of `replaced_live` has a count of 10, and the check finds 8 rows for it that the query lacks.

**Cause.** It has not been traced, and may be the check's mistake. The seed passed at 6beb11a1. The only change to the product since then takes one reading of a clock out of [H21's fix](h21-one-costly-query-causes-refusals.md). The simulator bills such readings, so the seed probably took a new course to an older bug.

**Test.** That seed now runs as `aReplacedQuerysNoticeCountsOnlyTheRowsThatItLacks`, which is expected to fail. No fix has been tried.
