# V3: EXPECTING watches the wrong keys

**Found by** a model that used 0.6.0 as a control engineer would. 0.5.0 has it too.

**How it showed.** With a table keyed by `(feeder, meter)`, `PER meter, feeder` raised every row with its columns swapped, though two meters reported. `PER feeder ... EXPECTING meters` raised "feeders" 1, 2 and 3,
and never the dead feeder 18.

**Cause.** `RosterPlanner` compared only places and types.

**Fix.** A key is matched by its alias, then by the column that it reads, and then by its type if only one column of that type is left. Any other is refused, and so is one that is named like a column outside the table's key.

| Question | Choice | The other ways |
|---|---|---|
| Keys in another order | The plan names the table's column for each key. `KEYED_BY` wraps the roster's condition with them, so no stored record changes its shape. It needs level 10, and is refused before | A refusal, though the meaning is plain. Or to sort the keys into the table's order, which needs no level, but would swap the columns under a `UNION ALL` or a client that reads by position |
| `PER meter_id, feeder_id` for `(feeder, meter)` | Refused from level 10, with advice to use `AS` | By place, which is this bug with other names. A match of similar names would be a guess |
| `PER feeder EXPECTING meters` | Refused | To watch each feeder that has a meter needs a count of rows for each key, and is a new feature |

Keys that were in the table's order get the plan that they had. A running alarm that would now be refused or planned otherwise goes on, and `status` names it as outdated.

**Cost.** One small array for each block of a table's rows. It was not timed.

**Tests.** `ExpectedKeysTest` and `ExpectingSqlTest`.
