# W5: a changed alarm read the wrong column, swallowed a raise, or left a key raised

Four causes. The tests are in `ChangedAlarmsTest`.

| Seen | Cause | Fix |
|---|---|---|
| After `ADD COLUMN received`, replacing `accepted_at - ts` by `received - ts` went on reading `accepted_at` | Plans were compared by column number across schema versions, and the new column has the number that `accepted_at` had | Such a replacement is refused. One that reads only older columns still works |
| An alarm that was dropped and created on a slower clock had a key raised that no subscriber was told of | It judged windows whose results delivery hides, since they end before the old life did | Those windows count as partial, and alarms skip partial windows |
| With `PER m.feeder`, `m.name` or `m.meter`, a key stayed raised after its last row left the filter | A key was tested only if it named the record's side of the join | `JoinedKey` and `JoinedRows`: a key goes when no row of the table gives it and passes the filter |
| `CLEAR ALARM` on windows did nothing until the next window ended, and never after a replay | A clear is a row, and rows come only at a window's end | The key leaves what is raised at once. Subscribers get its row with the next window |

An independent review found that the next window could then swallow a raise: it was read first, and the clear came after. The clear now comes first.

Still open: a key that says nothing of the joined row, or mixes it with the record in one expression, is not followed. Two `@KnownBug("W5")` tests show it.

## Considered and dropped

- Refusing `PER m.feeder`, or giving a notice. It is the usual way to watch a feeder.
- Scanning the table for each key in doubt. An alarm on windows asks about every key of every window.
- Giving the cleared row at once. No window end is free for it: each is either behind `progress` or still to come.

## Cost

An alarm whose key comes from a table, and does not name the row, counts the table's rows by key: 32 bytes for each different key, and one pass over the
table after each start. It gains a `reason` column. Alarms from before 0.3.0 keep their columns and results, so they must be created again to gain this.
An alarm with `INCREASE` or `TIME_WEIGHTED_AVG` makes its joins in a subquery and cannot follow them, so a new one with such a key is refused.
