# W13: records with one stamp went by value

**How it showed.** Beside `INCREASE`, `LAG` or `SESSION`, the `FIRST_VALUE` of 9 and then 3 was 3 if both had one stamp. It was on the first list of known bugs.

**Cause.** The hidden subquery sorts records by grouping them, and a fold had no column for the offset.

**Fix.** `Operator.OFFSET` is the key after the stamp. Stored plans lack it, and keep their order.

**Dropped.** Each group's least offset as an aggregate would still take 9, 3, 9 for 9, 9, 3.

**Test.** `TiedStampsTest`.

**Cost.** One more key for each record that waits to be sorted, and equal records no longer share a group.
