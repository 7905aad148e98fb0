# What a missing row of results means

## The problem

An alarm on results saw only windows and their rows. A window with no row for a key can mean four things: the key is silent, its rows come at any time, the
window is one in which it never has a row, or a test left the row out. All were read as the first ([B4](bugs/b4-holds-over-rows-that-come-at-any-time.md),
[B6](bugs/b6-joins-that-drop-rows.md)).

## The design

`RowTraits` goes up through the layers with each query's columns. It follows from the stored plans, so nothing new is stored but one kind of rule.

- `Rhythm` says when a live key has a row: in each window, at any time, or unevenly. It also follows the column that has a row's stamp.
- `Screen` holds the tests that every row has passed, in terms of the present columns.
- `AlarmFit` compares both with an alarm's conditions. `Truth` answers whether any row could pass the tests and clear, by trying each compared value at and
  between its constants. It gives up with a yes after 50,000 steps, so a refusal is always proven.

## Holds over rows that come at any time

| Option | Outcome |
|---|---|
| Refuse | The product advises these forms, and a stuck sensor has no other |
| Let an empty window pass in `WindowAlarm` | At 10 readings a second, a value that flaps within each 200 ms would keep a hold up. Times would be up to 200 ms late |
| Use `RecordAlarm` | It judges rows as they arrive, by the stream's watermark. Readers of results are windows, with other marks |
| A rule of its own, `OnRows` | Chosen. The stamp is a key of the source, so the engine's own sort puts each key's rows in order |

It is used with or without `FOR`. Otherwise adding a hold would change the source, and the alarm could not be replaced. The price is that `at` is now the
stamp, where it was the end of the 200 ms.

## `HAVING`

| Option | Outcome |
|---|---|
| Clear a key that has no row | A dead meter would give an all-clear. Under `HAVING kw > 0`, so would a low load that falls to 0 |
| Plan the input again without its `HAVING` | A named input can be replaced. And a hidden row may be an invalid one, which must not clear |
| Refuse if any clearing row can be hidden | That refuses `HAVING kw BETWEEN 0 AND 10000`, which 0.5.0 answers as it was meant |
| Refuse if all are hidden, and give a notice if some are | Chosen. The second case has two fair readings, so it has no right answer to give |

I first meant to refuse `WHERE voltage < 207 RAISE WHEN voltage < 207` on a stream too. That is also how one writes an alarm that only an operator clears, and the cookbook runs
it, so it gets a notice. `run` now prints notices too.

## The test

`GeneratedAlarmsTest` draws 30 alarms for each of ten kinds of input, with holds on either side, NULLs, holes, a key that dies and one that comes late. `PlainAlarm`
gives the changes to the millisecond. A refusal passes only where the reference says that the alarm could not work.

| Input | Wrong on 362e340d, of 30 | Now |
|---|---|---|
| Windows; `HAVING` on a count; `LEFT JOIN` | 0; 0; 0 | 0 |
| `HAVING` on the value | 7 | 0 |
| A join | 16 | 0 |
| A union | 16 | 0 |
| `LAG`; `DISTINCT`; sessions | 30; 30; 30 | 0 |
| An alarm's changes | 22 | 0 |

In the row of 30s, an alarm with no hold counts as wrong for times that are up to 200 ms late. The test found one fault in the first fix: `COUNT(*) = 0 FOR 4 SECONDS` over a
union of two slides raised a second early, or for a key that had missed too few windows. That is now refused.

The first fix also refused too much. It took every `LEFT JOIN` of a longer slide for uneven, though its left side has a row in each window. Now only a hold that needs
the right side is refused. `COALESCE` was added to the test after the run on 362e340d.

## The manual's other caveats

Rereading `sql.md`, `layers.md` and `functions.md` found [two more wrong answers](bugs/b6-joins-that-drop-rows.md). These were left, since each is what standard SQL or the
contract says, and programs may rely on it: a cast to an integer truncates, `LIKE` has no escape character, NULL sorts first, and a fault gives NULL.
