# Alarms that keep no key are not woken

**Problem.** An alarm's records all travel to its three replicas. With 10,000 alarms, each gets a row or two in a tick, and the cost is all in waking it: finding its fold,
scheduling it, sorting, decoding and evaluating for one row. In `assets` at 1M records a second that was a quarter of a core on each node, twice what folding took.

| Option | Verdict |
|---|---|
| Send only the rows that raise or clear | Most rows meet the clearing condition, and the fold cannot know which keys are raised |
| Thin each key's rows in the fold | A key has about one row in a tick |
| Have the fold flag the rows that raise | Each threshold would be part of the fold's identity, which stored state rests on |
| **Judge the rows of all quiet alarms as vectors, on the replica** | Chosen. No format changes |

An entry cannot be dropped when it comes, since another partial of the same tick may raise its key at an earlier offset. So entries are held until the tick's last, and a fold in which
any row raises or faults gets all of them. With about one alarm matching each record, windows fell from 168 to 64 ns a record in a drawn mix, on a busy machine.

It serves alarms on records, with no measured time and no table that shuts keys out. The screen holds a copy of the rule, and at first missed that a rule can be replaced. `QuietAlarmsTest` now replaces them.

**Hot alarms.** A reading counted as a whole unit of work, as a group that is read does. So four alarms on a site with 270,000 records a second were each forked off in mid-storm, and were
0.9 s behind. A reading now counts a quarter.

**Alarms with raised keys.** One raised key used to send all of an alarm's rows the long way, where the clearing condition was evaluated for one row at a time. The screen now has a bit for each kept key, and tests
those keys' rows against the clearing condition too. A key on hold still wakes its alarm. The windows of `drawn`, whose keys stay raised, fell from 44 to 36 ns a record. Those of `process` and `assets`, whose keys clear
within a few rows, **rose** from 61 to 68 and from 57 to 67, probably since more rows are now read twice.

Dropping the rows that neither raise nor clear at the fold would spare the mixes most of theirs. It was not built: most real readings meet the clearing condition, a hold needs every row, and a rule can be replaced.

**Long keys.** An alarm on silence cost six times as much with keys that are texts as with numbers. Each lookup went from a slot to a key to its bytes, and missed the cache at each step. A block's lookups are now fetched
ahead, a step at a time, so that the misses overlap. The windows of `silence-text-1` fell from 620 to 434 ns a record, against 100 with numbers. Keys packed into one array would spare a step, but need compacting as keys leave.
