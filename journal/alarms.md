# Alarms

## The problem

None of the eight engines that we compared has hysteresis, and their users report alerts that flap and dead sensors that no window
shows. On the UCI household voltages, "above 245 V" raises 357 times, or 104 when it clears below 243 V.

An alarm depends on the order of a key's records, which the fold step is built not to need.

## A rule over an ordinary query

An alarm is planned as a query, its source, and a rule that the shard runs over the source's rows. The source selects only the keys and
the bare columns that the rule reads. An alert's rows already reach the shard with their offsets, so the fold step did not change, and
joins and measured windows, which were written at the same time, needed only planning.

The other design was to evaluate the conditions in the fold and send two bits for each record. It was not built. Each threshold would have
been a template of its own, and a hold that ends by its timer still needs the reported values. The price of the chosen one is that every
matching record travels: 37 MB/s at 2M records/s with a `DOUBLE`, and 19 MB/s for silence.

`CREATE ALARM ... RAISE WHEN ... FOR ... CLEAR WHEN` was chosen over clauses on a `SELECT`, because it reads in the order in which an
engineer says the rule.

## What it cost, step by step

`EngineBenchmark`, ns a record. The box had a load average of 25 to 100, and the first two columns are the best second's wall time, so only
large differences mean anything. The last is CPU time.

| Workload | First version | With a sieve, and rows sorted as longs | Now |
|---|---|---|---|
| `sag-1` | 105 | 81 | 93 |
| `sag-10000` | 494 | 242 | 388 |
| `sag-100-shared` | not done in 250 s | not done in 45 s | 2,867 |
| `silence-1` | 413 | 315 | 126 |
| `silence-10000` | 619 | 429 | 588 |

- The first version made a key object and looked it up for every record, as soon as one key was raised. Now a bit set passes over the others.
- With the sieve, stack samples showed `HashMap` in its tree bins. The key's hash was fastutil's `mix`, and is now MurmurHash3's finisher.
- For silence we guessed that looking the keys up in a loop of their own would overlap the cache misses. It hardly did: fastutil's `get`
  branches on what it loads, and keeps keys and values in two arrays. That version took 477 ns of CPU, a whole core at 2M records/s. A table of
  interleaved pairs, fetched with no branch, takes 126. It did nothing for 10,000 small alarms (599 and 588), which get four rows a tick each.
- A record never moves a timer. A timer that runs out looks at when its key was heard, and is set again.

The storm (`storm-2M`, CPU ns a record, five pairs run side by side) took 105, 125, 148, 120 and 159 before alarms, and 141, 129, 135, 113 and 150
with them and the features that landed in between. The medians are 125 and 135, and the median of the pairs' ratios is 0.95. That shows no
slowing, but the noise is far above 5%.

## Meanings that could have gone the other way

- **A record at the instant that a hold ends counts first.** Otherwise a meter that reports each minute would be "silent for 1 minute" every time.
- **Measured holds do not wait for the watermark to sort records.** That would add its delay to every alarm. They run in offset order, and end at
  the key's next record or at the watermark. A test shows that live and replayed records give the same changes. Records of one key that come
  out of order counted as they came, which was wrong: see `alarm-edges.md`.
- **Silence follows arrival by default,** even with a watermark. One that follows the data stops with the data.
- **A missing window breaks a hold,** though a record stands until the next. One high window and then a dead feeder is not an overload.
- **What is raised comes from a replica's state.** Replaying stored changes would miss a raise that is older than their retention.

## What went wrong

An understudy cannot rebuild an alarm's keys, so alarms were left out of the counting that moves queries to a heavy lane. That missed the other
way in: a window alarm that was grouped like a heavy query was created there, moved back after its probation, and raised its keys again. The
simulator found it in seed 33, after 150 seeds of an earlier workload had passed.

## Not done

- One alarm runs on one core. With 2M text keys that is 631 ns a record, which misses 2M records/s.
- A costly alarm delays the alerts of its shard.
- Each alarm with `EXPECTING` tests every row of its table at its start. That has not been timed.
- The simulator has no alarm on measured time. Only `MeasuredAlarmTest` covers those.

## Replacing an alarm

A query is replaced by an understudy that gathers a whole window. No understudy can learn what an alarm raised last week.

| Option | Verdict |
|---|---|
| A new registration that copies the keys from the old one | They must be in one shard at that instant. Either may have been split off, and a split can be dated in the past |
| Read what is raised, and put it in the log | Keys change between the reading and the tick, and there can be millions |
| **Keep the registration, and let a tick change its rule** | Built. It covers new thresholds and holds, and refuses anything that reads or gives other columns |

The keys pass to the new rule through the checkpoint's own encoding. Holds are broken, since a timer that the old condition began would raise a key that the new one does not.
The first form took effect at the end of the epoch, and so judged a reading that was sent after the acknowledgment by the old rule.

## On real recordings

`SampleAlarmsTest` runs these when `MILLRACE_SAMPLES` names a folder with the two files.

| Recording | Rule | Gives |
|---|---|---|
| `lbnl-pmu-b90-sag.csv`: Open PMU Event Dataset, Lawrence Berkeley National Laboratory (Swenson, Vrettos, Mueller and Gehbauer) | Phase 3 `< 0.9 * 277 FOR 50 MILLISECONDS` | One raise, since the first flagged row, and a clear at the row after the last |
| `uci-household-power.txt`: the first 15,922 rows of Individual Household Electric Power Consumption, UCI (Hebrail and Berard) | `RAISE WHEN v > 245` | 357 raises, and 104 with `CLEAR WHEN v < 243` |

## Acknowledging, shelving and clearing

| Where to keep it | Verdict |
|---|---|
| As rows of the alarm's results | One ordered history for free. But controllers were promised only `raised` and `cleared`, and would take any other word for a clear |
| As conditions in the view, tested on each reading of what is raised | Nobody there knows when a key has cleared, so they pile up, and each costs a pass over every key |
| **Beside the keys, in the shard's state** | Built. A tick carries the condition, and the shard tests it once |

Shelving hides nothing from subscribers, since a controller must not go blind because a person found a key noisy.

At first only staged tests covered these statements. Once the random simulator drew them, and replaced rules too, 9 of the first 120 seeds failed alike: "no such alarm" for one
that existed. A node that had yet to hear of it, and could not reach the leader, took its own view for the truth. It knew to doubt a missing stream, and not a missing query.
For the same reason, a numbered repeat was refused after the alarm's DROP, though it had been applied. The keys, times and marks matched the reference from the start.
