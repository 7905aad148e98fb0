# E33: a time with an offset was shifted twice where a local time was wanted

**How it showed.** An independent tester of the clients ran JDBC in Paris. `ts AT TIME ZONE 'Europe/Paris' >= ?` with 08:00 began at 07:00, and a `DATE_TRUNC` of it never equalled a `setDate`.

**Cause.** The driver always appends its offset. PostgreSQL drops that where the type has no zone. Millrace applied it, and then took the instant for a local time.

**Fix.** `Flavours` keeps the text of such a constant, and reads it without the offset beside `AT TIME ZONE`, a local time or a date. What is computed from one has the flavour `SHIFTED`, and is refused there.

An independent tester of the fix found that `?::timestamptz` lost its offset too, since that cast gave back the very same constant. It now gives a copy.

**Dropped.** Always dropping the offset is PostgreSQL's rule, but would change `ts >= TIMESTAMP '... +01'`, which 0.2.0's manual calls an instant. It would also move `ts >= ?::timestamp`, which a real server reads in the session's zone.

**Test.** `PostgresAnswersTest.anOffsetCountsOnlyWhereAnInstantIsWanted` and `soItDoesNotBesideAColumnOfLocalTimesOrDates`.

**Cost.** A few texts mean something else, or are refused, when they are created again. Stored queries run as they did.
