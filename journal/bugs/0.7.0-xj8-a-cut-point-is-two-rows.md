# XJ8: a point of line protocol that is cut between two bodies is two rows

It is open, and is what is left of [J8](0.7.0-j8-fields-after-a-cut-are-rejected.md). **Found by** a model testing that fix. No value is lost, and the queries are told.

## No fix can be exact

Take a stream with the fields `kw` and `voltage`, and the alert `WHERE voltage IS NULL`. In two runs, a collector sends `s,m=1 kw=3 10` and gets its 204.

| Run | What follows | With one row for each point |
|---|---|---|
| A | Nothing. The meter had no voltage | The alert gives a row, within 300 ms |
| B | `s,m=1 voltage=230 10`, with its next flush 10 s later | The alert gives none |

For those 10 s the cluster has had the same bytes in both runs, so it gives the same results. They are final, so it is wrong in B or 10 s late in A. A collector's buffer can make the gap as long as it likes, so no wait is long enough.
Line protocol has nothing that says that a point is whole. InfluxDB needs no such word, since it changes a stored point and gives no final results.

## What would help some writers

None of these was built. Each makes a writer that is right today late or wrong.

| Way | What it mends | What it breaks |
|---|---|---|
| Withhold the 204 until the next body comes | Nothing | The collector sends its next body only after the 204 |
| Save a body's last point, but keep it from queries until the next body, or for up to 100 ms | A cut between two bodies that follow at once | Every body's last point is late, and after later rows of other writers. The 204 comes before its row has a time, so `Late-Rows` cannot count it. It misses a collector that writes all meters' first field and then all their second |
| Keep back only a point that lacks a field which its series had last time | That collector too | A meter that stops reporting one field, which is what an alarm is for, is late. A series' first point is still cut |
| Join the rows in each window on measured time, before it closes | Counts and comparisons in those windows | A window would keep its rows and not their sums, to filter them again. Alerts, alarms on records and `accepted_at` stay as they are |
| Count no row that continues a point | `COUNT(*)` with no filter | `COUNT(*) ... WHERE voltage < 207` then misses the point |
| In a table, let a point keep the fields that it does not name | The half-empty row | A limit that a writer leaves out stays in force untold, and the new `kw` meets the old `voltage` |

An exact fix needs a word from the writer, such as a stream's option that each point has all its fields. That is a new feature, and a writer that can promise it can also write each point on one line.

**Test.** `RepeatedPointsTest.aPointThatIsCutBetweenTwoBodiesIsOneRow`, which is expected to fail.
