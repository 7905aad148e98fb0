# M5: `TO_TIMESTAMP` rounded a bound

**Found by** a model auditing [the journal](postgres-zones-dates-and-sums.md).

**How it showed.** `ts >= TO_TIMESTAMP(1167609600.0004)` passed a row that was stamped on that second. PostgreSQL does not.
The same went for a time that is moved by a scaled interval, and for the difference between a column and a time that is written with microseconds.

**Cause.** Each gave a whole millisecond before the comparison saw it. `FineTimes` knew only constants, and only where they were compared as times.

**Fix.** `Microseconds` writes the same expression in microseconds, through sums, choices, months and zones. The other side is compared with the millisecond below or above that, so it can still be indexed or be a table's key.
If both sides are rounded, their microseconds are compared. That replaces the refusal of such a time in `NULLIF` and `IS DISTINCT FROM`. The first fix did so at every level, and a model found that an alarm from 0.4.0 could then not get a new threshold, since it would have read other rows. Computed times are now exact only in what is created from level 8.

A column holds milliseconds, like `timestamptz(3)`. So a time is still rounded or cut where it becomes one: in a record, a cast of text, a subquery's results, an aggregate or a group's key. An interval that is divided by an integer truncates, as every `BIGINT` does.

A model then compared 1,144 generated comparisons with PostgreSQL's. It found that the fix looked through a cast to `TIMESTAMP(3)`, and made a time NULL if its microseconds overflowed. Both now take the rounded time.

Four of those differed, where a difference of times became a `DOUBLE` beside a scaled interval. That was one case of a wider fault: all but sums and choices still saw the rounded value.

| Also wrong | Now |
|---|---|
| A difference of times beside a `DOUBLE`, or times an integer | It keeps its fraction |
| `DATE_TRUNC`, `DATE_BIN`, `TO_CHAR`, `EXTRACT` and a cast to `DATE` took 23:59:59.9996 for the next day | `FineCalendar` gives them the millisecond that the time lies in, and `EXTRACT` its fraction too |
| `1.001 * INTERVAL '1 s'` was less than `INTERVAL '1001 ms'`, by the last bit of a `DOUBLE` | A scaled interval is compared with another by its microseconds |
| A zone or a month moved such a time as it would the next day. A model found that while testing this fix | It moves as the millisecond that it lies in |
| A cast to `BIGINT` was still compared by its microseconds | It is whole |

To round every `DOUBLE` that comes from an interval was rejected. Users write `(a - b) / 3600000.0` for hours, which would then have had steps of 3.6 s. So that stays a number, unless it meets what is surely a length of time.

**Cost.** A few more operations for each row in such a comparison. What is plainly whole, such as `TO_TIMESTAMP(ms / 1000.0)`, is planned as before. A running query keeps its plan.

**Tests.** `FineTimesTest`, `FunctionsTest.edges` and `WhereFeaturesMeetTest.aBoundFromToTimestampKeepsItsPartsOfAMillisecond`.
