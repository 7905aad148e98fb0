# W13: small clock steps, and fast clocks on all nodes, left no mark

Both were in the first list of known bugs. The tests are in `SmallClockFaultsTest`.

## Steps under 100 ms

A step of 90 ms back put 29 rows into a window of 20. It cannot be marked, since ticks are up to 50 ms apart and a healthy cluster would have marks. It need not happen, though.

| Cause | Fix |
|---|---|
| `SteadiedClock` took a small step at once | It slews by 1%. So it does for an adopted step of up to 300 ms, which the rounding of ticks could hide |
| The leader went from its own clock to the median in one jump of 60 ms | Its trust in its own fades between 60 and 120 ms |
| The last 100 ms of a stretch at half speed had no mark | The mark lasts until the clocks have caught up |

Slewing the agreed time instead would also keep each late reading's error for seconds. The cost: stamps are off by up to the step for 10 s after it.

## Fast clocks at a start

All nodes restarted with clocks 10 s fast. Every row was late from then on, and subscribers saw only empty time.

To the nodes that is a longer shutdown. Marking on any late row would let one straggler mark its stream for good. So each node's `ClockWitness` reports which streams have had a row on time
since the time last jumped, and which only rows that the jump made late. The leader marks a stream that has only the second kind, on every node. A backlog that is flushed after a long
shutdown is marked in the same way until its first current row.

At first only the last jump counted, and only nodes' memories knew of a row on time. A second tester ended the marks with another restart, and began them with one straggler in a stream
that was newer than the jump. The view now has `RowOnTime`, and all jumps since that, or since the stream's creation, add up.

| How it showed | Found by | Fix |
|---|---|---|
| A stream that was created after the jump had no marks, since its creation counted as a row on time | A third tester | Until it has had one, it takes over the doubt of the older streams on the clock, unless any has had a row on time since (`ClockDoubt`) |
| A new cluster on fast clocks had no jump to go by | The first list | A stream that has never had a row on time is marked after 5 s of late requests whose stamps keep pace with the clock. History runs faster, and a straggler comes alone |
| A row that was on time just before a jump acquitted the clocks after it | Reading the code, then a test | A testimony has the time of its view, and counts for no later jump |
| One row from a meter whose own clock was fast ended the marks for good | A fourth tester | Nodes report counts of their latest rows, and a tenth of them all must be on time. Such a row can also come first, so for 15 minutes after a jump the verdict can be taken back. Ignoring stamps from the future would miss a meter that is just as fast as the nodes |

The cost: after a shutdown, a backlog's marks last some seconds longer, and a stream is marked while over nine tenths of its rows are late. One `RowOnTime` for each stream. A stream whose only producer's clock is slow by more than the delay gets `lost` lines, since every row is lost and the nodes cannot tell whose clock is wrong.

## What cannot be marked

In the first three cases, each row that the clocks make late now counts in a window that is still open, or is in a notice from its query's [twin](../twins.md).

- Clocks that are fast by less than the delay make only some rows late. The nodes get the same bytes as with right clocks, a longer shutdown and one straggler, which must mark nothing.
  Comparing a stream's youngest rows before and after the jump would not tell either. Gateways that are set to send less often during the same shutdown age every row alike, and each straggler would then bring `lost` lines for good.
- With no jump, the first 5 s of late rows mark nothing. Marking at once let one straggler give `lost` lines under right clocks. Marking them afterwards is impossible, since their windows had closed before they came
  (`SmallClockFaultsTest.theFirstRowsOfANewClusterOnFastClocksAreToldOf`).
- Where over a tenth of the rows come from clocks that are as fast as the nodes', the others look like stragglers.
- A change of leader can lose up to 200 ms unmarked. That is a stall too short to count.
