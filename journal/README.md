# The journal

Each file records one design decision: the problem, what was tried and measured, and why one way was chosen. It was true when it was written, and [the manual](../README.md#documentation) says what holds today.
[bugs/](bugs) has a file for each bug. Most are named by its id, which an open one also has in the [known issues](../docs/known-issues.md).

- [accepted-losses](accepted-losses.md): Telling subscribers of an accepted loss
- [access-control](access-control.md): One gate, and where tokens live
- [active-replicas](active-replicas.md): Three active replicas of each shard, not an owner with followers
- [alarm-edges](alarm-edges.md): Alarms at the edges: gaps, empty windows, old readings and tables
- [alarms](alarms.md): Alarms
- [backfill](backfill.md): Backfill
- [backup](backup.md): Online backup, restore and standby
- [baseline](baseline.md): The baseline
- [booklets](booklets.md): Tests only for the leaves that rows visit
- [bounded-folds](bounded-folds.md): Folds that give up
- [bounded-window-steps](bounded-window-steps.md): Bounding a shard's steps
- [broad-load](broad-load.md): No forks for a load that many share
- [catching-up](catching-up.md): Subscribers that catch up
- [changed-tests-0.6.0-launcher](changed-tests-0.6.0-launcher.md): An independent reading of the new launcher, and of the tests that changed with it
- [benchmark-readings-0.6.0](benchmark-readings-0.6.0.md): An independent reading of `stolen-time` and the new mixes
- [changed-tests-0.5.0](changed-tests-0.5.0.md): An independent verdict on each test that 0.5.0 changed
- [changed-tests-0.6.0-alarms-and-sql](changed-tests-0.6.0-alarms-and-sql.md): The same for the tests of alarms and SQL in 0.6.0, and what a tester tried
- [changed-tests-0.6.0-connectors-and-sinks](changed-tests-0.6.0-connectors-and-sinks.md): The same for the tests of connectors and sinks
- [changed-tests-0.6.0-results-and-state](changed-tests-0.6.0-results-and-state.md): The same for 0.6.0's fixes of results and state, and what was tried on them
- [changed-tests-0.6.0-time-and-ingest](changed-tests-0.6.0-time-and-ingest.md): The same for 0.6.0, on holds, marks and ingest
- [changed-tests-0.6.0-routing-and-engine](changed-tests-0.6.0-routing-and-engine.md): The same for the new routing, the sweep and the filter index
- [changed-tests-0.6.0-speed](changed-tests-0.6.0-speed.md): The same for the last work on speed, and for the checkers that were eased with it
- [cheap-requests](cheap-requests.md): What a request costs
- [checking-counted-or-told](checking-counted-or-told.md): Checking that each row counts or is told
- [checks-after-the-fixes](checks-after-the-fixes.md): A review of the checks after the fixes
- [client-retries](client-retries.md): The client hedges early, and bounds its connections
- [clock-steps](clock-steps.md): Clock steps
- [column-encoding](column-encoding.md): Every column is a run of bit-packed integers
- [connectors](connectors.md): Connectors: positions and fingerprints, and not producer numbers
- [console-notices](console-notices.md): Notices in the console
- [console](console.md): A console that fails stale
- [cost-of-telling](cost-of-telling.md): What the fixes of 0.4.0 cost
- [cpu-by-cause](cpu-by-cause.md): Cores by cause, and delay by stage
- [credit](credit.md): One admission rule, by credit
- [crew](crew.md): A crew that folds, and a front that closes
- [delivering-a-second](delivering-a-second.md): What delivering results costs
- [disk-account](disk-account.md): The disk account
- [draining](draining.md): Refusing a drain
- [earlier-figures](earlier-figures.md): Figures of earlier builds
- [the-end-of-a-second](the-end-of-a-second.md): What a result waits for on three quiet nodes
- [engine-speed](engine-speed.md): The engine's speed on one thread
- [epochs-and-coverage](epochs-and-coverage.md): Fixed epochs for coverage, and spares that may hold many batches
- [exact-sums](exact-sums.md): Exact sums: two doubles and a spill
- [expression-evaluator](expression-evaluator.md): Evaluating expressions: one vectorised interpreter
- [failed-syncs](failed-syncs.md): What a restart may trust after a failed sync
- [failover](failover.md): Delay through failures on 24 machines
- [field-inputs](field-inputs.md): Avro, Protobuf and MQTT
- [figures-0.2.0](figures-0.2.0.md): The runs behind release 0.2.0's figures
- [figures-0.5.0](figures-0.5.0.md): What the fixes of 0.5.0 cost
- [file-faults](file-faults.md): Files and values that were misread
- [fixed-costs](fixed-costs.md): What is left of a node's fixed cost
- [flat-index](flat-index.md): A flat index, built as filters come
- [flat-windows](flat-windows.md): Sliding many small folds as vectors
- [folding-by-aggregate](folding-by-aggregate.md): Folding by aggregate
- [further-aggregates](further-aggregates.md): Variances, distinct counts and percentiles
- [giving-way](giving-way.md): Why a flood delayed the others
- [healing-lateness](healing-lateness.md): Falling behind makes no more work
- [heavy-lane](heavy-lane.md): Heavy lanes: moving a query by understudy, on counted work
- [holding-up-bystanders](holding-up-bystanders.md): What a bystander waits for
- [holding-watermarks](holding-watermarks.md): Holding watermarks
- [homes](homes.md): Homes: routing requests by their keys
- [hours-and-annotations](hours-and-annotations.md): Files with numbered hours, and InfluxDB's annotated CSV
- [jvm-profiles](jvm-profiles.md): JVM flags, and a launcher that runs from a copy
- [kafka-notices](kafka-notices.md): `kafka out`: notices go to the topic of losses, once
- [kafka-order-and-losses](kafka-order-and-losses.md): Kafka: merge the partitions by stamp, and stop on every loss
- [large-clusters](large-clusters.md): What grows with the number of nodes
- [learning-pace](learning-pace.md): Pacing new queries by what they cost to learn
- [leases](leases.md): Giving windows under a lease
- [live-changes](live-changes.md): Changing and showing live definitions
- [log-group-commit](log-group-commit.md): How long a request waits for its batch
- [log-repair-and-retention](log-repair-and-retention.md): Each node audits its own disk
- [long-requests](long-requests.md): Requests that create many queries
- [lost-lines-after-a-hold](lost-lines-after-a-hold.md): `lost` lines long after a hold, in a test of partitions
- [matching](matching.md): Matching: a tree that rows split
- [measured-time](measured-time.md): Measured time
- [memory-account](memory-account.md): One account for a node's heap
- [memory-outside-the-account](memory-outside-the-account.md): Memory that the account saw too late, or not at all
- [meter-arithmetic](meter-arithmetic.md): Meter arithmetic
- [missing-rows](missing-rows.md): What a missing row of results means
- [mixes](mixes.md): Mixes are data, and the reference knows where each query can match
- [more-than-one-loss](more-than-one-loss.md): Rot, a second lost disk, and wrong clocks
- [mixes-on-a-cluster](mixes-on-a-cluster.md): Where `utility`, `services` and `varied` spend a cluster's cores
- [no-cliffs](no-cliffs.md): A filter costs by its matches, however it is spelt
- [node-io](node-io.md): One Netty loop for the node and its peers, and HTTP beside it
- [notices](notices.md): Notices, and cursors that name their life
- [odd-slides](odd-slides.md): Slides of tenths and quarters of a second
- [one-fetch](one-fetch.md): One paced fetch
- [one-level](one-level.md): One level
- [one-pace](one-pace.md): One pace, one tree and one verdict
- [one-row-a-series-and-stamp](one-row-a-series-and-stamp.md): Line protocol: one row for each series and stamp
- [ordered-pipelining](ordered-pipelining.md): Order with 64 requests in flight
- [outside-assumptions](outside-assumptions.md): Checking what the code assumes of others, and its defaults
- [packaging](packaging.md): Packaging, and pages that are tested
- [packed-panes](packed-panes.md): Panes by tiles of 64 groups, packed
- [patterns-and-backfill-tried](patterns-and-backfill-tried.md): Patterns, backfill and rules, tried from the manual
- [patterns](patterns.md): Patterns: packed rows, short windows, and attempts that keep no rows
- [peak-rate](peak-rate.md): What limits the storm's rate on 8 cores
- [placing-by-backlog](placing-by-backlog.md): Where window state lives
- [planned-restarts](planned-restarts.md): Planned restarts
- [points-count-once](points-count-once.md): Line protocol: a fingerprint for each point
- [postgres-protocol](postgres-protocol.md): The PostgreSQL protocol: one port, a thread each, and commits that wait
- [priority](priority.md): Priority: stricter terms, and weights
- [promise-check-0.3.0-format-4](promise-check-0.3.0-format-4.md): A promise check of 0.3.0 with data format 4
- [promise-check-0.3.0-format-5-again](promise-check-0.3.0-format-5-again.md): A second promise check of 0.3.0 with data format 5
- [promise-check-0.3.0-format-5](promise-check-0.3.0-format-5.md): A promise check of 0.3.0 with data format 5
- [promise-check-0.3.0-format-6](promise-check-0.3.0-format-6.md): A promise check of 0.3.0 with data format 6
- [promise-check-0.3.0](promise-check-0.3.0.md): Promise checks for 0.3.0
- [promise-check-0.4.0](promise-check-0.4.0.md): A promise check of 0.4.0
- [promise-check-0.5.0](promise-check-0.5.0.md): A promise check of 0.5.0
- [promise-check-0.5.0-again](promise-check-0.5.0-again.md): A second, with clocks, full disks, racks and TLS
- [promise-check-0.5.0-third](promise-check-0.5.0-third.md): A third, with sinks and planned restarts
- [promise-check-0.5.0-fourth](promise-check-0.5.0-fourth.md): A fourth, with handovers and reused names
- [promise-check-0.5.0-fifth](promise-check-0.5.0-fifth.md): A fifth, with tokens, sinks and restores
- [promise-check-0.6.0](promise-check-0.6.0.md): A promise check of 0.6.0, with sick machines and a roll from 0.5.0
- [promise-check-0.6.0-routing](promise-check-0.6.0-routing.md): A second, of the races, the one route for partials and the new engine
- [promise-check-0.6.0-speed](promise-check-0.6.0-speed.md): A third, of the last work on speed, sinks of many alarms and tables that change
- [promise-checker](promise-checker.md): A second, black-box checker
- [promises-again](promises-again.md): Checking every promise again
- [prompt-in-overload](prompt-in-overload.md): Keeping accepted records prompt in an overload
- [helm-chart](helm-chart.md): The image, the chart and the dashboard
- [python-client](python-client.md): The Python client
- [races-on-real-hosts](races-on-real-hosts.md): The races on real hosts
- [the-way-in-on-real-hosts](the-way-in-on-real-hosts.md): The way in, on real hosts: robbed hosts, and second nodes
- [run-speed](run-speed.md): The speed of `run` over a large file
- [slow-hosts-on-one-machine](slow-hosts-on-one-machine.md): Stolen time on one machine, and the trace of slow seconds
- [queries-over-queries](queries-over-queries.md): Queries over queries
- [quick-failover](quick-failover.md): Failing over within 300 ms
- [quiet-alarms](quiet-alarms.md): Alarms that keep no key are not woken
- [raft-on-the-loop](raft-on-the-loop.md): MicroRaft on the node's loop
- [raised-counts](raised-counts.md): Alarms on RAISED
- [reducers](reducers.md): Reducers
- [one-route-for-partials](one-route-for-partials.md): One route for partials, and shadows that race the folders
- [fewer-messages-at-a-seconds-end](fewer-messages-at-a-seconds-end.md): Fewer messages at a second's end, and the bulk on one core
- [reported-faults](reported-faults.md): Faults seen in other engines
- [reruns](reruns.md): One way to make a partial again
- [reserves](reserves.md): Reserves: 1,000 nodes on one box
- [restored-simulator-checks](restored-simulator-checks.md): Restoring the simulator's loosened checks
- [result-feeds](result-feeds.md): A feed takes results from any replica
- [results-in-pieces](results-in-pieces.md): Results in pieces
- [racing-the-entry](racing-the-entry.md): Racing the way from a producer to its tick
- [stripes](stripes.md): Striping a heavy producer, in order
- [room-for-producers](room-for-producers.md): Homes that are asked for room
- [rounds](rounds.md): Rounds: one sync and one prompt tick
- [routing](routing.md): Where each step runs
- [rules-as-code](rules-as-code.md): Rules as code
- [run-and-ingest](run-and-ingest.md): One file, the same results from `run` and `ingest`
- [running-files](running-files.md): Running queries over files
- [shared-constants](shared-constants.md): Aggregates that differ only in a constant
- [shared-panes](shared-panes.md): Windows: suffixes of shared panes
- [simulated-storm](simulated-storm.md): The storm in the simulator
- [simulator](simulator.md): Simulating whole clusters
- [sick-machines](sick-machines.md): One sick machine: whom a stream waits for, and when the wait ends
- [sinks](sinks.md): Sinks
- [sinks-of-many-alarms](sinks-of-many-alarms.md): One sink for many alarms, and labels
- [soak-and-second-check](soak-and-second-check.md): A soak for containment, and the promises checked again
- [sorted-values](sorted-values.md): Keeping the values of percentiles sorted
- [spare-replicas](spare-replicas.md): Spare replicas still compute every window
- [splitting-shards](splitting-shards.md): Splitting shards
- [sql-compiler](sql-compiler.md): Compiling SQL: a small ANTLR grammar, one statement at a time
- [stated-progress](stated-progress.md): Stated progress
- [stopped-queries](stopped-queries.md): A query's stop is in the log
- [stored-results](stored-results.md): Stored results are sorted by query, and filed by retention
- [storm-at-thirty-million](storm-at-thirty-million.md): The storm at 20 to 30 million records a second
- [storm-check](storm-check.md): Checking every answer of the storm
- [storm-driver](storm-driver.md): The storm's driver at 20M to 40M records a second
- [storm-gate-0.4.0](storm-gate-0.4.0.md): The storm beside 0.3.0, after the work on cold starts and bursts
- [storm-on-a-cluster](storm-on-a-cluster.md): What stood between the baseline and a fast storm
- [stricter-checks](stricter-checks.md): Checks that had been loosened, and data from real processes
- [subtotals](subtotals.md): Subtotals before matching
- [sweep](sweep.md): Sweeping the folds that share no shape
- [tables](tables.md): Tables: one appended copy on every node
- [tables-that-change](tables-that-change.md): Adding a column to a table, and replacing all its rows
- [text-parsing](text-parsing.md): Text is parsed straight into columns, and never guessed at
- [three-hundred-machines](three-hundred-machines.md): The brief's 300 machines
- [tls](tls.md): BoringSSL, and not the JDK's TLS
- [twins](twins.md): Telling a query's subscribers of the rows that it left out
- [upgrades](upgrades.md): Upgrades: handing over, resting, and folders that must open
- [vote-gate](vote-gate.md): The vote gate, seats and founding
- [warm-up](warm-up.md): A node that says it is ready is warm
- [warm-up-of-small-nodes](warm-up-of-small-nodes.md): A warm-up that one core can finish
- [witness-in-place](witness-in-place.md): Lengthening the witness in place
- [weak-marks](weak-marks.md): Marks of two strengths
- [whole-second-burst](whole-second-burst.md): The wait at each second, and what makes it worse on busy cores
- [whole-storm](whole-storm.md): The whole storm, against release 0.1.0
- [witnesses](witnesses.md): Clients as witnesses of a rollback
- [the-quickest-answers](the-quickest-answers.md): Ticks, windows and delivery on hosts that lose time
- [where-the-time-goes](where-the-time-goes.md): Where the storm's time goes on 300 machines, and which ones are last
- [cost-of-the-fixes-0.6.0](cost-of-the-fixes-0.6.0.md): The storm with and without the fixes of 0.6.0
- [ten-minute-check](ten-minute-check.md): The order and priorities of `./check`
