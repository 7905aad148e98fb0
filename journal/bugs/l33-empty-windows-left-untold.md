# L33: empty windows of a lost stretch had no `lost` line

**Found by** the independent promise check on five nodes (seed 8842206). After all nodes were killed and one disk emptied, subscribers of nine queries got two marked windows, and no line for the empty one between them.
A later reading had that line. No row or value differed.

## Two causes

The empty windows of a lost stretch are told together when its last window ends, unless [a result parts them](l32-lost-line-covers-a-result.md).

| Cause | Fix |
|---|---|
| If the last window had a result, the notice was taken as given, and those before it were forgotten | The last window parts the line too, from the fifth edition. The same seed then missed one line, where it had missed nine |
| A parted line is made when the result closes, but was listed under its own, earlier end. If a step had ended between the two, the line lay before the span that brought it. Live subscribers dropped it, and so could the store | From the sixth edition it has the result's place. Progress stands at the start of a lost end until all of it has been sent, so no cursor passes a line that is still to come |

Telling the line in the step that closes its last window would need to know whether the next has a result. That depends on `HAVING`, on an alarm's timers and on other slices.

## Tests

`JoinedLossesTest` has the first cause, and `SameLostLinesTest.aLiveSubscriber...` the second. Earlier tries to stage it lacked three things:

- A stall past the bound just before the loss. Otherwise a hold covers the outage, and all its windows share a place.
- A reason for a step to end at an empty window. In the check it was another query of the shard. In the test it is rows that `HAVING` drops.
- Tasks of 1 ms. With none the stretch is computed before anyone subscribes, and with 20 ms not at all.

## Cost

While a lost end is computed, `progress` repeats its start. A line that was dropped under the fifth edition is not made again.
