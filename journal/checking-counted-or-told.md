# Checking that each row counts or is told

## Problem

Every accepted row that a query matches must count in its windows, or that query's subscribers must be told. The simulator checked part of this.
`MeasuredSimulationTest` compared `late` notices with a serial run, but only for `HOP` and one subquery. Alarms' notices were compared only between
nodes. `ToldOfStalls` left out queries over queries, and no seed ran without faults.

## Options

| Option | Verdict |
|---|---|
| Teach the serial run each kind of query's cutoff | Not built. It would repeat the product's idea of which rows are late, and a row that both lost would pass |
| Compare totals: matched = counted + told | Not built. A row counted twice would hide a lost one, and a failure would name no row |
| Number the rows, and have each query give the numbers back | Chosen, as `CountedOrTold`. The rows in no result must be just those in each second's notice |

The new runs are a test of their own, so the existing seeds keep their draws. They have ample memory, since a group for each row would stop queries on the smallest heaps.

Not covered: `INCREASE` and `TIME_WEIGHTED_AVG`, whose results do not name their rows; joins; and cursors that carry a `life`. `LeftOutRowsTest` and `LateNoticesTest` have fixed cases of late rows. `DROP` is left to
`MeasuredSimulationTest`, since a dropped query's open windows are never given.

## Wrong guesses

- Five of the first 18 seeds seemed to lose their last rows. The test had read a hold's end once, and the hold was then lengthened, so those windows were still open.
- Two of 12 healthy runs had `WindowsMarked` in their ticks. Those were on derived streams. In one, `INCREASE` ran over counts that fall. In the other, a `LAG` stepped from a partial window.
  Both marks are documented and are not of the cluster's making, so `QuietWhenHealthy` leaves those two kinds of query to `Stacked`. It also allows the documented mark of a session that may have begun before its query.
- Seed 40010 failed `DoubtsOnlyWithCause` at fc2d964d, but the doubt was right: one of three voters was declared lost. Every running node had just restarted, and
  the simulator counted the voters in their old views. It now remembers the newest view.

## Planted bugs

Each was caught at e964f3d9.

| Patch | Caught by |
|---|---|
| `forget-late-rows`, `swallow-late-row` | `CountedOrTold`: a notice does not match the missing rows |
| `twin-not-saved` | `CountedOrTold`: rows are neither counted nor told |
| `repeat-notice`, `skip-notice` | The subscriber in `CountedOrToldTest`, during the run |
| `untold-stall` | `ToldOfStalls`, at seed 1 |
| `untold-above` | `ToldThroughLayers`, at seed 1 |
| `leak-merged-partial`, refreshed | `Converges`, at seed 1 |
| `abandon-dropped`, refreshed | `Final`, at seed 2 |
| `accept-overlap`, refreshed | `Stacked`, at seed 2 |

`jump-without-results` was refreshed too. It and the other 17 older patches apply, but were not run again.

## Not mended

At fc2d964d, `simulator/run 20 --healthy` fails. In a cluster of 40 nodes with no fault, about 2 s after it was ready, the leader had no report from two members for 486 ms. `SilenceWatch.hasStalled` took that
for a stall, and windows were marked for 3.3 s. No result was wrong. Why the reports were missing was not traced.
