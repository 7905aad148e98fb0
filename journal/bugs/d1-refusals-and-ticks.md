# D1: refusals crowded out ticks

It was on the first list of known bugs.

## How it showed

With 7,000 connections to each of three one-core nodes, accepted requests had a p99 of 1.4 to 1.9 s, and there were 5 to 7 elections in 25 s with no fault. The Java client retried
429s for 48 s with retries off. The benchmark's `driver lag` left out its own queue, which was nearly all of the delay that it reported.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| On one core, clients' sockets shared the node's loop. Each pass served every ready socket, and then gave ticks and votes 1 ms | They have their own thread there too | None: it shows only in real time |
| Credit took a request's cost to be that of its rows. So it did not hold a wait of 300 ms for the parser against small ones | 35 µs a request is added | `CrowdTest`, which still fails |
| The client took every 503 for a doubt, and so could not pass a 429 on | Not one that says that nothing was applied | `DoubtTest` |
| By reading: a retry's final refusal hid that an earlier attempt may have been applied | It is `OUTCOME_UNKNOWN`, and waits for attempts that are still out | `DoubtTest` |
| The driver timed its lag from when a request left its queue | From when it was due | None |

## What is left

**The p99 is still over 300 ms.** The load came from one core, where the first runs had two, on a busy machine. So 0.2.0 did better than above, and the figures are rough. Each is one run of 25 s.

| Load | Build | Median, ms | p99, ms | Elections |
|---|---|---|---|---|
| 7,000 connections to each node | 0.2.0 | 95, 100 | 574, 476 | 1, 0 |
| | The thread alone | 279 | 942 | 0 |
| | **The thread and the request's cost** | 119 | 780 | 0 |
| 21,000 to the leader | 0.2.0 | 263 | 663 | 1 |
| | **The thread and the request's cost** | 274 | 852 | 0 |

So elections were rarer, but the p99 was some 200 to 300 ms higher than 0.2.0's under this load. The parser's threads have a low priority, and now yield to two threads in place of one.

**Spreading the retries.** Every refused producer was told to come back after the same 120 ms, so half of all requests were refusals, and those that got in had waited behind them in the sockets.
`RetryTimes` now gives each a later time than the last, by 0.4 ms divided by the cores, up to 2 s. `RetryTimesTest` shows the spread. On a quiet machine, with 7,000 connections to each node, three runs each in turn:

| Build | Refused, thousands | Accepted, thousands | Median, ms | p99, ms | Elections |
|---|---|---|---|---|---|
| Before | 586, 585, 641 | 538, 537, 604 | 366, 354, 329 | 896, 1,062, 830 | 0, 0, 0 |
| **Spread** | 196, 199, 193 | 711, 766, 791 | 180, 175, 177 | 695, 496, 480 | 0, 2, 0 |

The cost is that a refused producer in a crowd waits up to 2 s. The cause of the two elections is not known. `CrowdTest`'s producers ignore `retry_after_ms`, so it still fails.

**Tried, and left out.** Refusing for a second whenever a stand-in had waited 200 ms among the sockets. Without the request's cost it hardly ever fired, as the wait was for the parser. With it,
one run gave a p99 of 666 ms, and another 819 ms and an election.
