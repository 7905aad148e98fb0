# E37: on full links, a derived stream's pieces were sent twice

**How it showed.** `HeldUpReadersTest.resultsKeepComingThroughALongFlood` failed after an unrelated change of timing: the first window came 8.5 s into the flood, and must come within 8. Nothing was wrong or lost.

**Cause.** A piece of 700 kB took 1 to 2 s on links of 1 MB/s. It then timed out, or stand-ins stepped in, and the same rows took the links again. When the primary changed, the former one stepped in at once.

**Fix.** After a slow piece, the next is cut to what would take 750 ms, but no less than 384 KiB. A new primary has 1.5 s before a stand-in steps in.

The test's flood was run in the simulator from 60 starting points in the worst part of a window:

| | The latest first window | The longest time with none |
|---|---|---|
| Before | 6.9 s | 6.9 s |
| With pieces of at least 256 KiB | 5.5 s | 5.5 s |
| With 384 KiB | 5.2 s | 5.3 s |

From 132 more starting points, the fix gave 5.2 s and 5.7 s. The 8.5 s was not seen again on either side.

**Ways not taken.** Letting stand-ins wait 4 s gained nothing over 25 starting points, and would slow a real takeover. Pieces of 128 KiB spent too much on round trips.

**Cost.** While pieces take over 100 ms, a burst's first piece may be smaller. If two primaries in a row write nothing, a stand-in begins up to 1.5 s later.
