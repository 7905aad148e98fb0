# K60: a lone crash delays a window by over a second on a tiny heap (open)

**Found by** the simulator's seed 1700004, at fc9bb36c.

**How it showed.** Three nodes planned on 633 kB each. One was killed for half a second, and a subscriber on another got a window 1,351 ms after its end, which fails `BarelyFlinches`.

**Cause.** It is traced only in part. The node that was killed was the leader, and the query was in five slices. Three of them closed the window within 2 ms on both remaining nodes.
`long_panes-10` closed it there only after 1,559 ms, and `long_panes-12` had not by 1,600 ms. The restarted node closed those two first, after 527 and 1,327 ms, and the subscriber had the window 24 ms later.
So the delay is in two slices' replicas, and not in delivery. What they waited for was not found, and no fix was tried.

**Test.** `SimulationTest.aLoneCrashHoldsNoWindowForASecondOnATinyHeap`, which is marked.
