# Telling subscribers of an accepted loss

## The problem

After `accept-loss`, a window that kept some rows was marked `gap`. An alert, an alarm's change or a window whose rows were all lost gave no line,
which is just what a quiet stream gives. The records are gone, so nobody can say which filters they would have passed. Every query of the stream
that was live at their instant has to be told.

## How it is stored

| Option | Verdict |
|---|---|
| Keep the losses in the view, and let delivery add lines | Order, resuming, retention and measured time would each be solved a second time |
| **A stored result with no rows** | Chosen. Cursors, copies between replicas and expiry treat it as any window |

There is one such result for each window, so that it does not depend on how a replica grouped its advances. A watermark that follows the data can
jump over years of windows, but its moves are in the log and the same everywhere, so there a run of empty windows is one result. A loss of many
ticks gives each alert a line for each tick. That is no more than a busy alert gives, and it has not been measured with thousands of queries.

## How it is shown

| Option | Verdict |
|---|---|
| `"rows": []` with `"gap": true` | The docs promised that a window has rows, so `rows[0]` is a fair thing to have written |
| An `error` line | Clients end the query |
| **A new line, `lost`** | Chosen. The docs have always told programs to ignore lines that they do not know |

Kafka's consumers were promised that each message is a row, and were told to ignore nothing. Losses therefore go to a topic of their own. It is
made at the first loss, so that a connector whose rights cover only the two old topics goes on starting. PostgreSQL gets a notice, since a row
of NULLs would change counts.

## Old logs

The new lines do not wait for the change of rules in the log. A cluster that is stuck on a loss may be upgraded before the loss is accepted, and its
subscribers should hear. If an older release had accepted one in its last 10 s, the replay may add a line or a mark, and changes no row.

## Two relatives that we missed

**Voters that lose the end of their log** do not know whether it held anything. It showed only as an outage, which marks windows that have rows, and
no alert. Now the leader that such an election chose says so in its first tick, and every query is told of the whole stretch.

| Option | Verdict |
|---|---|
| A line for each window, as for a lost batch | An alert has a window each millisecond, and a restored backup may be weeks old |
| Mark when the tick is read, as a gap is | Replicas read ahead by different amounts, so they would merge it differently with a lost batch just before |
| **One line for the stretch, added when the epoch in which it begins is closed** | Built |

On measured time the lines reach `max_ahead` past the last tick that was kept, and the marks as far past the new one.

**A table whose every copy is gone** reads as empty once it is dropped and the loss accepted. Its queries' last windows were unmarked. A batch that is joined
to such a stand-in now counts as lost, and is folded all the same. That also marks the stream's other queries, which is cheaper than telling them apart.
