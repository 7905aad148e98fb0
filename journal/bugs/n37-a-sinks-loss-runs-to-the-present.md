# N37: a sink's `lost` notice covers results that it then sends

**Found by** a model checking the promises.

**How it shows.** A sink is paused, and its query is dropped and passes its retention. A new query takes the name and gives a result. Once resumed, the sink tells of a loss up to the present, and then sends that result, which lies inside the stretch. The loss is real, but its end is too late.

**Cause.** When the catalog no longer has the sink's query, `Attempt.passDeleted` ended the notice at the present time.

**Fix.** The notice ends where the windows of the name's next query begin. The expired query's own end would be tighter, but the catalog may have forgotten it. With no next query, the present covers no result.

**Test.** `SinksTest.theLossOfAnExpiredQueryEndsBeforeTheNextOnesResults`.
