# C5: a query that could finish was stopped for the size of one step

## How it showed

- A fork that was a second behind closed 100 windows of 3 MB in one step, and was stopped for their sum.
- A window of 1,000,000 rows stopped its query on a heap of 2 GiB. Release 0.1.0 gave it.
- A year of readings in one request of 1.5 MB stopped a `HOP` on 1 GiB.

## The cause

The limit on a piece that cannot be split had been halved, to a fortieth of the heap, because several such pieces at once had run nodes out of memory. The first step to
pass it stopped its query, whether or not a shorter one would have fitted.

## The fix

The fork starts again from its checkpoint, with steps of one window. If such a step is still too large, it starts again once more, and each step then waits until
no other oversized one is under way on the node. That one may take 8% of the heap, out of what state has left free. A batch's fold gets the same second try. A fork's state
may again be a tenth of the heap, and `alarmsThatFillTheRoomStopNoSmallQuery` has its first load again.

A replay of epochs that another replica has closed had no limit at all. It now has the first one, so that it too finds out that it needs short steps.

## Wrong guesses

- That a fold with key bounds can be sliced. One with `ORDER BY` has them too, so it was stopped without its second try.
- That an alarm could always keep its state and twice its output. With the larger limits, one more doubling of its changes ran a node of 1 GiB out of memory.
  Now it has the second part only while it gives them.

## One move of a watermark

That left a request whose windows took over 8% of the heap. They all have the same place, and results are stored and sent by place, so shorter steps could not help. A year of hourly readings
from 20 meters, in a `HOP` by the minute, stopped its query on 1 GiB. The first list of known bugs had it.

| Option | Why not, or why |
|---|---|
| Move the watermark in stages | The sequencer cannot know how many groups there are. It would delay every query of the stream, and lose windows of one that is dropped meanwhile |
| Give the one query later places | Progress, cursors and queries above it all take a window's place from the stream's watermark |
| **Write the windows to disk inside the step, and let a page end inside a place** | Chosen. No place changes, so it needs no new rule, and a replica that spills agrees with one that does not |

The engine offers what waits to a `Spill` before each further end. The store takes the whole file as one segment when the step is over, so a crash leaves nothing half given. Its chunk
is in parts of 1 MiB at most. A reader names the last end that it has, slices are joined by that, and a replica that copies parts spills them too.

Parts in several segments would have been wrong: after damage to one, a reader would have passed from the first to the third. A step that spilled and then shed a query is run again without it.

An independent tester found that one replica which was short of disk stopped the query while two others were spilling it: a refused spill counted as the query's own limit.
It now only rests and tries again, for 10 minutes in which no replica gets further. Asking for the word of two replicas would be exact, but needs new state in the log.
Its message spoke of memory, until the request came to say what is short (`Submission.OutOfDisk`, `SpilledResultsTest.oneThatNoDisk...`). The same tester saw such a replica copy some parts, delete them and begin again every 0.7 s. It now rests for 30 s.

## The tests

`BoundedStepsTest` and `SpilledResultsTest`. That year now gives all its 525,600 windows, 107 MB, on three nodes of 1 GiB. With every fork made to spill
before each end on measured time, 60 seeds of the simulator passed, with 3,841 spills.

## The cost

Each retry works up to 10 s of the log again. Oversized steps wait for each other. Spilled windows reach subscribers from the disk, after the last has closed, and are left out of the overview's rates.
The results' manifest has format 4, and two messages have another field.
