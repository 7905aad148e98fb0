# K60: a lone crash delays a window by over a second on a tiny heap (open)

**Found by** the simulator's seed 1700004, at fc9bb36c.

**How it showed.** Three nodes planned on 633 kB each. One was killed for half a second, and a subscriber on another got a window 1,351 ms after its end, which fails `BarelyFlinches`.

**Cause.** It is not known. The query's founding shard closed that window on time on both remaining nodes. A query had been split off that shard in five slices, so the delay is probably in one of those, or in delivery. Neither was traced.

**Test.** `SimulationTest.aLoneCrashHoldsNoWindowForASecondOnATinyHeap`, which is marked.
