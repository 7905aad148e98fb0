# B4: a `HAVING` that hides some of the rows that would clear an alarm

The README listed this as an open bug. It is a limit, and this is the proof.

## Two authors, one text

```sql
CREATE ALARM a ON (SELECT k, AVG(v) AS v FROM TUMBLE(s, ts, INTERVAL '1' SECOND) GROUP BY window_end, k HAVING AVG(v) > 50)
PER k RAISE WHEN v > 253;
```

A key's means are 240, 260, 10, 10, 260 and 240.

| The author | Why the `HAVING` is there | The right changes |
|---|---|---|
| Watches for overvoltage | Under 50 V the sensor has failed, and a failed sensor must give no all-clear | Raised at 2 s, cleared at 6 s |
| Watches a load | To keep the query's results small | Raised at 2 s, cleared at 3 s, raised at 5 s, cleared at 6 s |

The statement and the records are the same, so whatever the product does, it does to both. It can do three things:

| Option | Outcome |
|---|---|
| Clear on a hidden row | The first author gets a false all-clear, and the alarm reads a row that SQL says its input does not have |
| Refuse | 0.5.0 gives the first author the right changes, so a statement that works would stop working |
| **Judge the rows that the input has** | Kept. It is what SQL says, and the second author has other ways to write it |

No test of the text can tell the two apart, since there is one text. A rule by the size of the constants, or by the side that the `HAVING` bounds, fails on this very example.
Where every clearing row is hidden, the first meaning is `CLEAR WHEN FALSE` in disguise, so that is [refused](../missing-rows.md#having).

## What was wrong

The notice advised `RAISE WHEN COUNT(*) > 0`. That suits the refusal, with which it shared its words, but here it moves the threshold to the `HAVING`'s: the key above would raise at 240.
It now advises `CLEAR WHEN ... OR COUNT(*) = 0`, which gives the second author's changes on this build and on 0.5.0. That also clears a silent key, so the notice first names the query without the test, which does not.

**Tests.** `AlarmOverHavingTest` runs both meanings, and takes the second statement from the notice's own text. `GeneratedAlarmsTest` requires the notice wherever a `HAVING` keeps a key raised.
