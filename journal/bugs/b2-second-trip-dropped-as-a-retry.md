# B2: a breaker's second trip was dropped as a retry

**How it showed.** A gateway wrote `open=true`, `open=false` and `open=true` in line protocol, with no timestamps. Each got 204. The third went to the stream of rejected rows, and the alarm was not raised again.

**Cause.** A retry and a repeated reading are the same bytes. Since 0.4.0 the voters [guessed that it was a retry](../one-row-a-series-and-stamp.md#points-with-no-stamp), for as long as the stream lasted.
That is the rarer of the two: every switch and every steady sensor repeats itself. After 250,000 different lines, every new one was rejected too.

| Option | Verdict |
|---|---|
| Remember a line for a short time only | Still a guess. A recloser trips twice within a second, and a gateway retries after a day |
| Answer 400 unless the writer says which it means | Exact, but InfluxDB's clients drop the batch, and it refuses what 0.5.0 takes rightly |
| Count it | Chosen. It is what InfluxDB does, and what records over HTTP with no number do. A timestamp or a number makes a retry safe |

**Fix.** A node no longer asks the voters to check such lines, which is what `unstamped=new` meant. So it works beside 0.5.0, before the upgrade is finalized.
`UnstampedPoints` stays for old logs and old nodes, and is emptied when level 9 begins.

**Cost.** A writer that retries unstamped, unnumbered points counts them twice. A 503 whose outcome is unknown is not marked retryable for such a body.

**Tests.** `SeriesRuleTest.aBreakersSecondTripCountsThoughItsLineCameBefore` and `InfluxClientTest.anUnstampedLineCountsEachTimeUnlessItsNumberIsTheSame`.
