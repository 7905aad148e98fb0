# U9: the Python client waited too long, or not long enough

**Found by** a model following earlier testers' leads.

| How it showed | Cause | Fix |
|---|---|---|
| `on_stale` missed an alarm that was stuck beside a working query | Any query's rows counted as news | Only progress does |
| After one outage, a frozen node was left after 4 s and not 250 ms | The connection that ended the outage kept its grown time-out | It goes back after 20 lines of news. Doing so at the first could cut off a large window each time. Staleness counts from the last news, less the program's own time |
| A `SELECT` of 13 s never finished | Each node was left after 4 s, and then 8 | A statement is awaited while its node answers `/v1/ready`, so a frozen node is still left after 4 s |

Giving a read the node's whole 30 s would have needed a guess at which texts are reads, and a frozen node would then have used up the call's time.

**What is left.** The Java client, and so `millrace sql`, still gives up on a `SELECT` of 18 s.

**Tests.** `test_patience.py`.
