# Notices, and cursors that name their life

A mark travels on a result, so a window with no line had no way to say that it lacked rows. Notices are lines of their own, made by the subscriber's node.

## Stalls and losses

| Option | Why not, or why |
|---|---|
| A `lost` line from each shard for each empty marked window | A line from nearly every query for each window of an overload, and slices would have to join them alike |
| One line a stream, from the view | **Chosen.** Shards do no work, and forks need no code. The view keeps 256 stretches a stream (`Shortfalls`), and `Spread` widens them through layers |

These notices have no position. A cursor is told of whatever overlaps a window that it has yet to pass, so a reader of daily windows hears of the day's stalls at each resume. Telling only stretches that end past the
cursor would repeat less, but a new subscriber would then miss a stall earlier in its first window. The Java client leaves out what one subscription has already been told.

The simulator's new check found two mistakes. Notices were at first sent just before the next line, and a life that had no line was left behind untold. And a handover took progress 4 ms past the last sealed
time, into a stall that was marked later.

A window can reach a node a moment before the tick that tells of a stall just before it. A subscriber that loses its connection in that moment, and resumes from that window, is not told. A stall's stretch
reaches at least 2.5 s past its tick, so this is left to clock steps and to nodes that lag by as much.

## Late rows

Twins are read by legs of their own. On the legs of their queries, the order of lines would have come free, but an old `notices_after` would have held live windows back.

- **One line a second.** A name waits until all of its twins have passed a second. A dropped query's last notice is at its `ends_at`, since the name's next query may have one for the same second.
- **`ends_at` waits.** A shard has an epoch's late rows only once it is over, and a reader's inputs finish their second, so the end comes up to 1 s later. Cutting at the last whole second would leave rows untold. At first progress passed the end meanwhile, which
  failed two seeds. And a twin's last window was placed at the drop, inside an epoch that its shard had already reported as quiet: on a clock watermark, 24 of 30 drops lost that notice. The shard now reports no further than the drop until that epoch closes, which holds its progress for up to 1 s.
  Placing the window at the epoch's end kept progress going, but lost notices in forks, where nothing of a query outlives its end.
- **Where they begin.** "Where `after` closed" is not enough for a sliding window or a reader: a row that was late earlier is missing from windows still to come. So earlier notices are read too, and given if they reach such a window.
- **Deleted notices give a `lost` notice, not 410.** A program with no `notices_after` would otherwise get a new refusal, and the check would delay every subscription's first line.
- **`SELECT`** gathers them with a second subscription before its first row, since a `LIMIT` may end the scan at any row. It does not wait for the current second, which would add up to 1 s to each statement.

With 40,000 sliding queries on measured time and no rows, on one node with two cores of a busy machine:

| | 0.3.0 | With notices |
|---|---|---|
| The node's CPU with no subscriber, and with one that follows them all | 91, and 95 to 100 ms a second | 108, and 90 to 100 ms a second |
| From subscribing from now to live progress, twice | 1.1 and 0.9 s | 2.2 and 1.5 s |
| The first line | 56 bytes | 909 kB, which names each life. A cursor that has its life is not told it again |

## Lives

A progress line names a life only after the earlier lives have ended and any doubt has been told, so a stored `life` proves both. A cursor of another life could have been served from the present one's start. Then every
client would have had to move `after` back, in files and Kafka topics too, so it gets a `lost` notice for what it passes over. A bare cursor gets it wherever another life could have given that time.
