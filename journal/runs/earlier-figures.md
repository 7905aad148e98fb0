# Figures of earlier builds

These stood in the manual until the builds that they measured were replaced. They have not been taken again, and each keeps its method so
that it can be. Most are from a busy machine, so only large differences mean anything.

## Release 0.1.0 (`a65595e`)

### Alarms

These are [`EngineBenchmark`](../../docs/engine-performance.md) workloads: 2M meters that each report once a second, matched, folded and judged
on one thread. Each is one run's CPU time with `-Dwarmup=7 -Dseconds=5` (3 and 2 for `sag-100-shared`), on a shared EPYC VM with a load
average of 25 to 60. A core has 500 ns for each record at that rate.

| Workload | Alarms | ns a record | Heap |
|---|---|---|---|
| `sag-1` | One over all meters, with a hold and a clearing band | 93 | 2 MB. A quiet key takes none |
| `sag-10000` | The same for each of 10,000 feeders | 388 | 19 MB |
| `sag-100-shared` | 100 thresholds, each over all meters | 2,867 | 80 MB |
| `load-10000` | A sliding mean for each feeder | 23 | 25 MB |
| `silence-1` | One over 2M integer keys | 126 | 93 MB, or 47 bytes a key. A checkpoint is 16 MB, and takes 59 ms |
| `silence-10000` | The same for each feeder | 588 | 159 MB |
| `silence-text-1` | One over 2M keys of 12 characters | 631 | 340 MB. A checkpoint is 36 MB, and takes 531 ms |

The 10,000 spread over 8 shards. One alarm does not, so **text keys cannot reach 2M records/s in one alarm**.

Three nodes on 18 cores of that VM took 2M records/s from 2M meters for 40 s, with one silence alarm. When 1,000 meters fell silent they raised
1,000 keys, with a p99 delay of 109 ms. When input stopped, all 2M were raised 0.6 s after their time. Reading those 2M
with `client.raised` took 6 s.

### The console

These were taken on a 32-core EPYC VM that other work held at a load of 20 to 100, so they are rough.

| What | Measured | How |
|---|---|---|
| The nodes' CPU | 3.20 cores watched, 3.18 unwatched. Single spells ran from 2.76 to 3.69 | Five pairs of 10 s, with and without a request each second, in `bench storm --rate 2000000 --warmup 15 --seconds 220 --seed 7` on 8 cores |
| A search among 40,000 queries | 55 to 108 ms | Seven, timed in the page, at 3,000,000 records a second |
| An overview of 40 nodes | 14 kB | `curl`, under load |
| Drawing 1,000 nodes | A tenth of the browser's main thread | A real overview of 40, multiplied |
| Opening the page with 500,000 keys raised | 3.4 s, with the browser's start | One node |

### Partitions and power cuts

With release 0.1.0, on five virtual machines of 2 cores that took 200,000 records a second for 4,000 queries, with the
[promise checker](../../promises/README.md) beside them. Of 92.8 million records and 1.2 million windows, none was lost or wrong.

| Fault | Delay |
|---|---|
| A power cut on every node, once with one disk wiped as well | Results were current 7 to 10 s after the nodes were started |
| The same power cut at 50,000 records a second, with TLS, and with the checker's joins, alarms and windows of 10 ms | Ingest was refused for 25 to 40 s |
| Two nodes of five could send but not hear, for 8 s | Results waited until it healed, and ingest got 429 after 2 s |
| Two nodes could not reach two others, for 10 s | Some results waited until it healed |

### The PostgreSQL protocol

Three nodes on a 32-core VM, which other work kept at a load of 20 to 30. The times are psql's `\timing`, with `-At` and `\o /dev/null` for
the large ones.

| Statement | Rows stored | Median |
|---|---|---|
| `SHOW STREAMS` | | 16 ms |
| `SELECT * FROM raised(a) LIMIT 10` | 2 | 23 ms |
| `SELECT * FROM q ORDER BY window_end DESC LIMIT 1` | 2 | 32 ms |
| `SELECT * FROM q WHERE id = 1234567` | 2,000,000 | 0.19 s |
| `SELECT * FROM q ORDER BY kw DESC LIMIT 10` | 2,000,000 | 0.33 s |
| `SELECT * FROM q`, nine columns | 2,000,000 | 1.4 s |
| `SELECT id FROM q ORDER BY kw` | 2,000,000 | 1.6 s |

The small ones are of 21 runs, and the large of 3. A node loads none of this protocol's classes until its first such client comes.

### `millrace run`

These runs have an average for each of 50 feeders each minute, an alarm for each meter, and a silence alarm for each feeder, with
`-o out.csv`. Each is one run, or the median of five for the smallest, on 18 cores of a shared AMD EPYC VM with a load average near 55.

| File | Records | Time | CPU | Peak memory |
|---|---|---|---|---|
| 42 kB | 1,000 | 0.9 s | 1.0 s | |
| 100 MB, 1,000 meters a second | 2,350,000 | 3.9 s | 8.2 s | 341 MB |
| 1 GB, the same | 23,500,000 | 13.8 s | 30 s | 372 MB |
| That file in 20 stretches, each in order by itself | 23,500,000 | 12.5 s | 29 s | 397 MB |
| 84 MB, every record at its own instant | 2,000,000 | 13.4 s | 30 s | 491 MB |

The last is slow because a timer on `accepted_at`, or any use of that column, needs a tick for each instant.

### TLS

On three nodes sharing 8 cores at 2,000,000 records a second, tokens and TLS raised the nodes' CPU from 3.54 cores to 3.94, or 11%, and the
p99 from 137 to 165 ms. That is one pair of runs. In [earlier pairs](../tls.md) the cost was 11 to 23%, and where the machine was short
of CPU the secure run fell further behind each time.

```sh
./millrace bench storm --cpus 0-7 --driver-cpus 8-15 --warmup 30 --seconds 20 [--secure]
```

### Tables

These are from JDK 17 on a shared 32-core AMD EPYC VM with a load average of 40 to 60, so only large differences mean anything.
The table has 2M rows of a BIGINT key and three INTs. `EngineBenchmark` is run as in [the engine's speed](../../docs/engine-performance.md).

| On one thread | Runs |
|---|---|
| `EngineBenchmark joined-10k`: 10,000 of the storm's queries, all joined, ns a record | 138, 143, 150 |
| `EngineBenchmark storm-10k`: the same queries, with the topology in the records | 74, 109, 123 |
| `table.TableBenchmark`: load the table, ms | 284 to 570 |
| Look up a key drawn evenly from all, ns | 44 to 80 |
| Move 100 meters, µs | 26 to 130 |
| Encode for saving; decode, ms | 61 to 115; 180 to 426 |
| Its arrays, MB | 71 |
| Its file with consecutive ids; with random ones, MB | 4.8; 18 |

`experiments/table_load.py DIR PORT` runs three local nodes with 10,000 joined queries and a joined alert, while two producers send
1,000 records every 30 ms or so. Two runs:

| | First | Second |
|---|---|---|
| `ingest` of the 2M rows | 3.5 s | 3.3 s |
| The alert's delay meanwhile: median, worst | 16, 283 ms | 18, **550 ms** |
| Requests of readings that were not taken meanwhile | 0 | 8 |
| Its delay afterwards: median, worst | 10, 30 ms | 9, 86 ms |
| The growth of a node's live heap | 97 MB | 90 MB |
| Its worst delay while a node is killed and returns with an empty disk, after the table's log has expired | 997 ms | 195 ms |
| Alerts with a wrong or NULL feeder | 0 of 978 | 0 of 1,014 |

Loading millions of rows can take the joined streams past 300 ms, since their records wait for each piece.

### Kinds of time

`TimeBenchmark` runs 10,000 queries of one kind, each an `AVG` over its own feeder, on one thread at 1M records a second of stream time.
Stamps are up to 1.5 s old, and 1% are late. Run it as [the engine's benchmark](../../docs/engine-performance.md) is run, with a kind as its argument.
Each figure is the thread's CPU time in one run, on a shared 32-core AMD EPYC VM with a load average of 50 to 80.

| Kind | Window | ns a record, fold and shards | Reading stamps at the entry |
|---|---|---|---|
| `arrival` | 10 s every 1 s, on `accepted_at` | 24 | 3 |
| `gap` | The same, with every window marked | 27 | 3 |
| `offset` | 10 s every 2 s, offset by 1 s | 22 | 3 |
| `zone` | A day in Paris; none closes in the run | 15 | 3 |
| `clock` | 10 s every 1 s, watermark on the clock | 82 | 4 |
| `data` | The same, watermark on the data | 144 | 14 |
| `clock-zone` | A day in Paris, watermark on the clock; none closes | 38 | 3 |
| `late` | 1 s of the late rows | 17 | 3 |

### 1,000 nodes on one box

**16 nodes work, and the other 984 are [reserves](../reserves.md).** These figures are from release 0.1.0: three storms with 40,000 queries on an otherwise
idle 32-core AMD EPYC VM, which also ran the driver. There are 120 producers, each sending every 100 ms.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Start, s | 52 | 44 | 47 |
| Memory after the storm, MB a node | 54 | 55 | 55 |
| 200,000/s: p99 cold / worst 5 s, ms | 182 / 194 | 188 / 212 | 158 / 176 |
| The leader's rack of ten killed: slowest cold result, ms | 655 | 508 | 636 |
| Ramp to 6.4M/s: the busiest 5 s that held, records/s | 4.8M | 5.2M | 5.2M |

That release also held 267 ms at 10M/s on 289 machines, once warm. `journal/large-clusters.md` has those runs.

### The systemd unit

The unit was tried unchanged under systemd 252, for a cluster of one host. The node loaded its keys, ran as a dynamic user, came back
with its data after SIGKILL, and stopped cleanly. That systemd ran in a container, with empty boot targets, so the order at boot is untried.

### A rolling restart

The waits were tried on three secure nodes on one machine, without `ssh` or systemd.

## Between 0.1.0 and 0.2.0

They were taken before credit, homes and the 5 ms pace.

### Kafka

One broker, three nodes and both connectors shared 4 cores of a 32-core VM. The topics had three partitions, and the rows five columns and no watermark.
The rates are from one run, and include the connector's start.

| | Rows a second | µs of the connector's CPU a row |
|---|---|---|
| In, 10,000,000 messages | 768,000 | 1.0 |
| Out, 5,000,000 rows, as far as one consumer | 850,000 | 2.1 |

One message at a time, from a producer through a query to a consumer of committed messages, took 30 ms at the median and 50 ms at p99.

```sh
mvn test -Dquick -pl cli -am -Dtest='ConnectorBenchmark#kafka*' -Dsurefire.failIfNoSpecifiedTests=false
```

### Line protocol

Rows of five columns went to one of three nodes, without gzip, with 64 requests in flight (8 for the largest bodies). CPU is that of all three nodes.
Each figure is one run of 4 s after a warm-up. The nodes and the sender shared 4 cores of a 32-core VM that other work kept at a load of about 20.

| Points in a body | Rows a second | µs of CPU a row | The same rows as NDJSON |
|---|---|---|---|
| 1 | 3,500 | 233 | 4,400 a second, 206 µs |
| 100 | 331,000 | 3.3 | 331,000, 3.3 µs |
| 5,000 | 2,340,000 | 0.94 | 6,140,000, 0.54 µs |
| 100,000 | 3,800,000 | 0.88 | 6,390,000, 0.47 µs |

Small bodies are bound by the wait for a tick. In large ones, every voter checks every point for a repeat.

```sh
mvn test -Dquick -pl cli -am -Dtest='ConnectorBenchmark#line*' -Dsurefire.failIfNoSpecifiedTests=false
```

### The mixes on a cluster

| Mix | Held, records/s |
|---|---|
| `topics` | none |
| `web` | none |
| `fleet` | none |
| `process` | none |
| `usage` | 670k |
| `latency` | 100k |
| `payments` | none |
| `assets` | 237k |
| `ticks` | 334k |
| `drawn` | none |

The figures are single runs on three cold nodes that share an 8-core VM, with the driver on another:
`--rate 2e6 --ramp 4 --seconds 28 --warmup 6 --seed 1`. That ramp starts at 16k, so "none" means less.

## Aggregates and groups on the engine alone

These are `EngineBenchmark` workloads, before the index got pages.

### Aggregates

Each workload in `AggregateWorkloads` has 10,000 queries, one for each feeder of 200 meters, over a 10 s window that slides by 1 s,
at 1M records a second. So under 1,000 ns a record, one core keeps up. Each figure is the thread's CPU time in one run with `-Dpartials=3
-Dwarmup=14 -Dseconds=6`, on a quiet 4-core VM.

| Workload | Each query gives | ns a record |
|---|---|---|
| `agg-avg` | `AVG(voltage)` | 70 |
| `agg-filter` | The same with `FILTER` | 98 |
| `agg-stddev` | `STDDEV(voltage)` | 80 |
| `agg-first-last` | The first and last voltage | 45 |
| `agg-distinct` | `COUNT(DISTINCT meter_id)` | 280 |
| `agg-median` | `MEDIAN(voltage)`, in tenths of a volt | 349 |
| `agg-median-rounded` | `MEDIAN(ROUND(voltage))` | 164 |
| `agg-by-meter` | Each meter's peak | 328 |
| `agg-top-5` | The five highest of those | 337 |

### Many groups, and many constants

`GroupWorkloads` run at 2M records a second, measured in the same way. The warm-up filled the windows, but for `three-sizes` and `slow-slide`.
The last column is what results wait for at a whole second, in all 8 shards together.

| Workload | What it is | ns a record | State, MB | Merge + close, ms |
|---|---|---|---|---|
| `meters-sum` | One sum for each of 2M meters, over 60 slides | 228 | 1,266 | 133 + 68 |
| `rows-avg` | 4,000 queries of 50 groups, over 30 slides: 200,000 rows a second | 79 | 117 | 27 + 11 |
| `rows-extremes` | The same with `MIN` and `MAX` | 103 | 128 | 24 + 11 |
| `rows-stddev` | With `STDDEV` | 135 | 270 | 37 + 16 |
| `rows-text` | With keys of 35 characters | 404 | 172 | 50 + 15 |
| `slow-slide` | 2M such keys, with a slide of 10 s | 527 | | 183 |
| `three-sizes` | As `rows-avg`, with three sizes of window on each fold | 156 | | 29 + 30 |
| `bands-in-one` | One query with counts above 200 thresholds | 53 | | |
| `bands-across` | 2,000 queries, each with a sum above its own threshold | 35 | | |

### Other things to time

| To time | Run |
|---|---|
| Alarms | `EngineBenchmark sag-10000 load-10000 silence-1 silence-text-1` |
| Joins, and a table alone | `EngineBenchmark joined-10k storm-10k`; `table.TableBenchmark`; on a cluster, `experiments/table_load.py DIR PORT` |
| Each kind of [time](../../docs/time.md) | `TimeBenchmark` |
| Kafka and line protocol, on a cluster | `mvn test -Dquick -pl cli -am -Dtest=ConnectorBenchmark -Dsurefire.failIfNoSpecifiedTests=false` |

## Release 0.2.0

### Layers

This is one run on three nodes of 4 cores (AMD EPYC), at 100,000 readings a second, with every window checked. Delays count from when the watermark could
first close the window.

```sh
java -cp 'cli/target/lib/*' bench/src/test/java/dev/millrace/bench/LayersBenchmark.java URL,URL,URL '.*'
```

| Case | p99, ms |
|---|---|
| One row a second: the first query; four layers above it | 14; 70 |
| 10,000 readers of a query that gives 100,000 rows a second | 145 |
| One reader of such a query with 1,000,000 keys | 249 |
| The same with `LAG`; `SESSION`; `INCREASE`; `TIME_WEIGHTED_AVG` | 151; 219; 312; 439 |
| 2,000 derived streams | 300 |

### Isolation

One run each, at 10M records a second on 24 cloud VMs of four cores. Figures are p99s, and both goals were missed.

| `./millrace bench storm --rate 1e7` with | The other queries: alone, and beside it | The heavy work | Goal |
|---|---|---|---|
| `--scenario cascade --warmup 10 --seconds 70` | 130 and 313 ms | Nothing was refused | 25 ms added |
| `--scenario whale --warmup 60 --seconds 44` | 134 and 250 ms | 829 ms, in 32 slices on all 24 machines | 25 ms added, and 300 ms |

## Release 0.4.0

### Large fleets

Each is one run of the storm on shared cloud VMs, with marks and no wrong result. Delays are p99s, in ms.

| Fleet | Storm | Its median second | Its worst 5 s | The calm's worst 5 s |
|---|---|---|---|---|
| 96 four-core machines | 150M/s | 3,391 | 5,247 | 1,047 |
| 1,008 nodes on 84 four-core machines | 2M/s | 360 | 1,503 | 6,751 |

On 96 machines, windows reached their subscribers within 269 ms of their ends. The rest of the delay was in a few producers' acknowledgements, and the drivers' machines may have caused it.

The 1,008 nodes each had 1,300 MiB of heap, the serial collector, only the quick compiler and no warm-up. `bench/scripts/one-box --nodes N` runs a lighter load on one box.

With `--ramp 10`, 24 and 96 four-core machines both held 300 ms up to 51M/s. Near 120M/s, they had 631 and 839 ms. So the rate that holds does not grow past 24 machines. The 96 went on to 240M/s, at 2.5 s, and refused 3% of the whole ramp.

## The soak, on earlier builds

**Contained is not kept in full.** In 30 minutes of `python3 -m promises soak --seed 4711 --seconds 1800`, with three nodes of 1 GiB on five shared cores of an AMD EPYC, an unrelated stream was
over 1 s late 42 times, and 2.3 s at worst. Its p99 was 871 ms. In the worst spells ten or more threads were waiting for a core. No node stopped, no record was lost and no result was wrong.
With `--seed 60613 --heap 8192`, on seven cores of a machine that had twice as much work as cores, it was late 57 times, and 8.2 s at worst. Two `DROP`s of 100,000 or more queries took 12 s. Nothing stopped, was lost or was wrong there either.
