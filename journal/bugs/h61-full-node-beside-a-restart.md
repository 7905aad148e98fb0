# H61: one full node, and a restart of another, stopped alarms for good

**Found by** a model testing memory under faults. Release 0.4.0 has it too.

**How it showed.** Three nodes used 38, 38 and 96% of their rooms for windows. A planned restart of a large one stopped two alarms with "no node has room".

**Cause.** A replica may wait for room while two others go on. `Rooms` counted one that was down, however briefly, like one that was full.

**Fix.** A replica that is down counts as going on until its node is drained or declared lost. A limit of 20 s was considered, but a longer outage would then still cost the alarms their keys.

**Test.** `PlacementControllerTest.oneFullNodeStopsNothingWhileAnotherRestarts`.

**Cost.** Meanwhile only one replica runs those forks, so the log is not cut and disks fill.
