# The PostgreSQL protocol: one port, a thread each, and commits that wait

## The problem

Control rooms have psql and JDBC, and those expect tables, transactions and answers that end. Millrace has subscriptions that never end, and
requests that cannot be undone. The choices below were made by argument, except where there are figures. Their alternatives were not built.

## The port

A local cluster may use only two ports a node, and both are taken. A third by option would leave psql off by default. A PostgreSQL client
begins with a 32-bit length under 10,000, so its first byte is zero, which neither HTTP nor TLS can begin with. One handler looks at that byte
and leaves the pipeline.

That also keeps web pages out of a node with no tokens, though the protocol has no `Origin`. A page chooses a request's body, but never its
first byte. WebRTC over TCP can begin with one zero byte, but then the length is far past the limit, and the connection is closed. Both are
tested with bytes written by hand, and not with a browser.

The cost is that direct TLS, which begins like HTTPS, is taken for HTTPS.

## A thread for each session

The protocol does one thing at a time, and a portal stops and resumes in the middle of its rows. With a thread, that is a loop over an iterator.
On the event loops it would be a state machine, and a sort of two million rows, at 1.5 s, would stall the ingest that shares the loop. The
thread starts only after the gate has admitted the client, and sessions are limited to 1,000.

## Transactions

| Option | Fault |
|---|---|
| Apply at once, and accept `ROLLBACK` | It lies |
| Refuse changes after `BEGIN` | It is not enough. Several statements before one Sync are an implicit transaction, and that is how the driver sends a batch or `a; b` |
| Hold changes, and send them as one request at the commit | Mistakes show late, and a transaction cannot read its own changes |

The third was chosen. A request is already all or none, so a rollback is true with no new mechanism, and a batch needs one request and not one
a row. A read after a held change is refused, since it would be stale.

## Knowing that an answer is whole

A SELECT asks at a fresh tick where the query's results end, subscribes from its lower bound, and stops at the first window or progress line that
reaches that end. So it shares retention, failover, revocation and flow control with subscriptions, and needs no new message between nodes.

The first version waited for the regular progress line, which comes every 100 ms, and for progress to reach the tick itself. Then a waiting reader
was made to ask for progress every 5 ms, and the end was rounded down to the lane's last epoch. The two changes were measured together. These are
medians of 21 runs in psql, in ms, with three nodes and six clients at once:

| Statement | First version, load 45 | Now, load 30 |
|---|---|---|
| `SHOW STREAMS`, which did not change | 14 | 16 |
| An alert's last second | 77 | 29 |
| The last 2 s of one-second windows | 138 | 31 |
| `ORDER BY window_end DESC LIMIT 1` | 165 | 32 |

What is left is two fresh ticks: one to find the end, and one to subscribe.

Stored results can be read only forwards, but people ask for the newest. So `ORDER BY window_end DESC` reads the last 4 s, then the 64 s before
that, and so on by sixteens, until the `LIMIT` is met. A day takes at most five subscriptions.

## Spelling times

Of 2,000,000 rows, four columns took 0.57 s and all nine took 2.3 s. Two of the further five are the window's bounds, which were spelt afresh in
every row. With a cache of 31 recent times the nine took 1.4 s, in a run where the four took 0.89 s because the box was busier.

## Parameters

A SELECT binds them as typed constants in the planner. A change has to reach the node as text, since its text is stored and compared, so there
the lexer finds each `$n` and it is replaced by a quoted literal.

If a prepared statement's columns change, the driver would misread its rows, because it does not ask for them again. Such a statement is
refused with `26000`, on which the driver prepares it again by itself. A test replaces a query under a prepared statement to show that.

## Grouping, and the catalogs: what a library may be trusted with

Real clients failed at once. SQLAlchemy and psql's `\d` send joins and subqueries over `pg_catalog`, and Grafana groups by time. The plan was to put
a SQL library over the stored results and delete our own reader. But a read must stay inside the `sessions` share, 3% of the heap, and be
cancellable, and no candidate can promise that for arbitrary SQL:

| Library | What was found |
|---|---|
| H2 2.3.232 | It has no limit on memory. The only sound bound from outside is what its thread allocates, and a Grafana-style grouping allocates 680 bytes a row, so a 1 GB heap would stop at 45,000 rows. Its decimals have no bound either: `'1e20000000' + sum(v)` ran for 43 s past a timeout of 1 s |
| SQLite, through sqlite-jdbc 3.54 | With `hard_heap_limit` at 4 MB it still made a value of 200 MB. It also has no static types, which the protocol needs before the first row |
| DuckDB, Calcite | Not tried. One is native code whose crash would be the node's, and the other generates Java |

A library would also have given results a second dialect, with other sums, other NULLs and backtracking patterns. So the work was split.

**Results and tables** keep our own reader, with no second planner. `ReadBinder` uses the standing queries' binder and `Grouping`, and `GroupScan` runs
the plan on the engine, as one window of a private query. On a node with a 256 MB heap, whose share is 8 MB, a count, an exact sum and a
`COUNT(DISTINCT)` of a million rows fit, and a million groups are refused. Joins are left to standing queries.

**The catalogs** go to H2, since their queries differ with each version of each client and their data is small. It is fenced in four ways:

- A grammar of our own parses the text and writes H2's, from fixed lists of tables, functions and types. There are no decimals, and `||`, `LIKE` and `~` are our functions.
- Each statement has a database of its own in memory, and a user with no rights.
- All that its thread allocates is charged to the share. A join of seven tables is refused when it reaches the share.
- The session's thread watches for cancellation, and our tables and functions check too, since H2 does not while it plans.

Most of what clients ask is about indexes, policies and triggers, with arrays and functions that H2 lacks. None of that had to be written: those
catalogs are always empty, so a SELECT that needs one of their rows becomes a SELECT of no rows.

Charging allocation has a price with 40,000 queries and a 4 GB heap. `\dt` and `\d` fit. JDBC's `getColumns` did not at first. A `LEFT JOIN`
on a NULL would scan `pg_class` once for each column, so such a join is now dropped, but that was not the cause. `EXPLAIN` showed H2 reading every column first: it
asks a table's first index for its cost without saying what is compared. Grafana's list of columns filters on a function of the table's name, reads
all 240,000 columns, and is still refused there.

psycopg 3 takes a savepoint to look up a type, which SQLAlchemy does as it connects. With held changes, a savepoint is a length of their text.

The build tests Debian's clients. Its SQLAlchemy 1.4 has no dialect for psycopg 3, so that case is skipped there. With `-Dpython=` the same test passed on
SQLAlchemy 2.1.4, psycopg 3.2.3 and asyncpg 0.31, and on psql 16.
