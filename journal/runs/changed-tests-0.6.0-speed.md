# Changed tests of 0.6.0: the last work on speed

This is an independent reading by a model, which wrote none of these changes and ran no test. It covers fc36d8c2, 91e7dfc5, a05c6e16 and what followed, through 7dd0760b.

## Eased further than their causes need

Each of these has since been [mended](#what-was-mended).

| Check | Change | Verdict | What would be as strict |
|---|---|---|---|
| The promise checker's own pauses | They are taken off a request's wait, in two checks of promise 9 | **Looser, and only partly justified.** A pause before the request is written is not the cluster's delay. But every pause until its acceptance or reply is taken off, so one during a node's stall can make a punctual row count as sent late. The cause was a guess, since that run's history was not kept | Record when the request was written, and time it from then |
| `SimulationTest`, seed 2000009 | It left the quick set, and is a marked test of N10 | **Looser.** It fails promise 6, and the product was not mended. The cause was traced and is a known issue, as the rule for an open bug asks. But the mark lets the seed pass or fail, its run ends at that failure, and no seed took its place | Mend N10, and put another seed in the set until then |
| The simulator's `Switcher`, a commit that gets `DATA_LOST` | It gives the replacement up | **Looser, and its cause was not checked.** The manual allows the refusal after a possible loss. `Saved` fails any other such refusal, and this one now passes in every run, a healthy one too | Demand that the run had a possible loss since the `BEGIN` |
| `Definer` | An answered statement's copy may get `SEQUENCE_TOO_OLD` | **Looser than the contract**, which remembers 64 numbers. It does not count them, so a cluster that forgot a number at once would pass this check | Demand 64 later numbers, as `Switcher` does |
| `Prompt` | A name's next query is timed from when a fork ended the last | **Looser.** The traced run was right: lives come in order, and the fork was replaying after a power cut. But any fork now excuses any wait, and nothing times its `ends_at`. Promise 5 exempts only a query that `status` names | Excuse the wait only where the fork's own windows would be excused |
| `Stacked`, with `LONG_SESSIONS` | On a small heap, a `SESSION` may stop for the size of a window | **Looser.** Promise 8 allows the stop, and the manual was amended with the check. The message alone is enough, so a false stop would pass. About three runs in ten have such a heap | Compare the limit with the reference's rows for those sessions |
| `CountedOrToldTest.whileWindowsAreSplitByKey` | It has five nodes of up to 16 cores, where it had three of one | **Its workload was changed after it failed**, and the commit does not say which change ended its splits. The rule that bounds forks by cores did not change. The seed, the checks and the demand for a slice are the same, so no wrong answer is excused. It no longer covers slices on one-core nodes | Name that change, and say whether it was meant |

## The request that a starting node held

Seed 680203 had rows that waited for 1.46 s at a starting node, and were late with no mark. `our_delays_mark_every_layer` was then changed to ask for a mark only at a serving node. The run's history was read again for this.

**No mark was owed.** The stream had one producer, with an id and no holes in its numbers. After the node was killed, ten of its requests were accepted elsewhere, and the ninth within 100 ms. By promise 9 the node had ceased to serve the stream.
Its 503 made it serve again, but the rows were over 2 s old by then. They are in a `late` notice.

The manual says that a 503 begins a hold, and that a prompt retry lands inside it. This retry was accepted 286 ms after the 503, and the hold began 671 ms after it. The leader had counted the node as down until just after it refused. The manual does not make that exception.

The changed check is **looser**, as the contract allows, and a little stricter in that it judges every attempt and not just the first. It has two small holes. A node that took a request, but whose reply was lost, serves the stream and is not held to that.
And any acceptance elsewhere ends the service of a node that refuses connections. That is the manual's rule, while the contract says "on time". The old history lacks the new fields, so the changed check has not been run on this case.

## The promise checker's other changes

| Check | Change | Verdict |
|---|---|---|
| A timer's mark, or a `FOR` hold's `lost` line, in a backlog | It is accepted after the hold has ended | **Looser**, and justified: [the manual](../../docs/time.md#gaps) marks timers for that stretch. It needs a hold, a wait that a client met and a `delayed` notice, and each has a case that fails without it |
| A backlog's span | It runs from the hold's end, if that comes first | It never ends later than before, which is stricter. It also begins sooner, which is **looser**. That stretch is one that the manual marks |
| A mark before a hold | The 530 ms run from the end of an election | **Looser** by one election, and justified. An election is the cluster's own stall, and a hold and a client's wait are still demanded |
| The drill `postgres_reads` | It interrupts a script of 50 reads, and not one read | As strict. It could fail by chance if the signal fell between two reads |

## The simulator

| Test | Change | Verdict |
|---|---|---|
| `Accounted` | Ingest may pass its share by twice the run's largest request | **Looser**, for a traced cause. The bound is a little wide: it holds all through the run, and on top of a full share. Only the simulator's page says that a request counts twice |
| `Posted` | It splits a sink of many alarms by name, and checks labels | Stricter for single sinks. For a sink of many that posts to Alertmanager, an alarm's alerts stand for the key, so nothing checks that one key has one body, and a repeat of the very same alerts is not seen. The manual allows retries to be grouped otherwise, and was amended with the check |
| `Switcher`, a late copy | It may get `UNKNOWN_STREAM` once it has been answered | As strict for old seeds. It is meant for a replacement that has ended, and also passes for the table itself |
| `SimulationTest`, `Workload` | There are two more ranges of seeds | Stricter. Seeds from 6000000 on take new courses, so 6700007 and 7000024 no longer replay [what was traced](../bugs/untraced-seeds.md) |
| `BulkWorkTest.instalmentsGiveWay...` | It creates 400 costly queries, where it created 8,000 cheap ones | As strict for the new rule, which paces by cost. The wait that it asserts is the same, and a new test bounds cheap queries |
| `CrowdingLoadsTest` | It demands the words of the first refusal, and not of the retry | As strict. The retry's code is still demanded, and [the manual](../../docs/tables.md) says that its number stays refused. What made room was not traced |
| `SilentNodeTest`, `HeldStateTest`, `RulesAsCodeTest` | They lost the marks of W99, H94 and B4 | Stricter. Their bodies are the same. W99's test then failed again, and the product was mended, with a new case that checks both sides |
| `OutdatedQueriesTest` | It sends the alarm and the replacement at once | As strict. One after the other they are now refused. So it rests on a race that B4's fix left, which the manual names |
| `HeldRaisesTest`, `PagingTest`, `RobbedHostsTest` | They were rearranged to serve more cases | As strict. No assertion changed |
| `Noise` | Its freezes now count as stolen time | As strict. The freezes are the same, and the nodes can see them, as on Linux. Here the count is exact, so a gain from it is only a lead |

## Other tests

| Test | Change | Verdict |
|---|---|---|
| `HandCountsTest` | A lane's large shards share 64 hands, and long panes get a pair of reducers | As strict for the new rules, which the manual states. The counts are exact, the 9 and 10 s are the same, and one case is new |
| `SharedCoresTest` | The busy share leaves stolen time out | As strict. The same input has an exact figure by the new rule, and the stolen share is asserted too |
| `RaceBudgetTest` | A new client may send 50 to 100 copies, where it could send none | **Looser**, as the product now is. The tenth is asserted as before. [Routing](../../docs/routing.md#races) names the first 512 KiB, and [the client's page](../../docs/client.md) still says only a tenth |
| `CadenceTest` | One case moved 10 ms off an epoch's end, and another has one more arrival | As strict. The epoch's end has a new rule, and a case with exact times |
| `NodeMessageFuzzTest` | It leaves out records that hold themselves, unless by way of a sealed type | As strict. Those can have no codec, so no message has one. It still demands the three named types |
| `KafkaOutageTest` | One message has a key | As strict. The broker had refused the test's own message, and no assertion changed |
| `SinksOnAClusterTest`, 40,000 alarms | They are created in 20 requests, and not one | It is new, and as strict about sinks. The one request had passed the client's timeout on a busy machine, which nothing now tests |
| `RandomRun` | It restores no checkpoint for a while after an upgrade | As strict. Only new cases upgrade, and old seeds draw the same dice |
| `EngineDrillTest`, `RegexScannerTest`, `SharedConstantsTest`, `SubtotalsTest`, `TextPoolTest`, `FoldTaskTest`, and those that only gained cases | They have more cases | Stricter. The old ones keep their inputs and bounds |
| `SpillRuleTest`, `PracticeTest`, `UnreadRequestsTest`, `VerdictTest`, `TestbedTest`, `IndexRig`, both `FakeNode`s | They follow new signatures | As strict. The client's fake node answers `GET /v1/home` by itself, so a needless one would pass |

## The benchmark

No load, bound or verdict of an existing run changed. `EngineBenchmark` and `AggregateWorkloads` only gained workloads.

`--time measured` is new. It leaves the watermark's 1.4 s out of each delay, as its page says. It fails any late record, and any mark on measured time even with a fault, which is more than the contract asks.

**It files each result under its window's end, 1.4 s before the result is due.** A fault's figures reach back only 300 ms. So the windows that were waiting for their watermark when the fault struck are left out of its worst second and its stall, which can read too low.
They count in `calm_worst_5s`, where the first fault can fail the calm's bound, or towards the fault before. Likewise the calm's last windows close in the storm, and the storm's last after it. The worst seconds in [sick machines](../sick-machines.md#in-the-storm) were taken so.
To file each result under its due time would mend it.

## Changed after this review

A second model, which wrote none of these three, read them.

| Test | Change | Verdict | Now |
|---|---|---|---|
| `ExpiredLivesTest` | The steps of 1,000, 1,000 and 500 may come in any order | **Looser**, for a cause that was guessed. The list is dropped over five ticks, and the log's cut fell after the third, so only 1,500 were due at first. But any short step passed, whatever was due | Each step must take all that are due by the cut, up to 1,000 |
| `RestoredSinksTest` | The list has 40,000 queries and not 10,000, and the standby's longest round must be under 2 s and not 5 | Stricter in both. The case with no sink meets the new bound | Unchanged |
| `NodeMessageFuzzTest` | It leaves out a record that holds itself with no sealed type between | **A little looser.** The rule also left out whatever reaches such a record through one case of a sealed type. That has a codec, since cases are derived at first use, so a real message could have dropped out unseen | The old rule is back, and one record that is never sent is left out by name |

## What was mended

The same second model made these changes.

| Check | Now | How it was tried |
|---|---|---|
| The promise checker's own pauses | Each attempt records when its last piece was written, and only pauses before then are taken off. They count only as far as they exceed the rest of that time, since a stalled node can put the writing off in a TLS handshake | Six forged histories, and a run of three secure nodes |
| `our_delays_mark_every_layer` | A node whose reply was lost serves the stream, if a repeat shows that it took the request. A node that is gone ceases to serve only once a request is on time elsewhere, by the median of its stamps | Forged histories, and the same run. If two nodes had the request, the client cannot tell which took it, and neither is held to it |
| `--time measured` | A result is filed under its due time. It is the storm's if that or its window's end is, and the storm's seconds run on until its last results were due | `DueTimesTest`. The worst seconds that were taken before this may read too low |
| `Switcher` | `Saved` demands that the voters told of a possible loss between the `BEGIN` and the refusal. `UNKNOWN_STREAM` passes only for a replacement's own requests | Seeds from 7000000 on |
| `Definer` | `SEQUENCE_TOO_OLD` passes only after 64 higher numbers of the same producer | Seed 771214 passes with it at a05c6e16, where it had failed |
| `Prompt` | A name's next query waits for the last only if that one's own window of the same end would be excused. So a fork's wait counts in full once the subscribers have caught up | Seed 7000024 passes with it at 6b10d3db |
| `LONG_SESSIONS` | The reference must have sessions that end together after the last line, whose rows pass the limit at 42 bytes each | Seed 6700007 passes with it at d99250be. It has 2,005 such rows, which took 41 bytes each |
| `CountedOrToldTest` | A further test demands slices on twelve nodes of one core | It passed with each of the three seeds that were tried, and keeps the first |
| Seed 2000009 | The check that shows N10 comes after all others, so the marked test holds the seed to the rest. Seed 2000010 stands in for it in the quick set | [N10](../bugs/n10-slow-link-stalls-a-window.md) is still open |

**The change that ended the splits** was 19fa034c, by bisection. It adds a step to requests of statements, and does not touch splitting, so it was not meant, and it only moved the run's course.
Three one-core nodes may have two forks for work, and the test's eight queries want more. So a slice came only if it was asked for before the others had taken those.
Six queries on those three nodes gave no slice either. Twelve nodes leave two forks to spare, whatever the order.
