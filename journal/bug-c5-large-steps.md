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

## Not done

All the windows that one move of a watermark closes have the same place, and results are stored and sent by place. So they cannot be given in several steps. Moving the
watermark in stages would delay every query of the stream, and lose windows of one that is dropped meanwhile.

## The tests

`BoundedStepsTest`.

## The cost

Each retry works up to 10 s of the log again. Oversized steps wait for each other.
