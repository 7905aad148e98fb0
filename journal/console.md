# A console that fails stale

## The problem

A control room leaves a page on a wall for weeks. The worst thing that it can do is to go on showing green. It also must not slow the
cluster that it watches, whether that has 3 nodes or 1,000.

## Staleness

The usual page shows an error when a request fails. That misses three cases: a paused node, whose requests hang; a leader that is cut
off, and answers from an old view; and the page's own script stopping. So the rule is turned round. The style sheet shows the warning,
and each piece of news starts an animation that hides it for what is left of 3 s. The animation ends by itself. News is an answer whose
cluster time has moved, aged from when it was asked for. Each case has a browser test, and the last one switches scripts off.

Subscriptions are judged by their progress against the cluster's time, not by whether bytes arrive, since progress lines repeat when
nothing advances.

## Where the figures come from

Only the chosen design was built. The others were ruled out by reading the code.

| Option | Why not |
|---|---|
| The page scrapes every node's `/metrics` | Nodes refuse a foreign `Origin`, and it would take 1,000 requests a second |
| The page subtracts successive `/v1/status` | It has no delays and no cheap queries. Its counters have no times, and are up to 250 ms old, which would shake a one-second rate by a quarter |
| Shards always report their costliest queries | A cost in every storm, for a page that is mostly shut |
| **The leader compares reports, and has shards tally, while asked** | Chosen |

The one standing cost is the delay histogram in the reports of a node that has had a subscriber: 11 numbers. Without it the leader
would have to ask every node.

In one storm of 2,000,000 records a second and 40,000 queries, on a box at a load of 69 to 101, the nodes' cores in alternating spells of 10 s were:

| Unwatched | 3.49 | 2.98 | 2.97 | 3.69 | 2.76 |
|---|---|---|---|---|---|
| Watched | 3.51 | 2.80 | 3.27 | 3.45 | 2.98 |

The difference is lost in the noise, so this bounds the cost only to about a tenth. All 6,050,447 windows were right. The run missed its delay
mark with a p99 of 11 s, and on that box it says nothing about the console's effect on delay. That needs a quiet machine.

The engine does not count a query's small steps, so that cheap queries cost nothing to watch. Lowering that floor while watched would have
changed what moves to a heavy lane, so looking would change the cluster. The tally takes result rows as a floor instead.

Alarms are followed, not polled, because each reading makes a shard write out every raised key. The page keeps an exact count and only the newest rows.

## What went wrong

- Opening a query on measured time turned the banner amber. The delay meter counted the wait for the watermark as lateness, and so did the
  Prometheus alert. It now counts from when the window was due.
- I assumed that errors count columns in code points. A test with an emoji marked `ope` for `nope`: they count UTF-16 units.
- A query that was replaced just after it was opened kept its old definition on screen. The columns were compared only once the page had caught up.
- The first chart drew the six keys of the oldest window, which in a moving storm may all have gone. It now takes them from the newest.
- The error's message first covered the next line of the statement.

## Libraries

None runs in the page. It needs one kind of chart, and a policy that forbids inline styles and all parsing of markup. `dom.js` patches elements in
place, which keeps the keyboard's focus through each redraw. ESLint, Prettier and Playwright are used only to check it.

## At real size

With 1,000 meters raised, the page listed the newest 500, so one alarm's burst hid every other and meter 731 could not be found.

| Option | Verdict |
|---|---|
| Keep every raised row in the page | An outage raises millions |
| Search and page on the node | A new endpoint, and each keystroke would hold up a shard |
| **Keep 10,000, dealt by turns among the alarms and first to what is sought; read again for a search only if some were let go** | Built |

Four tabs in sight need eight subscriptions, and a browser allows six connections, so the polls starved and every tab reported an outage. A shared worker would mix tabs' tokens, and
Web Locks need a secure origin. The tabs now count their subscriptions over a broadcast channel. Past four, each reads until it is up to date, rests for half a second, and resumes from its cursors.

The p99 on the overview is estimated inside a bucket, but which side of 300 ms it is on is exact. After the fold, the graph's lines are drawn from the two ends' shares, and are not measured.
