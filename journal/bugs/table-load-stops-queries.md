# A load into a table stopped running queries for good

**Found by** a model reading the limits, and then shown in the simulator.

**How it showed.** Twelve alarms took a quarter of a node's heap. A table was loaded in small pieces, each of which was accepted, and seven of the alarms were stopped with "no node has room". On five nodes it was six.

**Cause.** Tables leave windows at most 20% of the heap, so that a greedy query cannot lock statements out. Loads went by the same rule, though a refused load loses nothing, and a stopped alarm loses its keys.

**Fix.** `WindowsClaim` refuses a load with 413 unless a node's windows keep a quarter more than they use. Statements keep the old rule. The entry node asks it with the load's exact size, texts included.
From level 9 the leader asks it too, for each node that is up, since the entry node may hold none of the large forks. The entry node then looks each numbered request up, so a repeat still gets its first reply. A node of 0.5.0 would not, which is why that waits for the level.

| Also considered | Against it |
|---|---|
| Leave windows exactly what keeps them from being full | A load in pieces would stop just short of that, and the next new key would stop a query |
| Half as much again, as below 20% | No load at all would get in once windows took 27% of the heap. With a quarter it is 32%, and they are stopped at 36% |
| Count only the rows | A table grows by a half or a fifth at once. In the test, one such step took 9% of the heap |
| Answer 429 from the leader | The entry node would find room, so the producer would try for ever |

**The first rule froze small tables.** At 95300164, seed 2000009 never ended: greedy queries had filled the windows' room, so an update of one row in a table of a few rows was refused for good.
Tables of up to a sixteenth of the state are now never refused for the windows' sake. With its spare rows that is under the tenth that lies between where windows are stopped and the end of the state.
Larger tables can still be closed to loads by large queries, even to updates that add no key, since nothing knows beforehand which rows are new. Statements still change them.

**What is left.** It goes by what windows use at the time. A long tumbling window that is nearly empty during the load may outgrow the smaller room later, and is then stopped as for any growth.

**Cost.** The growth is allowed for even if the table has spare rows, so a load may be refused that would have fitted.

**Tests.** `CrowdingLoadsTest`.

## Updates

Refusing an update of one row was a regression from 0.5.0. Now the entry node looks a refused load's keys up in its own copy. If it adds none, the batch is submitted again as an `UpdatingBatch`, which the leader lets in at a 64th of
the state between two cuts, and answers 429 beyond that. A node whose windows are crowded frees replaced rows early, so updates cannot pile up.

| Also considered | Against it |
|---|---|
| Let any tiny load in | A feed of new keys would creep up to the windows, and stop a query |
| Let loads in until the live rows have grown by some slack | New keys use it up, and updates are then refused again. Each election would renew it |
| Look every load up | It would cost all loads for the sake of a rare state |

An update that shares its batch with another request's new keys is still refused with it, if only another node's windows are crowded.
