# N37: a sink's `lost` notice covers results that it then sends

It is open.

**Found by** a model checking the promises.

**How it shows.** A sink is paused, and its query is dropped and passes its retention. A new query takes the name and gives a result. Once resumed, the sink tells of a loss up to the present, and then sends that result, which lies inside the stretch. The loss is real, but its end is too late.

**Cause.** When the catalog no longer has the sink's query, `Attempt.passDeleted` ends the notice at the present time.

**What was tried.** No fix was built, since it was confirmed just before the release. The notice could end where the expired query did, if the catalog still remembers that.

**Test.** `SinksTest.theLossOfAnExpiredQueryEndsBeforeTheNextOnesResults`.
