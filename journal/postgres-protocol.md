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

## Left out

`pg_catalog`. psql's `\d` and the driver's `getTables` send joins, casts and regular expressions over it. Answering them takes a second SQL engine,
or matching the text that each version of each client sends.
