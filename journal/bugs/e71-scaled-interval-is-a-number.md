# E71: `ts + INTERVAL '1 hour' * 0.5` was a `DOUBLE`

**Found by** an independent tester of the clients. It gave `1.7987634E12`, and so did a float or numeric parameter. `ts + AVG(an interval)` did the same, and a scaled interval became text as its milliseconds.

**Cause.** `Calls.arithmetic` made any sum with a `DOUBLE` a `DOUBLE`, and only an integer could have an interval's flavour.

**Fix.** Within a statement a `DOUBLE` may be an interval. A time that it moves is a time, rounded to the millisecond. That is in the compiler, so stored queries run as they did.

**A first fix went too far.** It made a time of any sum of a time and a `DOUBLE`, and refused a scaled interval as text. Its tester showed that this broke SQL which follows the manual of 0.2.0: `(ts - origin) / 60000` silently gave 1 for 1.5,
and `'took ' || (b - a) / 1000.0` was refused. Both parts are undone, and so are the three cases that demanded the refusal. One case added another query's scaled column to a time, and now scales an interval itself.

**Dropped.** Making the scaled interval a `BIGINT` would have cut the fraction from `(b - a) / 1000.0`, which the manual allows. Storing a `DOUBLE`'s flavour would have changed the columns of an alarm that reports such a value,
so that its own text could no longer replace it. So another query's reader takes that column for a plain number, as the manual says.

**Test.** `PostgresAnswersTest`, whose constant cases of a moved time were checked on a PostgreSQL 15 server, and fail without the fix. Its last two cases keep the answers of 0.2.0.

**Cost.** PostgreSQL keeps microseconds where this rounds.
