# The promise run with TLS had marks with no cause, and requests with no mark

`python3 -m promises local --secure --seed 670110` [failed in both directions](../runs/promise-check-0.6.0-routing.md). A seed fixes only the faults, and five more runs of it passed: in four the cores were so crowded that every window was rightly marked.
So each symptom was sought by itself. These are the causes.

## Missing marks: the product

A request that lies in a socket is watched through a stand-in, which takes as many turns of each connection thread as a new client's request does. That was three, with or without TLS. A handshake adds two.

In a patched build, each turn of those threads was made to last a set time for 4 s. Six clients sent to three nodes, with a new connection for each request.

| A turn | Slowest request | Marked windows, with three turns | With five |
|---|---|---|---|
| 70 ms | 500 ms | 0 | 0 |
| 90 ms | 650 ms | 0 | 13 |
| 110 ms | 780 ms | 0 | 31 |
| 150 ms | 1,030 ms | **0** | 37 |

With three turns, five requests of just over 1 s had unmarked windows, as in the run at ce1e44bf. With five, none did. The stand-in now takes five on a node with TLS.
A request took about seven, counting the rest of the turn that it arrives in. To match that would mark more windows on busy nodes whose clients keep their connections, and the promise is for 1 s.

The first guess was that 0.6.0 owes no mark at a node that serves nobody. But the checker sends to every node with no id, so each serves the stream, and that check is unchanged.

## Missing marks: the checker's own pauses

It timed a request from before it connected, even if it then stood still itself, as it had in the run with waits of up to 3.4 s. It now records its own pauses of 100 ms or more, and takes them off such a wait.
That run's history was not kept, so this is only its likely cause.

## Missing marks: a node that did not serve

Seed 680203 later failed `our_delays_mark_every_layer`. A request waited for 1.46 s at a node that was starting, and its rows were late with a notice and no mark. That node had refused connections for 10 s,
in which the producer had got through elsewhere ten times. So it no longer served the stream, and from level 9 only the notice is owed. That check had kept the old rule. It now asks for a mark only where the node had answered the producer, and had not since been gone while the producer got through.

## Needless marks: the checker

A stall marks timers for as long again as it lasted, which can outlast its hold. The checker knew that for windows and not for timers. It also began a backlog only once clients had seen no hiccup for 3.5 s, so on a busy machine
it had no cause for the stretch between. Both were hidden whenever any earlier hold had passed its bound, which excuses nearly everything.

In a run with two cut-offs, marks went on for 3 s after a hold. With that one excuse withheld there, the old checker refused the marks, 7 `lost` lines of `_held` and 20 notices, as in the failures. The new one accepts them.
A timer's mark needs a hold, a wait that a client met, and a `delayed` notice over it. A backlog is now measured from its hold's end where that comes first, which is stricter than before.

**Tests.** `UnreadRequestsTest.itTakesTheTurnsOfAHandshakeToo`, and in `test_checks.py` those on a backlog, the checker's own pause and a node that serves.
