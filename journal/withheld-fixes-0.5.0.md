# Fixes that 0.5.0 does not have

Three patches in `experiments/` hold them, with their tests and their bugs' journal files. No tester has tried to break any of them.

| Patch | Bugs | Why it is not applied |
|---|---|---|
| `withheld-cluster-fixes.patch` | H56, A37, D6, parts of N20 and H54, `init`'s retry, and the upgrade's status. It also marks a consent that covers a later loss, and a failing seed | With most of it, three tests failed: the console's look back of a query that is created again (probably A37's fix), `PlantedBugsTest` (D6's fix outdates a patch), and seed 3 of `MeasuredAlarmSimulationTest` (untraced) |
| `withheld-connector-fixes.patch` | G56, and untold compaction in `kafka in`, which a model testing the connectors found | It has had no full check |
| `withheld-notice-fixes.patch` | A36, and the stall after many losses of a table | It is not linted, and `SinksTest` did not finish |
