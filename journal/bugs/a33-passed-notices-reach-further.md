# A33: a cursor that passed over late notices was told too little

**Found by** a model tracing each complaint of the checker of clients' records.

**How it showed.** A program that was written for 0.4.0 lets progress move an ended name's cursor. If the name then gets a backfilled query, the cursor passes over its first windows and late notices, and gets a `lost` notice for that stretch.
But some of those late notices were for rows that were stamped an hour ahead. Their windows would then be short with no warning. A pattern's `onward` notices were passed over in the same way.

**Cause.** The `lost` notice covered the times at which the rows were left out, and not their stamps.

**Fix.** If the cursor's `notices_after` has passed the start of a life that can have late rows, the notice is `onward`.

**Cost.** Such a subscriber is told that later results may differ, even if it passed over no notice. A cursor that rests gets every notice, and not this one.

**Test.** `ReusedNamesTest.andThatLaterWindowsMayLackRowsToo`.
