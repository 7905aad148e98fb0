# E6: accepted SQL gave another value than PostgreSQL's

| How it showed | Cause | Fix |
|---|---|---|
| `CURRENT_DATE - 7` went back 7 ms, `AT TIME ZONE` went the wrong way, and a `numeric` parameter divided as an integer | Six types stand for PostgreSQL's many, and the binder guessed the rest from an expression's look | `Flavours` carries the missing type through operators, aggregates, aliases, parameters and subqueries |
| `'20210101'` was epoch milliseconds, `INSERT` took epoch seconds, and JDBC's `setDate` was refused | A statement's times were read as ingest's, without ingest's check of the unit | `TimeLiterals` |
| `millrace ingest` refused a time of January 1970 that was written as text | The node checked the unit again, once the command had made it a number | A body's `ColumnClaim` says that it was read from text |
| `$1::interval` failed at Describe | It was described as text | It is an `interval` |
| A join on the `window_end` of a `LEFT JOIN` matched NULL | Any two ends counted as the join's window | One must be the new input's. The other must be there, or the join is refused |
| `ORDER BY -kw` took an alias, `ORDER BY (1)` did not sort, and an ambiguous column was the first | Names were resolved alike wherever they stood | As in PostgreSQL |
| `CONCAT_WS` left out a long part; `CONCAT(TRUE)`; `TRUNC` of a `BIGINT`; `ROUND(5) / 2`; `TO_HEX(-1)` | Each was spelt with operators that differ at an edge | Other spellings |
| Escapes in a range, mixed lazy and greedy quantifiers, captures in uneven repeats, `\"` in `TO_CHAR`, `::timestamptz(0)`, `ISNULL` | RE2 or the grammar read them otherwise | Refused |

But for ingest's, every fix is in the compiler. Mending `RegexDialect` or `TimeFormat` would have changed what stored plans give on replay, so those cases are refused instead.
A new column type for dates was dropped for the same reason.

**Test.** `PostgresAnswersTest`, whose answers were checked on a PostgreSQL 15 server. Random expressions of dates, zones, numbers and patterns against that server
then found two more cases: `NULLIF` of a date, and the captures.

**Cost.** Some texts are now refused, or mean something else when they are created again. Stored queries run as they did.

**After an independent review.** A date that becomes text has no time, and an interval that would become text is refused.

## Dates in another query's results

**How it showed.** A reader's `d - 7` went back 7 ms, and a local time from another query was taken for an instant. Both were on the first list of known bugs.

**Cause.** A stored plan had no place for its columns' flavours.

**Fix.** A registration holds its plan as bytes that nothing follows, so `StoredPlan` appends them. Readers, `SELECT` and actions on alarms all take them from there. They count in the
checksum by which the sequencer knows that a reader was planned on the present query. An older plan has none, so `UnstoredFlavours` finds the columns that may be dates or local times, and
SQL that depends on which is refused until it casts them.

**Dropped.** Refusing a number beside every `TIMESTAMP` would break the documented `ts - 500`. A subquery stores no flavours: its name is made from its plan, and would have changed.

**Test.** `PostgresAnswersTest.aColumnOfResultsKeepsWhatItsTypeMeans`, `KindsInResultsTest` and `UnstoredFlavoursTest`.

**Cost.** Three bytes a plan, and one more for each column if any has a flavour. An alarm cannot be replaced by one that reports a date in place of a time. A rounded integer from an older query still
divides as an integer.

## Groups among alternatives

**How it showed.** RE2 divided `abcd` among `(a|ab)(c|bcd)(d*)` as `a`, `bcd` and nothing. PostgreSQL gives `ab`, `c` and `d`. It was on the first list of known bugs.

**Cause.** Among the longest matches RE2 takes the first way at each choice, and PostgreSQL makes each part in turn the longest. No bar is needed: `(a?(?:ab)?)b?` differs too.

**Fix.** Where groups are used, `RegexCaptures` searches the pattern's automaton for a text that the two could divide differently. If there is one, lists of plain words are put longest first, and if there still is,
the pattern is refused. Stored patterns are not looked at again.

**Dropped.** Refusing every bar would refuse `(import|export)_(.*)`. Asking only that no alternative begins another misses `(a?(?:abb|b))b*`. Dividing the match as PostgreSQL does would not take linear time.

**Test.** `PostgresAnswersTest`. Random patterns against PostgreSQL 15 found three more cases, which are refused: a lazy quantifier on a group that captures, a group that is both lazy and greedy, and a repeat of what
can be empty. In the last run, 173,436 accepted patterns gave its groups for each of 80 texts.

**Cost.** The search refused 25,227 more in that run, and only 8,841 of those were seen to differ. It gives up, and refuses, after 200,000 steps.
