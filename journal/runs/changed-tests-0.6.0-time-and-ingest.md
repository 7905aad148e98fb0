# Changed tests of 0.6.0: time and ingest

This is an independent reading by a model, which wrote none of these changes.

| Test | Change | Verdict |
|---|---|---|
| The promise checker's bad points | They name a stream with no queries | Looser. No body now has good and bad points for one stream, and nothing there checks the mark or the notice of a rejected row. The checks of marks' causes are as strict. `InfluxClientTest` and `RejectedRowsToldTest` have both cases, but with no faults |
| `NotOurDelay`, for serving nodes | It demands a mark only if the node served the stream, and otherwise a notice | Looser than promise 9. A producer counts as gone once it has tried another node, though the promise says heard there, on time. A node that only refused a request never counts as serving. Both then need the notice, so nothing silent passes |
| `NotOurDelay` and `Marked`, for landings | A window that holds a request's whole wait needs no mark | Looser, as designed. It sees only requests that were sent, so it could not see [W98](../bugs/w98-short-window-holds-the-stall.md) |
| The outside checker's P22 and P23 | A late row needs a mark only at a serving node | Looser than promise 9, since it goes only by each producer's last request and leaves out hedging ones. The notice is demanded either way |
| `HoldLog` | The bound applies to what is owed, and a hold that has not begun counts from its own tick | As strict on holds in force, and stricter on `HoldOwed`, which was unchecked |
| `SilentNodeTest`, an idle node's hiccup, and `AbsentNodesTest` | No wait, and no mark | Stricter |
| `SilentNodeTest`, first requests, and `StallOnsetTest` | A notice in place of a mark | The narrowing that promise 9 states. The notice must cover the whole wait, less 80 ms at a leader. None has an earlier stall just before, which is when real nodes [gave no notice](promise-check-0.6.0.md) |
| `HeldUpRowsTest.aNodeThatIsSlowToStartAgain...` | It is divided by whether the node serves, and a serving node is down for 8 s and not 35 | It was looser, since no serving node was away past the hold's bound. That case is back as a test of its own, and passes |
| `HeldUpRowsTest.aKilledNodeWhoseProducersKnowAnother...` | It lost its lower bound on the hold | As strict on rows. The bound asserted the wait that B10 removed |
| `HeldStateTest`, `BacklogsTest.aHoldDoesNotPileUp...`, `AccessTest`, `LostEndTest` | They send one row or create one query first | As strict. Without that they would cause no hold |
| `SeriesRuleTest`, `InfluxClientTest`, `PointFingerprintsTest`, `ExtremeRequestsTest` (B2) | A repeated line with no stamp counts | As strict for the new rule. The limit of 250,000 lines is still replayed from old logs, and has lost its test |
| `ProducerTableTest` (B14) | Five tests were added | Stricter |
| `FileDiskTest` (G12) | The marked test went | Looser, as a stated limit. The proof holds, and two tests have the witnesses |
| `BacklogsTest` (W21) | The marked test's gateway tells its age | Looser, as a stated limit. The proof holds for the windows in which a late backlog lands |
| `SeriesRuleTest` (E8) | The marked test uses a stream from before the upgrade | As strict for history, and looser for forecasts |
| `KafkaOutLossTest` | It expects the witness in a stored cursor | Stricter |

## Two judgments

- **A failed `CAST` that only counts in `status`** is within the contract's promises. The row is in the log, and the result is the serial run's. The contract names only division by zero, overflow and non-finite results as giving NULL, so this is by likeness and not by its words.
- **The rest of E8** cannot be told from the voters' state, as its proof says. The proof leaves out the log, whose rows could bound the old stamps while they are kept. That would narrow the case and not close it.
  The fix also rejects new history in such a stream, which 0.5.0 took rightly. The changelog says so.

## What was tried

| On a real node | Result |
|---|---|
| A backfilled query and alarm over a rejected row | They had the same mark and notice as the live ones |
| A rejected row every 2 s, under a subscription of 5,000 names | One notice each, and no more CPU than with none |
| Raised keys after one rejected row | The mark stayed for good. [It now lapses](../bugs/b3-rejected-rows-untold.md) |
| A writer that is always 5 s behind, and a pause of 1 s | Every later window was marked. That now ends after 10 minutes |
| Witnesses of a writer, an empty request and a subscriber after a clean restart, and witnesses of 0 and far ahead | No loss was told. After a kill, the subscriber's told none, and the writers' requests got 429 and were not sent again |
| A witness from elsewhere that falls where this cluster was down | A loss is told to all, and raised keys are marked for good. A witness names no cluster, so a writer that moves between clusters can cause that |
| The same unstamped line three times | It counted three times |

Witnesses across clock steps and at a lagging node were only read, not run. C52 and TOA5 were not tried.
