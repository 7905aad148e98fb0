# The journal

Each file here records one design decision: the problem, what was tried and measured, and why one way was chosen. It was true when it was written, and [the manual](../README.md#documentation) says what holds today.

- [bugs/](bugs) has a file for each bug. Most are named by its id, which an open one also has in the [known issues](../docs/known-issues.md).
- [open-in-0.7.0](open-in-0.7.0.md) lists all that is still to be fixed or checked for the next release.
- [runs/](runs/README.md) has the records of benchmarks, promise checks and readings of changed tests.

## The way in: requests, credit and the log

- [cheap-requests](cheap-requests.md): What a request costs
- [client-retries](client-retries.md): The client hedges early, and bounds its connections
- [column-encoding](column-encoding.md): Every column is a run of bit-packed integers
- [credit](credit.md): One admission rule, by credit
- [credit-by-its-own-queues](credit-by-its-own-queues.md): Credit by a node's own queues, which was tried and not kept
- [log-group-commit](log-group-commit.md): How long a request waits for its batch
- [log-repair-and-retention](log-repair-and-retention.md): Each node audits its own disk
- [disk-account](disk-account.md): The disk account
- [node-io](node-io.md): One Netty loop for the node and its peers, and HTTP beside it
- [ordered-pipelining](ordered-pipelining.md): Order with 64 requests in flight
- [priority](priority.md): Priority: stricter terms, and weights
- [prompt-in-overload](prompt-in-overload.md): Keeping accepted records prompt in an overload
- [healing-lateness](healing-lateness.md): Falling behind makes no more work
- [rounds](rounds.md): Rounds: one sync and one prompt tick
- [text-parsing](text-parsing.md): Text is parsed straight into columns, and never guessed at
- [tls](tls.md): BoringSSL, and not the JDK's TLS

## Routing and large clusters

- [routing](routing.md): Where each step runs
- [homes](homes.md): Homes: routing requests by their keys
- [room-for-producers](room-for-producers.md): Homes that are asked for room
- [stripes](stripes.md): Striping a heavy producer, in order
- [racing-the-entry](racing-the-entry.md): Racing the way from a producer to its tick
- [races-on-real-hosts](races-on-real-hosts.md): The races on real hosts
- [the-way-in-on-real-hosts](the-way-in-on-real-hosts.md): The way in, on real hosts: robbed hosts, and second nodes
- [one-route-for-partials](one-route-for-partials.md): One route for partials, and shadows that race the folders
- [reducers](reducers.md): Reducers
- [reruns](reruns.md): One way to make a partial again
- [one-fetch](one-fetch.md): One paced fetch
- [one-pace](one-pace.md): One pace, one tree and one verdict
- [epochs-and-coverage](epochs-and-coverage.md): Fixed epochs for coverage, and spares that may hold many batches
- [placing-by-backlog](placing-by-backlog.md): Where window state lives
- [the-quickest-answers](the-quickest-answers.md): Ticks, windows and delivery on hosts that lose time
- [the-first-seconds](the-first-seconds.md): The first seconds on one-core nodes
- [large-clusters](large-clusters.md): What grows with the number of nodes
- [reserves](reserves.md): Reserves: 1,000 nodes on one box
- [slow-hosts-on-one-machine](slow-hosts-on-one-machine.md): Stolen time on one machine, and the trace of slow seconds
- [where-the-time-goes](where-the-time-goes.md): Where the storm's time goes on 300 machines, and which ones are last
- [the-storm-on-fleets](the-storm-on-fleets.md): The storm on 48, 300 and 1,008 nodes, and each race alone
- [homes-for-subscribers](homes-for-subscribers.md): Homes for subscribers
- [steady-lead](steady-lead.md): When the lead moves

## The storm on a few nodes

- [storm-on-a-cluster](storm-on-a-cluster.md): What stood between the baseline and a fast storm
- [peak-rate](peak-rate.md): What limits the storm's rate on 8 cores
- [storm-at-thirty-million](storm-at-thirty-million.md): The storm at 20 to 30 million records a second
- [lasting-storm](lasting-storm.md): Why the storm at 20 million records a second does not last
- [overload-on-shared-cores](overload-on-shared-cores.md): Three nodes offered twice what they hold
- [cost-of-measured-time](cost-of-measured-time.md): The cost of measured time
- [cpu-by-cause](cpu-by-cause.md): Cores by cause, and delay by stage
- [fixed-costs](fixed-costs.md): What is left of a node's fixed cost
- [crew](crew.md): A crew that folds, and a front that closes
- [the-end-of-a-second](the-end-of-a-second.md): What a result waits for on three quiet nodes
- [whole-second-burst](whole-second-burst.md): The wait at each second, and what makes it worse on busy cores
- [fewer-messages-at-a-seconds-end](fewer-messages-at-a-seconds-end.md): Fewer messages at a second's end, and the bulk on one core
- [delivering-a-second](delivering-a-second.md): What delivering results costs
- [mixes-on-a-cluster](mixes-on-a-cluster.md): Where `utility`, `services` and `varied` spend a cluster's cores
- [jvm-profiles](jvm-profiles.md): JVM flags, and a launcher that runs from a copy
- [warm-up](warm-up.md): A node that says it is ready is warm
- [warm-up-of-small-nodes](warm-up-of-small-nodes.md): A warm-up that one core can finish

## The engine

- [engine-speed](engine-speed.md): The engine's speed on one thread
- [matching](matching.md): Matching: a tree that rows split
- [flat-index](flat-index.md): A flat index, built as filters come
- [booklets](booklets.md): Tests only for the leaves that rows visit
- [no-cliffs](no-cliffs.md): A filter costs by its matches, however it is spelt
- [expression-evaluator](expression-evaluator.md): Evaluating expressions: one vectorised interpreter
- [folding-by-aggregate](folding-by-aggregate.md): Folding by aggregate
- [subtotals](subtotals.md): Subtotals before matching
- [sweep](sweep.md): Sweeping the folds that share no shape
- [shared-constants](shared-constants.md): Aggregates that differ only in a constant
- [exact-sums](exact-sums.md): Exact sums: two doubles and a spill
- [further-aggregates](further-aggregates.md): Variances, distinct counts and percentiles
- [sorted-values](sorted-values.md): Keeping the values of percentiles sorted
- [shared-panes](shared-panes.md): Windows: suffixes of shared panes
- [packed-panes](packed-panes.md): Panes by tiles of 64 groups, packed
- [flat-windows](flat-windows.md): Sliding many small folds as vectors
- [odd-slides](odd-slides.md): Slides of tenths and quarters of a second
- [run-speed](run-speed.md): The speed of `run` over a large file

## Shards, memory and heavy queries

- [active-replicas](active-replicas.md): Three active replicas of each shard, not an owner with followers
- [spare-replicas](spare-replicas.md): Spare replicas still compute every window
- [splitting-shards](splitting-shards.md): Splitting shards
- [heavy-lane](heavy-lane.md): Heavy lanes: moving a query by understudy, on counted work
- [broad-load](broad-load.md): No forks for a load that many share
- [giving-way](giving-way.md): Why a flood delayed the others
- [holding-up-bystanders](holding-up-bystanders.md): What a bystander waits for
- [bounded-folds](bounded-folds.md): Folds that give up
- [bounded-window-steps](bounded-window-steps.md): Bounding a shard's steps
- [stopped-queries](stopped-queries.md): A query's stop is in the log
- [learning-pace](learning-pace.md): Pacing new queries by what they cost to learn
- [long-requests](long-requests.md): Requests that create many queries
- [planning-has-one-budget](planning-has-one-budget.md): The planning of a filter has one budget
- [dropping-a-query-that-cannot-be-learnt](dropping-a-query-that-cannot-be-learnt.md): Dropping a query that cannot be learnt
- [what-grows-with-input](what-grows-with-input.md): An audit of the caches and scratch space that 0.6.0 added
- [memory-account](memory-account.md): One account for a node's heap
- [memory-outside-the-account](memory-outside-the-account.md): Memory that the account saw too late, or not at all

## Results and subscribers

- [result-feeds](result-feeds.md): A feed takes results from any replica
- [results-in-pieces](results-in-pieces.md): Results in pieces
- [stored-results](stored-results.md): Stored results are sorted by query, and filed by retention
- [catching-up](catching-up.md): Subscribers that catch up
- [leases](leases.md): Giving windows under a lease
- [notices](notices.md): Notices, and cursors that name their life
- [twins](twins.md): Telling a query's subscribers of the rows that it left out
- [missing-rows](missing-rows.md): What a missing row of results means

## Time, holds and marks

- [measured-time](measured-time.md): Measured time
- [holding-watermarks](holding-watermarks.md): Holding watermarks
- [stated-progress](stated-progress.md): Stated progress
- [sick-machines](sick-machines.md): One sick machine: whom a stream waits for, and when the wait ends
- [awaited-producers](awaited-producers.md): Whom a stream waits for, in 0.7.0
- [divisible-steps](divisible-steps.md): A step on measured time is divisible
- [surges-and-rejoining](surges-and-rejoining.md): Being late makes no forks, and forks go back
- [forks-that-lose-ground](forks-that-lose-ground.md): Refusing for forks that lose ground
- [weak-marks](weak-marks.md): Marks of two strengths
- [lost-lines-after-a-hold](lost-lines-after-a-hold.md): `lost` lines long after a hold, in a test of partitions
- [clock-steps](clock-steps.md): Clock steps

## SQL, alarms and tables

- [sql-compiler](sql-compiler.md): Compiling SQL: a small ANTLR grammar, one statement at a time
- [alarms](alarms.md): Alarms
- [layered-alarms](layered-alarms.md): An alarm means the same however it is layered
- [alarm-edges](alarm-edges.md): Alarms at the edges: gaps, empty windows, old readings and tables
- [bounds-on-incomplete-windows](bounds-on-incomplete-windows.md): Bounds on an incomplete window
- [quiet-alarms](quiet-alarms.md): Alarms that keep no key are not woken
- [raised-counts](raised-counts.md): Alarms on RAISED
- [queries-over-queries](queries-over-queries.md): Queries over queries
- [meter-arithmetic](meter-arithmetic.md): Meter arithmetic
- [patterns](patterns.md): Patterns: packed rows, short windows, and attempts that keep no rows
- [backfill](backfill.md): Backfill
- [tables](tables.md): Tables: one appended copy on every node
- [tables-that-change](tables-that-change.md): Adding a column to a table, and replacing all its rows
- [live-changes](live-changes.md): Changing and showing live definitions
- [rules-as-code](rules-as-code.md): Rules as code

## Failures, backups and upgrades

- [raft-on-the-loop](raft-on-the-loop.md): MicroRaft on the node's loop
- [vote-gate](vote-gate.md): The vote gate, seats and founding
- [quick-failover](quick-failover.md): Failing over within 300 ms
- [planned-restarts](planned-restarts.md): Planned restarts
- [draining](draining.md): Refusing a drain
- [failed-syncs](failed-syncs.md): What a restart may trust after a failed sync
- [more-than-one-loss](more-than-one-loss.md): Rot, a second lost disk, and wrong clocks
- [accepted-losses](accepted-losses.md): Telling subscribers of an accepted loss
- [witnesses](witnesses.md): Clients as witnesses of a rollback
- [witness-in-place](witness-in-place.md): Lengthening the witness in place
- [backup](backup.md): Online backup, restore and standby
- [what-an-archive-keeps](what-an-archive-keeps.md): What an archive keeps from before a deletion
- [upgrades](upgrades.md): Upgrades: handing over, resting, and folders that must open
- [named-rules](named-rules.md): Editions' rules have names
- [one-level](one-level.md): One level

## Interfaces and connectors

- [access-control](access-control.md): One gate, and where tokens live
- [postgres-protocol](postgres-protocol.md): The PostgreSQL protocol: one port, a thread each, and commits that wait
- [python-client](python-client.md): The Python client
- [console](console.md): A console that fails stale
- [console-notices](console-notices.md): Notices in the console
- [sinks](sinks.md): Sinks
- [sinks-of-many-alarms](sinks-of-many-alarms.md): One sink for many alarms, and labels
- [episodes](episodes.md): Episodes: each outage is an alert of its own
- [connectors](connectors.md): Connectors: positions and fingerprints, and not producer numbers
- [kafka-order-and-losses](kafka-order-and-losses.md): Kafka: merge the partitions by stamp, and stop on every loss
- [kafka-notices](kafka-notices.md): `kafka out`: notices go to the topic of losses, once
- [field-inputs](field-inputs.md): Avro, Protobuf and MQTT
- [points-count-once](points-count-once.md): Line protocol: a fingerprint for each point
- [one-row-a-series-and-stamp](one-row-a-series-and-stamp.md): Line protocol: one row for each series and stamp
- [running-files](running-files.md): Running queries over files
- [run-and-ingest](run-and-ingest.md): One file, the same results from `run` and `ingest`
- [file-faults](file-faults.md): Files and values that were misread
- [hours-and-annotations](hours-and-annotations.md): Files with numbered hours, and InfluxDB's annotated CSV
- [packaging](packaging.md): Packaging, and pages that are tested
- [helm-chart](helm-chart.md): The image, the chart and the dashboard

## How it is tested and measured

- [simulator](simulator.md): Simulating whole clusters
- [simulated-storm](simulated-storm.md): The storm in the simulator
- [storm-driver](storm-driver.md): The storm's driver at 20M to 40M records a second
- [storm-check](storm-check.md): Checking every answer of the storm
- [mixes](mixes.md): Mixes are data, and the reference knows where each query can match
- [promise-checker](promise-checker.md): A second, black-box checker
- [checking-counted-or-told](checking-counted-or-told.md): Checking that each row counts or is told
- [judge-of-marks](judge-of-marks.md): One judge of marks and notices
- [doubt-property](doubt-property.md): Testing that whatever differs is told
- [stricter-checks](stricter-checks.md): Checks that had been loosened, and data from real processes
- [restored-simulator-checks](restored-simulator-checks.md): Restoring the simulator's loosened checks
- [outside-assumptions](outside-assumptions.md): Checking what the code assumes of others, and its defaults
- [reported-faults](reported-faults.md): Faults seen in other engines
- [narrowed-promises-of-answers](narrowed-promises-of-answers.md): The narrowed promises that concern answers
- [narrowed-promises-of-inputs](narrowed-promises-of-inputs.md): The exceptions to the promises about inputs
- [ten-minute-check](ten-minute-check.md): The order and priorities of `./check`
