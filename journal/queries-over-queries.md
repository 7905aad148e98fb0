# Queries over queries

## The problem

A feeder's loss is a substation's flow less a sum of averages. Theft compares an hour with a week. Neither is one stage of grouping, and the engine had only one.
A second stage must be final, count once through any fault, and be routed by backlog. The cluster was already large, so the measure of a design was how few mechanisms it adds.

## Options

Only the last was built. The others were dropped on paper, so they have no figures.

| Option | Why not |
|---|---|
| Run the reader in the shard of its input | No delay and no copies. But a join needs both inputs in one shard, which ties their splits and moves together, and an input that is split by key has no one shard. The step could not be routed |
| Let shards send partials to shards | Coverage, reruns and checkpoints all rest on batches in the log. Each would need a second form, whose source is a result store with its own retention |
| Compute readers at the subscriber's node | No stored results, no alarm state, and the work is repeated for each subscriber |
| One writer for each input, into a shared stream, with the least of their watermarks | Offsets would depend on which writer came first, so `LAST_VALUE` over a union would too. A join would have to be a `GROUP BY`, which is wrong once a key has two rows |
| **One writer for each derived stream, which merges its inputs by window end** | The join itself runs on one node. All that follows it is routed |

## Why nothing about timing can change a bit

The writer holds each input's windows until every input has come as far, and then writes them by end, input and row. So the stream's rows, and their offsets, are a function of
the results alone. Its *place* is a window end and a count of rows. The sequencer takes a piece only from the present place, as it does for a connector's position, so two
writers at once are harmless and a writer keeps nothing on disk. The place is in the view, which spares a question.

A filter over results could have been an alert on the derived stream. An alert's lines are cut by arrival, which is timing. So it is a tumbling window with the row's number
as its first key, and each line is one window of the input. That brought `ORDER BY`, splits by key, `partial` and `gap` with no new code. For the same reason an alarm
over results is always an alarm on windows, and `accepted_at` cannot be named.

## Marks

A line's `gap` is not enough. A window that a stall left empty gives no line, and a sum over such windows would be short with no mark. So the sequencer also works out which of an
input's windows each stall or hold touches. The engine's mark covers every open window that starts before some time, which would reach back as far as the writer happened to lag. The
watermark therefore pauses for one tick at the start of each mark.

An alarm on rows judges a window with a gap, and marks its line. Holding back was considered: one election would then blind an alarm on a weekly mean for a week.

## No cycle through admission

Pieces wait for credit like any request, at high priority. Credit comes back when a request is folded, and shrinks when shards are late. Neither waits for a writer: an input's shard
stores its results and goes on, and a slow writer reads them from the store. So overload delays readers and cannot wedge them.

## Names

A subquery and a derived stream are named by a hash of what they compute. That gives sharing, and a repeated `CREATE` that changes nothing, with no table of owners. Each tick that drops
or stops something also drops what it leaves unread.

Replacing a query that others read is refused. Readers planned on its columns and its grid, and a replacement may change both.

## Who writes

The primary replica of the first input has the results without a hop. The other two step in when the place has stood still for 1.5 s while the inputs' clocks went on, and step back on
losing a race. That covers faults which the leader cannot see, such as a writer whose disk is full. A piece with no rows is sent only at an input's window end, or once a second.

## Containment

At first derived streams counted among the streams, so subqueries could have kept anybody from creating one. They have their own limits now. And a reader of another user's query made that query's `DROP`
need an administrator. `CASCADE` now drops readers whoever owns them, as PostgreSQL does with views.

A derived stream has no delay, which the rule for holds took for the shortest patience, for the whole cluster. It needs none: its watermark waits for its rows.

In a simulated flood on links of 1 MB/s, a reader's windows went on coming. On links of 200 KB/s none came in a flood of 3 s: pieces go first at the door, but share the links with what was already let in.
One test of that wants a window in a flood of 4.5 s, and the first comes after about 3. With other seeds it failed in 2 runs of 6: the window came too late, or the subscriber's node was called slow and the test does not resume.
A second test stands beside it, since it is no substitute: its load is lighter, it allows 8 s, and it resumes when its node is called slow. Its flood lasts 16 s. Seven starting points gave 4 to 14 windows in it, and 1 to 7 with the pieces at normal priority.

## A reader's "now"

The independent check found two broken promises, with no fault injected. A request closed three windows, and a `DROP` sent right after its ack gave a plain query all three, and a reader none, with an ordinary `ends_at`.
A `SELECT` left them out likewise. A reader's clock is its own, so by the letter both were right. But `INCREASE` over a plain stream is a reader too, and its author cannot know that.

| Option | Verdict |
|---|---|
| The sequencer keeps a dropped reader alive until its stream has caught up | Exact, but a new state of life in the catalog, and its inputs must outlive a `CASCADE` |
| **The node that takes the statement waits until the layers have what had closed** | Built. One wait serves `DROP`, `SELECT` and named alarms |

After 3 s a read fails, and a `DROP` goes ahead. The sequencer ends any reader that is dropped over 2 s behind with an error, so the two need tell each other nothing. Asking for every alarm does not wait, or one
stuck reader would hide all the rest.

## First figures

One run of `LayersBenchmark`, on three nodes of 4 cores (AMD EPYC) with the driver on a fourth machine, at 100,000 readings a second. Delays are median and p99, in ms, from when the watermark could first close the
window. Every window was checked, and none was wrong or missing.

| Case | Delay |
|---|---|
| A chain of one-row windows: layers 0 to 4 | 4, 14; 15, 25; 32, 41; 47, 57; 60, 70 |
| 200 and 2,000 derived streams | 36, 56; 157, 300 |
| 10,000 `MAX_BY` and 10,000 `CUMULATE` in a zone, each with its own filter | 32, 62; 33, 64 |

Each operator gives 100,000 rows a second, which a further layer reads.

| Operator | 10,000 readers, 100,000 keys | One reader, 1,000,000 keys |
|---|---|---|
| `SUM`, for comparison | 124, 145 | 186, 249 |
| `MAX_BY` | 131, 176 | 143, 242 |
| `DISTINCT` | 71, 92 | 54, 73 |
| `LAG` | 131, 166 | 125, 151 |
| `SESSION` | 126, 152 | 132, 219 |
| `INCREASE` | 181, 243 | 173, 312 |
| `TIME_WEIGHTED_AVG` | 250, 322 | 310, 439 |

A small step costs about a tick and a copy. The number of readers hardly matters, since they are ordinary queries in the mega graph. The number of derived streams does: each is a request, a batch and a subscription
every second. That set their limit, and it is why 10,000 `LAG` queries with different filters cannot run.

A window of 100,000 rows reaches its reader's subscriber after about 120 ms, for both layers together. Whether that step meets the aim of 50 ms is not known: the case `wide` times the two apart, and has not been run on separate machines. The window is delivered whole, and then cut, copied and ticked in pieces of 1 MiB, one after another. `DISTINCT` has the same rows in five windows a second, and takes half as long.
Several pieces in flight would need the sequencer to hold one that overtakes another. That was not built.
