# E34: six small wrong answers in the commands, files and `kafka in`

An independent tester of the clients found them all. Each ended with exit 0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `tail`, `table` and `sql` said nothing when their output's disk was full | An error was taken for a reader that had left, or never looked for | Every command exits with 1 if it could not write to a file. A pipe's reader may still leave | `FullOutputTest` |
| `1 / NULLIF(i, 0.0)` divided as integers | The result kept the first argument's type | It divides as PostgreSQL's `numeric` does | `PostgresAnswersTest` |
| A file's `08:30-08:45` was 17:15 | The end was read as an offset | A time with no seconds, and such an end within an hour, is refused. ISO 8601 with a whole hour's offset passes unless `--zone` is given | `DoubtfulFileTimesTest` |
| The day `46388.02083` was 00:29:59.712, in the wrong quarter hour | It was rounded only to the millisecond | It is the whole minute or second that lies within its last digit | The same |
| `kafka in` rejected a time of January 1970 that was written as text | It made a check that the node no longer makes of rows from text | The check is gone | `KafkaInTest.aStartFromNowKeepsTheLeadersEpochAndAnEarlyTimeMayBeText` |
| After `--from-now` and before any message, a log that was cut back and grew again went unnoticed | The first position had no leader's epoch | It has one | The same |

**Cost.** A file with real offsets and no seconds can be refused, and then needs them. A day with few digits moves by less than its last one.
