# Changed tests of 0.6.0: the last fixes

This is an independent reading by a model, which wrote none of these changes and ran no test. It covers every test, check, benchmark and script that changed from 042224fe through e1a07958. No test was deleted.

## Looser

| Check | Change | Verdict | What would be as strict |
|---|---|---|---|
| The outside judge's `of_a_new_reader` (085a1cd3) | It took a new reader's input to be under 5 s behind. If the reader gave an older window, it now begins there | **Looser, as the manual allows.** The 5 s were the judge's own guess. The counts must still be exact, for just one beginning. But that beginning comes from the product's output, so this check also passes a reader that begins far back in a healthy run | Allow the earlier beginning only where a fault can have held the input back since then |
| `RandomisedEngineTest.withLimitsThatStopQueries` | Under the fixed limits it draws `HOP` in place of `CUMULATE` | **Its workload was narrowed after three seeds failed, and rightly.** Those limits hold only before level 2, and `CUMULATE` came with level 2. The seeds, limits and assertions are the same, and the other cases still draw `CUMULATE` | It is as strict for every log that can exist |

## Stricter

| Check | Change |
|---|---|
| The promise checker's own pauses | Only those before a request's writing are taken off its wait |
| `our_delays_mark_every_layer` | A node whose reply was lost serves the stream too. Only a request that is on time elsewhere ends that |
| `Switcher` and `Saved` | A commit's `DATA_LOST` needs a possible loss since its `BEGIN`. `UNKNOWN_STREAM` passes only for a replacement's own requests |
| `Definer` | `SEQUENCE_TOO_OLD` needs 64 higher numbers |
| `Prompt` | A name's next query is excused only where its predecessor's own window would be |
| `Stacked` | A session's stop needs enough rows in the reference to pass the limit. The test of the layer's kind went, which costs nothing while a `SESSION` is always the top layer |
| `SimulationTest` | Seed 2000010 stands in for N10's. N10's check runs last, so its seed meets every other check |
| `ExpiredLivesTest` | Each step must take all that are due, up to 1,000 |
| `NodeMessageFuzzTest` | One record is left out by name, where a rule left out a whole kind |
| The benchmark on measured time | A result is filed under its due time, so a fault's figures include the windows that waited for a watermark. No result leaves the bounded classes, and nothing changes on arrival time |
| `ArchitectureTest`, `CountedOrToldTest`, `ReplacementsUnderAlarmsTest`, `SharedConstantsTest`, `SlowStartTest`, `backfills.test.js` | They gain cases or assertions, and lose none |

## As strict

| Check | Change | Why |
|---|---|---|
| `OutdatedQueriesTest` | The broken alarm comes from a folder of 0.5.0, and not from two requests that cross | That race is closed. The assertions are the same, and a new case covers a new cluster |
| `SinkKeeper` | A sink of many is awaited for a refresh only if it sends alerts | Others never noted a `SHELVE` before, so the demand is the same |
| `SpillRuleTest` | Two cases ask `isWorthAMove` and not `choose` | The inputs are the same, and the router now asks that way for a producer that can move |
| `tokens.test.js` | A reader's order is typed in the editor | Its button must be hidden, and the same refusal is demanded |
| `LargeHistoryTest`, the case with a join | It joins a table that has rows | The trial now reads tables. A join that costs little must also be taken |
| `SinksOfManyTest`, `AlarmSqlTest`, `figures.test.js`, the probes' drill | Helpers moved, a message was reworded, or an argument was added | No assertion is weaker |
| `check`, `pom.xml`, `OwnJvm`, `simulator/run`, `FakeDisk`, the simulator's threads | Tests use the nodes' compiler options, more run at once, and each quick seed runs once | No seed, limit or time-out changed |
| The benchmark's driver, and the demo's report | A collection follows the warm-up, and a demo that passes prints less | The load and the verdict are the same |

## The product's changes

The reading found no loss, wrong answer or break of an upgrade from 0.5.0. The console's own scripts were not read.

- **The named rules.** Each file was compared token by token, with every rule's name turned back into its level. Every site keeps its level. The two tests of level 8 that went only guarded messages that 0.5.0 understands. No other rule is used as a map's key, which was the fault that c18c0147 mended.
- **The followers' index** needs sorted and distinct ids. They are a map's keys, sorted, in 0.5.0 too.
- **Premises and replaced sinks** change the log only from level 9. Before it there is no sink of many, so the catalog's new charge is 0 in a replay.
- **The trial of a large request** contains only a lack of heap. Any other exception in it would stop the entry node, and a retry the next. No such input was found. It also keeps a fifth of the room spare, so it refuses some requests that 0.5.0 just managed. The changelog names the refusal.
- **A new leader's first seconds** (f38fa477) now bound any second whose rows move the data on by 2 s. Live producers that catch up after a slow election may meet that bound too, and get 429. That can cost only time, and this reading did not measure it.

## A hole just after a stall (308470bc)

This too is a model's reading, with no test run.

**The fix in `Wait.landing` only adds marks and closes the case that was found, but not its whole kind.** It takes a late acceptance as proof of a late sending, and a retry breaks that.
Say that requests 10 and 11 are sent in a stall and fail. Request 10 is retried at a healthy node 1 s after the last sign, as the manual allows, which is no new sign. Request 11 never comes, and 12 and later ones come with fresh stamps.
Then 10 satisfies `hasLandedAll` and 12 satisfies `hasCaughtUp`, so the window is unmarked, unless the hole has already become too old to fill. The stall's notice is still given.
The exact rule is that the request with the fresh stamps must itself follow no hole. To demand no hole up to the producer's highest number would do too.

**The new check in `MeasuredAlarmSimulationTest` is of the kind that promise 9 allows, but is looser than the contract and the manual.** The seeds, workload and dice are the same, since `anyHost` is still drawn once for each attempt, in the same order. The demand for the notice is sound. But `Feed` can excuse a mark that is owed, in these ways:

| It is looser because | What would be as strict |
|---|---|
| Only an acknowledgement counts as serving | Also count each refusal, and each request that the node took without a reply |
| Any failure after 0.5 s counts as lying unread, even a refusal by a node that can reach the leader | Excuse only a request that the node had not read, or one at a node that could not reach the leader |
| The request that gets through elsewhere may be late | Demand that it was on time |
| A producer has left after a flat 2 s, though this one takes several nodes in turn | Also demand twice its longest earlier stay away from that node, unless the node has refused connections |
| One such attempt excuses the request, whatever its other attempts met | Demand the mark if any attempt went on time to a serving node and was held up there |

Whether seed 1 passes the stricter check is not known.

**The second fix (8b6f07c8) closes the case of the late retry, by another model's reading with no test run.** A fresh request after the stall has a higher number than any that was sent in it, so the hole is seen, or was noted as it became too old.
A window can still go unmarked in three narrow ways, none of them reproduced. The stall's notice is given in each.

- The producer is not awaited, because the lost request was its first at that node, which served the stream for another. Its hole is never looked at. The manual says as much, but promise 9 does not.
- The producer's clock runs ahead, so a late retry looks fresh, and no higher number has come by the end of the wait.
- `trimTo` drops the producer's entries for want of room, without noting a hole among them. `isUnbroken` is true for no entries, where the old test was false, so here the fix can remove a mark.

**The check now meets four of the five demands above, and part of the first. So it is nearly as strict as the manual, and a little looser than promise 9.** A failure at a node that is cut off by then never counts as use of it.
So the check misses a request that the node took just before the cut. It also excuses a node that refuses while it is cut off, which `docs/time.md` allows, though the contract says that a refusal makes a node serve.
The cut is looked at only when an attempt is sent and when it fails. The seeds, workload and dice are the same, since the new code draws nothing and schedules nothing.
