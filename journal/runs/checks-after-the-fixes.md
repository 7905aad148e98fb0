# A review of the checks after the fixes

A model that had written none of the code or tests compared the tests of c11ce926 and b0c2a939, undid fixes to see their tests fail, and ran the older scripts.

## Marks before a hold

`only_gaps_mark_windows` failed on windows that ended just before a listed hold. **The check was wrong.** P23 wants a stall marked from its start, and a hold is
listed only once the stall is known, up to 0.53 s later.

Such a mark is now accepted only if the hold begins within those 0.53 s, and a client met the stall: a call that waited over 0.2 s or got no answer, and that was under way at the
window's end or sent within one pulse of it. `test_checks.py` shows that a mark is still caught after prompt calls, a hiccup, a prompt refusal, a wait that ended earlier or began later,
or with no hold in time. Moving every hold's start back would have passed all but the last, given any delay in the 8.5 s before.

The history that had failed then passed, and so did two new runs. One had no faults, but its four cores were overloaded, and its marks came with refusals and waits. So no run showed a healthy cluster.

## Changed tests

| Change | Verdict | Why |
|---|---|---|
| `HousekeepingTest.itDoesNotWaitForOneThatIsDown` | **Was looser** | Only its name changed, but the new wait comes before the function that it tests. With no bound on that wait, `NamedLossTest`'s tests of the cut and `FullDiskTest` passed. `CutPatienceTest` now fails then |
| `RestoredForksTest` | Stricter | The same load and assertions, and more of both |
| `HeldUpRowsTest` | Stricter | The old case is the first of three, and also allows no late row |
| `ResumingTest` | As strict | Set-up moved into a method |
| `FreePorts` | As strict | No assertion changed |
| `FullDiskTest`, `DiskRoomTest` | As strict | The first is again identical to c11ce926's, and the second is new |
| `SimulationTest` | **Was looser** | Twelve seeds of D3 and K29 left with their marks, and are back. Seven pass. The other five are marked, since without `UNCOUNTED_STEPS` folds passed their share in 482 and 1022, the second on a heap of 2.4 MB |
| `HeldUpReadersTest`, `BoundedStepsTest` | As strict | Each was loosened, and restored within these commits |
| `ForkTest`'s waits, `starveForks` | As strict, by reading | Three times as long, where a job pays a third as many |
| `SameOnReplicas` ends at a stop | Narrower, and sound | `Final` fails if anybody is given a later window |
| `every_gap_marks_its_windows` | Narrower, and sound | It dropped a false inference, and `marks_reach_enclosing_windows` was added |
| The serial counters and alarms | Exact as before | They follow the changed rules, so they cannot show that a rule is wrong |
| `SecondFoundingTest`, `SubscriptionTest`, `KafkaTest`, `RandomRows` | As strict | They follow fixes, with exact expectations |
| `SmallWrongValuesTest`, the console's tests of names | As strict | Each test moved, or has a wider one |
| Kept folders | As strict | Those of format 3 moved unchanged |
| `Stacked` (4b1c3987), by reading | **Looser** about needless marks | It allows the [documented](../../docs/aggregates.md) marks of a long step and a small first step, and does not demand them. It wants every mark that it did |
| `FullHeapTest`'s C16 (6d7a38ae), by reading | **A weaker claim** | The fork had to end by itself, and now ends on `accept-loss`. Until then it holds the log. What subscribers get is checked, which is new |
| `AbsentNodesTest` (e0861d42), by reading | As strict | A stop is now an orderly one. A bare kill must mark, which errs on the safe side |

## Older loosenings

| Check | Now |
|---|---|
| `Prompt`, the calm, the least heap, silence in a window, late forks on small memories | [Restored](../restored-simulator-checks.md) |
| A slow `DROP`, `PURGE`'s 30 s, the load of `alarmsThatFillTheRoom...`, an outage's last 0.5 s | Restored. An outage's first 160 ms are not judged |
| `CreditTest`'s bounds followed the product's constant | A number again, 115 ms |
| The planted bugs `cut-log-early` and `forget-producers` | They no longer applied. Both do again, and seed 1 catches each |
| `GivenUp` lets a dropped fork give up its windows under 16 MB | **Still loose.** Without that, 1 of 16 seeds fails, on the documented stop |
| `UNCOUNTED_STEPS`, `NO_KEPT_VALUES` | **Still loose.** They are the known issue K29 |
| `Accounted` skips `log_reads` | **Still loose.** One page is larger than the simulated heaps |
| `take-early-partial`, `BudgetTest`'s lifted limits | Unchanged. Only `InboxTest` holds the first |

## Fixes undone

Parts of the fixes for W2, W13, W14, W15, E6, K26 and P63 were undone or overdone in 43 runs. Their tests failed in 40. For the rest:

| Undone | The test that now fails |
|---|---|
| W2: a shard's lag leaves out the wait for a sealed time | `StallOnsetTest.windowsThatWaitForSlowRequestsAreNotTheShardsLag` |
| W13: a lasting step of up to 300 ms is slewed | `SteadiedClockTest` |
| W13: the last 100 ms at half speed are marked | `TimekeeperTest` |

## Runs on b0c2a939

Each had four cores of a machine whose load was 30 to 80, and at first shared them. The scripts are those of the first list of known bugs, and are not in this repository.
Those of three nodes that name no heap had 4 GiB. **No record was lost or doubled, and no result was wrong.**

| Run | Outcome |
|---|---|
| 28 scripts of crashes and hangs | 26 passed. `drop-streams-freezes-cluster` was 4 s late on shared cores, and 0.5 s alone. `drop-queries-freezes-cluster` was refused its set-up, and passed on 5 GiB |
| Four scripts of partitions | Passed |
| `partitions.py`, 31 faults on 3 nodes | It takes any `lost` line for a fault. There was one, in an outage of over 20 s with no majority, and no late row |
| `forks-starve-beside-idle-cores` | **Failed twice**, on four cores where it asks for eight. Alone, forks were level after 47 s where 40 are allowed, and one stood still for 14 s, with 3.4 cores in use |
| `refusals-crowd-out-the-leader` | Not run: it needs five cores |
| Seeds 930001 to 930400 | 398 passed. In 930373, `progress` was 1 ms ahead of the clock. In 930306 a subscription stood inside a window for 500 ms |

Seed 930306 passes alone, because a run depends on the garbage collector. Young generations of 3 MB and 2 GB gave different traces, and the same one once `Interner` kept its values.

## Tests that changed with the last fixes of 0.5.0

Models that did not write the changes read them, and did not run them.

| Test | Verdict |
|---|---|
| `ResumingTest`, `CrowdTest`, `HttpReceiversTest`, `KafkaChangedTopicsTest` | As strict |
| `MovedKeysTest` | Stricter than its loosened form. Every case checks the memory bound again |
| `QueryLivesTest`, on an expired life between two kept ones | It had asserted A43's bug. It is now stricter about order and progress, but does not count the kept windows |
| The console's look back | **Slightly looser.** Any hold of the stream excuses the one notice, even a hold that missed the `DROP` |
| `KafkaInTest`, on a connector's restart | **Slightly looser.** It passes a connector that always needs over 20 s |
| `BoundedStepsTest` and `LeaseTest`, on a crash loop | **Looser.** They take five crashes where they took three, which is the cost of H54's fix |
| `PlacementControllerTest.untilAnOperatorAcceptsThat` | **Slightly looser.** It has 62 reviews first, where it had one |
