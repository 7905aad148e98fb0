# The console took values for keys, and did not find keys as it showed them

A model tried the console of 0.5.0 in Chromium as a new user would. Its faults had three causes, and some were alone.

| Fault | Cause | Fix |
|---|---|---|
| A filter or a union over results was charted as lone dots | Such a query groups by its row's number and all that it selects, and `EXPLAIN` gave all of those as `key_columns` | `ResultKeys` follows each column down to the query that it comes from. To guess by type was rejected, since a count and a feeder's id are both integers |
| A legend's own text found nothing, nor did `phase = 'B'`, `b`, or a raised key with its comma | The two searches each read typed keys in their own way | `typed-keys.js` reads both. A comma begins a new term only before a column's name, and what was typed is also tried whole, so `Elm, north` is still one value |
| A shelf did not show in a browser whose clock was fast | It was compared with the browser's clock | It uses the cluster's time, which the page already had |
| The filters of alarms and the address differed | The address was read once | It is read at each change |
| A backfilling query said only STALE | Its page did not look at the overview's backfills | It gives the progress |

A long legend is no longer cut off, subqueries come last in the list, a reader gets no buttons, and a reload keeps the editor's text.
Subqueries are sorted only within the first 100 matches, so with more of them the list still begins with subqueries until a name is typed.

**Tests.** `keys.test.js` has the new cases. The reader in `tokens.test.js` pressed a button to be refused. It now sees none, and is refused the same order in the editor.
No test has a browser that really trusts `ca.pem`, or a load balancer before the console.
