# Records of runs

Each file records what was run on one build, and what it showed. The oldest come first in each list. [Performance](../../docs/performance.md) has the current figures.

## Figures

- [baseline](baseline.md): The baseline
- [earlier-figures](earlier-figures.md): Figures of earlier builds
- [whole-storm](whole-storm.md): The whole storm, against release 0.1.0
- [figures-0.2.0](figures-0.2.0.md): The runs behind release 0.2.0's figures
- [failover](failover.md): Delay through failures on 24 machines
- [storm-gate-0.4.0](storm-gate-0.4.0.md): The storm beside 0.3.0, after the work on cold starts and bursts
- [cost-of-telling](cost-of-telling.md): What the fixes of 0.4.0 cost
- [three-hundred-machines](three-hundred-machines.md): The brief's 300 machines
- [figures-0.5.0](figures-0.5.0.md): What the fixes of 0.5.0 cost
- [figures-0.6.0](figures-0.6.0.md): The runs behind release 0.6.0's figures
- [rival-routers](rival-routers.md): The rival routers
- [cost-of-the-fixes-0.6.0](cost-of-the-fixes-0.6.0.md): The storm with and without the fixes of 0.6.0
- [cost-of-the-fixes-0.7.0](cost-of-the-fixes-0.7.0.md): The storm on measured time, with and without the first fixes of 0.7.0

## Promise checks

- [promises-again](promises-again.md): Checking every promise again
- [soak-and-second-check](soak-and-second-check.md): A soak for containment, and the promises checked again
- [promise-check-0.3.0](promise-check-0.3.0.md): Promise checks for 0.3.0
- [promise-check-0.3.0-format-4](promise-check-0.3.0-format-4.md): A promise check of 0.3.0 with data format 4
- [promise-check-0.3.0-format-5](promise-check-0.3.0-format-5.md): A promise check of 0.3.0 with data format 5
- [promise-check-0.3.0-format-5-again](promise-check-0.3.0-format-5-again.md): A second promise check of 0.3.0 with data format 5
- [promise-check-0.3.0-format-6](promise-check-0.3.0-format-6.md): A promise check of 0.3.0 with data format 6
- [promise-check-0.4.0](promise-check-0.4.0.md): A promise check of 0.4.0
- [patterns-and-backfill-tried](patterns-and-backfill-tried.md): Patterns, backfill and rules, tried from the manual
- [promise-check-0.5.0](promise-check-0.5.0.md): A promise check of 0.5.0
- [promise-check-0.5.0-again](promise-check-0.5.0-again.md): A second, with clocks, full disks, racks and TLS
- [promise-check-0.5.0-third](promise-check-0.5.0-third.md): A third, with sinks and planned restarts
- [promise-check-0.5.0-fourth](promise-check-0.5.0-fourth.md): A fourth, with handovers and reused names
- [promise-check-0.5.0-fifth](promise-check-0.5.0-fifth.md): A fifth, with tokens, sinks and restores
- [original-checker-on-0.5.0](original-checker-on-0.5.0.md): The checker of 0.4.0's records, on 0.5.0
- [power-cuts-and-partitions-0.5.0](power-cuts-and-partitions-0.5.0.md): The complaints of two earlier fault scripts, traced
- [promise-check-0.6.0](promise-check-0.6.0.md): A promise check of 0.6.0, with sick machines and a roll from 0.5.0
- [promise-check-0.6.0-routing](promise-check-0.6.0-routing.md): A second, of the races, the one route for partials and the new engine
- [promise-check-0.6.0-speed](promise-check-0.6.0-speed.md): A third, of the last work on speed, sinks of many alarms and tables that change
- [bug-scripts-0.6.0](bug-scripts-0.6.0.md): The outside bug scripts, run against 0.6.0
- [promise-check-0.6.0-final](promise-check-0.6.0-final.md): The last promise check of 0.6.0

## Readings of changed tests

- [checks-after-the-fixes](checks-after-the-fixes.md): A review of the checks after the fixes
- [changed-tests-0.5.0](changed-tests-0.5.0.md): An independent verdict on each test that 0.5.0 changed
- [changed-tests-0.6.0-alarms-and-sql](changed-tests-0.6.0-alarms-and-sql.md): The same for the tests of alarms and SQL in 0.6.0, and what a tester tried
- [changed-tests-0.6.0-connectors-and-sinks](changed-tests-0.6.0-connectors-and-sinks.md): The same for the tests of connectors and sinks
- [changed-tests-0.6.0-results-and-state](changed-tests-0.6.0-results-and-state.md): The same for 0.6.0's fixes of results and state, and what was tried on them
- [changed-tests-0.6.0-time-and-ingest](changed-tests-0.6.0-time-and-ingest.md): The same for 0.6.0, on holds, marks and ingest
- [changed-tests-0.6.0-launcher](changed-tests-0.6.0-launcher.md): An independent reading of the new launcher, and of the tests that changed with it
- [changed-tests-0.6.0-routing-and-engine](changed-tests-0.6.0-routing-and-engine.md): The same for the new routing, the sweep and the filter index
- [benchmark-readings-0.6.0](benchmark-readings-0.6.0.md): An independent reading of `stolen-time` and the new mixes
- [changed-tests-0.6.0-speed](changed-tests-0.6.0-speed.md): The same for the last work on speed, and for the checkers that were eased with it
- [changed-tests-0.6.0-final](changed-tests-0.6.0-final.md): The same for the last fixes of 0.6.0, with a reading of their code
- [changed-tests-0.7.0](changed-tests-0.7.0.md): The same for 0.7.0, and the caveats that its manual gained
- [storm-of-two-minutes](storm-of-two-minutes.md): The storm for 120 s, on 0.6.0 and on this release
