# PostgreSQL clients got other answers than PostgreSQL gives

## The problem

Four answers were wrong, and none said so.

| Input | PostgreSQL 15 | 0.3.0 |
|---|---|---|
| JDBC in Chicago reads a `::date` | 2 June | 1 June, since it went out as a `timestamptz` at UTC's midnight |
| The session starts in Berlin, and sums until midnight | 9,900 | 10,800, since the zone was dropped |
| `sum(wh) / 1000` over BIGINTs that total 900 | 0.9 | 0 |
| `window_end >= '...10:00:00.0005Z'` | 124 rows | 126, since the time was cut to the millisecond |

## Options

- **Refuse a startup zone other than UTC.** JDBC always sends the JVM's, so that would lock out most users.
- **Refuse each statement that depends on the zone.** Finding those places is nearly all the work of converting at them.
- **Convert wherever PostgreSQL does (chosen).** The planner already knew instants from dates and local times. `SessionTimes` adds the session's rules
  at each place where the two meet. In UTC it adds no term, so stored plans are as they were. A change to a table carries its zone in
  `WITH (time_zone = ...)`, since its text is all that travels to the node.
- **Refuse microseconds.** Python's `datetime.now()` has them, so that would break ordinary programs. `FineTimes` compares with the millisecond above where
  that is exact. A table's key is still cut as its `INSERT` cut it, or a row could not be deleted by the value that it was written with.
- **Make every integer `SUM` keep its fraction.** That is wrong the other way: `SUM(CASE WHEN ... THEN 1 ELSE 0 END) / COUNT(*)` truncates in PostgreSQL,
  because the terms have 32 bits. So the planner works out the width that PostgreSQL would use. Standing queries keep integer division, which the contract fixes.

## Evidence

58 statements ran on PostgreSQL 15 and on a node, in Berlin, Chicago, Kolkata, UTC and a fixed offset, over rows at both clock changes. All 290 printed the same.
`PostgresZonesTest` keeps Berlin's.

About 90 other statements, in Chicago and Santiago, then showed three more silent differences, which are fixed. `SET TIME ZONE` outlasted a rollback.
A day in brackets, in a `CAST`, in a sum or with a factor was 24 hours. A subquery's `CASE ... THEN 1` lost its width, so its `SUM` kept a fraction when divided.

## What still differs

A day is 24 hours in an interval that is a parameter, or is divided or scaled by a `DOUBLE`. A standing query ignores the zone of the session that creates it, because its results
must not depend on who repeats its text.
