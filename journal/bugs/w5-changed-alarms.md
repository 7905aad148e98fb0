# W5: a changed alarm read the wrong column, swallowed a raise, or left a key raised

It was on the first list of known bugs.

Four causes. The tests are in `ChangedAlarmsTest`.

| Seen | Cause | Fix |
|---|---|---|
| After `ADD COLUMN received`, replacing `accepted_at - ts` by `received - ts` went on reading `accepted_at` | Plans were compared by column number across schema versions, and the new column has the number that `accepted_at` had | Such a replacement is refused. One that reads only older columns still works |
| An alarm that was dropped and created on a slower clock had a key raised that no subscriber was told of | It judged windows whose results delivery hides, since they end before the old life did | Those windows count as partial, and alarms skip partial windows |
| With `PER m.feeder`, `m.name` or `m.meter`, a key stayed raised after its last row left the filter | A key was tested only if it named the record's side of the join | `JoinedKey` and `JoinedRows`: a key goes when no row of the table gives it and passes the filter |
| `CLEAR ALARM` on windows did nothing until the next window ended, and never after a replay | A clear is a row, and rows come only at a window's end | The key leaves what is raised at once. Subscribers get its row with the next window |

An independent review found that the next window could then swallow a raise: it was read first, and the clear came after. The clear now comes first.

## Keys that do not come from the row alone

`PER kw` and `PER m.feeder + kw` stayed raised when the table was emptied, though no reading could ever clear them. So did an alarm with no `PER`, a key that names half of a table's key, and
`PER id WHERE kw > m.rating`, whose deleted row no condition on the key alone could see. Only keys with a part that one row decides were followed.

`JoinDemands` now derives what a record's row must hold for it to reach a key, and `KeyCondition` and `JoinedKey` test that as before. A plan that needs it has a third `REASON`, so a stored plan
keeps its meaning. A mixed key such as `m.name || phase` cannot be inverted, so it is refused. `UnreachableKeysTest` has 27 forms, each on records, windows and silence, across a restart.

A filter such as `m.in_service OR feeder_id = 5` is taken to be passable, as it is for some record.

So was a `LEFT JOIN` whose filter lets a record with no row through, even where the rest of the filter allows only meters that have one, as in `k = 3 AND COALESCE(feeder, 0) <> 1`. Seed 75 showed it, and the serial alarm was
at first made to agree. `PinnedProbes` now puts each allowed value in the probe's place, and the key stays while any of them passes. Such a plan has a fourth `REASON`, and the serial alarm is strict again. It costs a lookup for each
value and key at each change, so over 100 values count as any. The test is `UnreachableKeysTest.aKeyLeavesWhenEachRowThatItsFilterAllowsShutsItOut`.

## Considered and dropped

- Refusing `PER m.feeder`, or giving a notice. It is the usual way to watch a feeder.
- Remembering which rows each key was heard from, and clearing it when those leave. A window's reading does not say which rows it had, and a sample would clear a feeder whose other meters are still in service.
  While any row passes, the key's next record can still come, as for a meter that has fallen silent.
- Scanning the table for each key in doubt. An alarm on windows asks about every key of every window.
- Giving the cleared row at once. No window end is free for it: each is either behind `progress` or still to come.

## Cost

An alarm whose key comes from a table, and does not name the row, counts the table's rows by key: 32 bytes for each different key, and one pass over the
table after each start. It gains a `reason` column, as does one whose key says nothing of the row. Each change of the table has it test all its keys. Alarms from before 0.3.0 keep their columns and results, so they must be created again to gain this.
An alarm with `INCREASE` or `TIME_WEIGHTED_AVG` makes its joins in a subquery and cannot follow them, so a new one with such a key is refused.
