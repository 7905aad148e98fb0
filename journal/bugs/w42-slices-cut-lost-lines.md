# W42: a `lost` line read as many once its query had been sliced

**How it showed.** An independent tester paused a node for 23 s, and got one `lost` line over 24 s. A flood of keys then cut the query into slices before its next checkpoint. Read again, the same stretch was 24 lines of a
second each. No value differed, and the same time was covered.

**Cause.** A split is dated at the parent's floor, so the slices give that stretch again. A slice joined empty windows only over 5 minutes or more, since its span could cover another slice's rows.

**Fix,** from the sixth edition. A slice joins its empty windows as a whole query does. The slices' lines then end just where the whole query's would: before each result of any slice, and at the stretch's end.
Only their starts are too early, so `Track` begins such a line at the first window after the line before it. To know that line, a subscriber whose cursor lies in a lost end reads a forked query from the start of that end.
The windows of a hold share a place, and are read together anyway.

**Tests.** `SlicedLossesTest`, and `SameLostLinesTest`, which compares a sliced query with a whole twin from a cursor at every half second.

**Cost.** The plan is decoded for each `lost` line of a sliced query.
