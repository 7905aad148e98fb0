# C8: ids, forks and the catalog's memory were used up for good

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| After 100,000 subqueries, nobody could create another | Every stream stayed in arrays by id, so their number had a limit | Streams are kept by id in maps. The leader has unused ones forgotten once the log is cut past them. From the third edition only their memory counts |
| With no live query, `CREATE` was refused | A dropped query kept a third of its charge for its retention, purged or not | The leader lets purged ones expire |
| A rejoined query's forks were never retired | Its old registration stays as long as its heir, and only a departure counted as an end | Its move counts too |
| A subquery ran for ever | Whether it was one was judged by how its reader had spelt it | The catalog is asked. One that has no reader can be dropped |

Nothing is forgotten early while what has been dropped takes under 4 MiB, so that a repeated `DROP` or `PURGE` is answered as before.

## Tried and left

Using the ids of old streams again. Offsets, watermarks and checkpoints all go by id, and a slip there would be a wrong answer.

## Tests

`NothingUsedUpTest`, and `SequencerStateTest.streamsCanBeCreatedAndDroppedWithoutEnd`.

## Cost

Past those 4 MiB, a repeated `DROP` of a purged query or a dropped stream may get 404. A node that was down until a purged query was forgotten frees its results only at their retention, though it serves none.
