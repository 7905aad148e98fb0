# Bounds on an incomplete window

An alarm must say something of a window that is partial or has a gap. Three releases tried the condition on bent values, and each time a tester found an input that no bend reached ([W31](bugs/w31-bands-raised-by-gaps.md),
[V1](bugs/0.7.0-v1-verdicts-on-incomplete-windows.md)). A trial can show that a verdict is unsafe, but never that it is safe.

## Options

| Option | Verdict |
|---|---|
| More bends: of NULL, of text, and of each extreme by itself | The corners double with each column, and the next input would be missed again |
| Ranges, and give only what is certain | No sum or mean is ever certain, so `SUM(kw) > 900` would be blind for a first window of up to 31 days. That is B4 again |
| Ranges, and give all else with a mark | Every new alarm on a low sum would page |
| Backfill each new alarm's first window | It does nothing for a stall, and delays the start |
| **Two sets of ranges** | Chosen. One assumes nothing, and its verdicts need no mark. The other takes the missing rows to be like the rest, and its verdicts are marked |

## How it works

`AggregateLeans` says what missing rows do to each aggregate, for a window of records and for each layer above one. `MissingRows` makes ranges of that and a reading's values. The package `bounds` works a condition out over them.
A range is a few spans of literals, and perhaps NULL. Single values go to the evaluator, and a call that has no rule may be anything. So a function that is added later is safe.

Plain ranges forget that two terms move together, and W31 rejected them for that. Two things mend it.

- A range may also be known as a coefficient times a power of the factor by which sums grow. So `SUM(v) / COUNT(*)`, a variance written with sums, and a power factor keep their values. Only presumed verdicts use this, so its rounding cannot make one certain.
- A number that is compared with several constants is tried in each stretch between them, in at most 64 passes. So a ladder of severities counts.

| Question | Choice | Why |
|---|---|---|
| Overflow | It gives NULL, so `MAX(v) - MIN(v) > 10` is marked | The other way was to assume a greatest reading. A needless mark costs less than an exception to "certain". A count is taken to grow at most 2^40 times |
| A sum that is NULL or 0 | It may grow either way, as a sum of up to 1 would | As "anything", it would hold back `SUM(bought) - COALESCE(SUM(sold), 0) > 10`, which came before. As 0, it is the bug |
| `COUNT(DISTINCT)`, and the number of an input's rows | The verdict must hold if they grow with the sums, and if they stay | With a range of its own each, a ratio of two of them would never count |
| A table's column | It stays if the key or the filter names the row. Otherwise it is presumed to stay only where the alarm compares it with its readings | With the first rule alone, `PER name RAISE WHEN SUM(kw) > MAX(rating)` was [blind](bugs/0.7.0-alarm-per-a-tables-name-is-blind.md). `MAX(m.limit) < 100` asks which rows came, so it is still held back |
| Rows under `HAVING SUM(kw) > 900` | They are presumed, and so is all above them | It is stored as a sampled row number in `RowsLean`, so no stored shape changed |
| `TIME_WEIGHTED_AVG` | Its parts stay together, as a mean | They include the least and greatest stamp, whose own ranges would make it anything |
| `INCREASE` | The extremes that guard it stay | The first version gave them ranges. A missing step could then make it NULL, and `NewAlarmsTest` showed that it never raised |

## What changed, and what it cost

The 103 conditions of `WindowAlarmTest` have the verdicts that they had. Of 15,266 random conditions in a window with a gap, 5,116 raised under both rules, 9 only under the new, and 140 only under the old.
The 70 shortest of those compared two extremes, compared a distinct count with a sum, compared a term with itself, or rested on a fault.

This is the CPU time for each key that would change, in a window with a gap and 20,000 keys. The rules took turns three times, on three pinned cores of a busy machine. Whole windows take neither path.

| Condition | Level 9, µs | Level 10, µs |
|---|---|---|
| `SUM(v) > 50` | 4.4 to 5.5 | 4.2 to 4.9 |
| `MIN(v) < 207 OR MAX(v) > 253` | 12 to 22 | 4.5 to 13 |
| `SUM(v) / COUNT(*) < 207` | 10 to 11 | 9.5 to 12 |
| `SUM(v) NOT BETWEEN 280 AND 330` | 28 to 32 | 17 to 21 |
| A ladder in `CASE` | 32 to 33 | 17 to 19 |

The old trials stay behind `EarlierTrials`, for clusters at level 9 and for replays. A stream that was derived before level 10 keeps the leans that were logged for it. Its counts then pass for sums, and are marked.
Its rows under a `HAVING` on a sum pass for real, until its partial windows are over.
