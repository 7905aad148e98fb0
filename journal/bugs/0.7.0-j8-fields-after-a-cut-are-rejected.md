# J8: line protocol rejected the fields of a point that followed a batch's cut

**Found by** a model testing the caveats of the 0.6.0 manual.

**How it showed.** A collector wrote one field on each line, and cut its batches at 1,000 lines. Of 3,000 values, 3 went to `r_rejected` under a 204. One was an outage, which raised nothing.

**Cause.** The voters knew that a point had a row, but not which fields it had, so any other line of that point was taken for a correction.

**Fix.** From level 10 each remembered point has its set of fields. A row with only new fields is taken, and the set grows.

- A retry that is cut elsewhere may join new lines with old ones in one row, which can only be taken whole. The voters then name the new lines, and the node that has the body sends those again by themselves.
- A table joins the parts. The tick names such rows in `PointsContinued`, and they keep each value for which they have none.
- A stream cannot change a row, so it has two. Sums and extremes are then right. But a count is one too high, and a NULL breaks a countdown, for the same meter in every batch. So its queries still get the notice and the mark that a rejection gave.
- A table's queries get that notice too. The first fix left them out, and a model testing it showed that the half row cleared a raised key untold. A point could instead keep the fields that it does not name, so that there is no half row.
  But then line protocol could never make a column NULL, and a writer that relies on that would keep a stale limit untold.

| How a point's fields are kept | Verdict |
|---|---|
| Only for the points at a body's ends | It misses a collector that writes all meters' first field and then all their second |
| A mask of 64 bits | Wide points are those most often cut, and their fields would collide |
| A fingerprint for each field | It multiplies the points that must be remembered |
| Each block of 4,096 points has its distinct sets, and two bytes for each point | Built. It is exact, and is forgotten with its block |

To hold a body's last point until the next body comes would give one row. But the collector waits for its 204, which must mean that the point is saved.

The sets follow the places in a request's bytes, where a node of 0.6.0 does not read. So the node that reads a body need not know the level. They count for nothing, and none is kept, before level 10.

**Still rejected.** A line that gives a field again, with new ones beside it, since the voters see no values and cannot tell whether they agree.

**Still open, as [XJ8](0.7.0-xj8-a-cut-point-is-two-rows.md).** The two rows, and the half row, are told of but not mended. `RepeatedPointsTest.aPointThatIsCutBetweenTwoBodiesIsOneRow` shows it. One row would need the log to hold a point back from its queries until its last field has come, which no line says.

**Cost.** About 3 bytes for each remembered point, and 1 for each line on its way. One node on four pinned cores took 6,000,000 points of 5,000 series, in bodies of 5,000, alternately with 0.6.0.
It used 3.44, 3.54 and 3.88 µs of CPU a point, and 0.6.0 used 3.48, 3.46 and 3.60.

**Tests.** `SeriesRuleTest.aPointGainsEachFieldOnceWhereverItsLinesAreCut` and the two after it, and `InfluxClientTest.everyFieldOfAPointCountsOnceWhereverBatchesAreCut` on real nodes.
