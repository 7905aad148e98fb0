# E71: `ts + INTERVAL '1 hour' * 0.5` was a `DOUBLE`

**Found by** an independent tester of the clients. It gave `1.7987634E12`, and so did a float or numeric parameter. `ts + AVG(an interval)` did the same, and a scaled interval became text as its milliseconds.

**Cause.** `Calls.arithmetic` made any sum with a `DOUBLE` a `DOUBLE`, and only an integer could have an interval's flavour.

**Fix.** A time that is moved by a `DOUBLE` is a time, as with an integer, rounded to the millisecond. That needs no flavour, so it holds for a column of a table or of any stored query. Within a statement a `DOUBLE` may be an interval,
so it moves a date, and is refused as text. Both are in the compiler, so stored queries run as they did.

**Dropped.** Making the scaled interval a `BIGINT` would have cut the fraction from `(b - a) / 1000.0`, which the manual allows. Storing a `DOUBLE`'s flavour would have changed the columns of an alarm that reports such a value,
so that its own text could no longer replace it. So another query's reader takes that column for a plain number.

**Test.** `PostgresAnswersTest`, whose new constant cases were checked on a PostgreSQL 15 server. Fourteen fail without the fix.

**Cost.** `ts + 0.0` is now a `TIMESTAMP`; write `ts::double` for the number. PostgreSQL keeps microseconds where this rounds.
