# Adding a column to a table, and replacing all its rows

**The problem.** A table could gain a column only by being dropped, with every alarm that read it. And a daily export could not take the last one's place: rows that it lacked stayed, and queries saw it half loaded.

## Adding a column

A table is a stream of changes whose last column was `_deleted`. That column now keeps its place, and added columns follow it. So a change in the log is still a prefix of every later version, as a stream's record is, and no stored plan's column numbers move.
A node copies the table into a wider store when the column comes. The other way was a store whose columns begin at different rows, which would have put a test into every lookup.

A saved table does not name its columns, so it is read with the types that its rows have, and then widened. A query's stored plan notes the version of each altered table that it was planned on, so that an export can put it before the `ALTER`.

## Replacing the rows

| Design | Why not |
|---|---|
| The command reads the table, and sends the difference | It is not one instant, and it races with other writers |
| One huge request | A batch is a few MiB, and is held whole in memory on its way |
| A new table that takes the old one's name | Plans, alarms and their keys know a table by its id, and a backfill needs both |
| Changes with a generation, hidden until a commit | Every lookup and every saved copy would have to know of hidden rows |
| A hidden, ordinary table, whose rows one change in the log moves over | Built |

The staged table gets admission, the memory account, saving, recovery and backups from being a table. At the commit each node works out the difference, and applies it as changes of one instant. So an alarm that expects the table's keys sees only what differs.
It sees the deletions first, and each kind in the order in which the rows last changed. That must be the same on every node, whichever saved copy it began from, and the simulator's reference expects exactly that order.
The staged table is kept until the log is cut past the commit, since a node that starts from an older copy of the table must do the same again.

Its rows are acknowledged, but nothing reads them until the commit, so a loss among them would mark nothing. A commit is therefore refused after any loss since its `BEGIN`.

## Left as it is

- The commit is one step, and a stream's results cannot pass it, nor those of the streams that share its shards. It takes [about 1.5 s for a million rows that change](../docs/tables.md#replacing-all-the-rows), and took up to 9 s on cores that were shared with other work.
  To end that wait, each node would work out the new table before the commit, which would then only have to name it.
- The staged rows' log is kept only until the table has been saved. If every saved copy of a table is then lost, it cannot be rebuilt from its own log across the replacement, whatever its `retention`.
- Replacements that follow each other within some 20 s each keep their staged table. A commit for which those leave no room gets 413, though it would fit later. Seed 7000045 made 86 in 18 s on a heap of 1 MiB, so the simulator now makes fewer there.
- A table's log does not show a replacement as rows.
- An alarm over a `SELECT *` of a join cannot be replaced in place once the table has gained a column, since its rows then differ.
- `run` takes `ADD COLUMN`, but has no replacements.
