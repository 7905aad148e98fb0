# A quick restart hides a lost request

**Found by** `ReducersTest.aFaultAtAnyStepChangesNoCount`, which kills a folder at each step of a second's end. After 6 frames a window came 655 ms late, and the limit is 400.

**The wrong guess.** It began to fail soon after [the redesign for sick machines](../sick-machines.md), so that was thought to keep windows open for longer. A trace of every message showed that the leader's doubts had no part in it.
The code at fault is as it was in 0.5.0. The test's course had shifted, so that the kill met the simulator's next restart at a new distance.

**Cause.** Times are from the second's end.

| ms | What happens |
|---|---|
| 0 | The folder is killed before it deals its hands |
| 151 | The replicas ask it for a rerun, and begin the roll call |
| 200 | It starts again, and answers the roll call, a tick before it would have been found silent |
| 650 | The request has had its 500 ms. The next holder is asked, and delivers in 5 ms |

A node that answers the roll call is taken to be busy, with its reply queued behind partials. But the request had gone with the old process. So a node that came back at once cost more than one that stayed dead.
The question to a reducer about its hand (`Inquiry`) had the same fault, which showed when both reducers of a hand came back at once.

**Fix.** A request belongs to the incarnation that was asked. Once the view has a newer one, a holder is passed over as a silent one is, and a reducer is asked afresh. Nothing new is sent or stored.

| Delay in ms | Before | After |
|---|---|---|
| The failing case, worst of all steps | 655, where it stopped | 255 |
| Both reducers killed, worst of all steps | 602 | 481 |
| A folder is back 125 ms after the end | 601 | 151 |
| Both reducers are back 100 ms after the end | 601 | 176 |

**Other options**, neither of which was built.

- Repeat a request that has had no reply for one patience. That would also cover a request that a broken connection loses, which still costs 500 ms. But replies are slowest when links are full, and repeats would add to that.
- Have `Messenger` end every open call to a node that has restarted. It knows nothing of incarnations, and each of its callers would meet early timeouts.

**Tests.** `RerunsTest.aFolderThatIsBackAtOnceIsNotWaitedFor` and `ReducersTest.reducersThatAreBackAtOnceAreAskedAgain`. They set the time of the restart themselves.
