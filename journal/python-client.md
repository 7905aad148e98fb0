# The Python client

Controllers are written in Python. A trial's own client needed 64 lines for retries and cursors, and still had no batching, TLS, saved cursor or quick failover.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| HTTP | The standard library's `http.client` | urllib3 or httpx. Their pools and retries would go unused, since a route is one connection and decides its own retries. Controllers then need no dependency |
| Format | NDJSON, each row encoded when it is added | The binary format would be a second copy of the column encodings. NDJSON gives 276,000 to 300,000 rows a second, against the 200,000 asked for. Encoding a whole batch at once is quicker, but a NaN would then fail far from the call that gave it |
| Order | One request in flight, which takes all that gathered meanwhile | The Java client's pipeline with `Producer-After`. At 10 ms a request and 1 MiB each, Python is the limit long before that is |
| A DataFrame | Row by row, through Python objects | `to_json` keeps at most 15 digits, so 0.1 + 0.2 would arrive as 0.3 |
| A row that the cluster refuses | The producer stops, and the error has every unacknowledged row | Checking rows in Python would be a second definition of the formats. Halving the batch until the bad row is alone takes two requests a row when a column's name is wrong |
| After that error | The producer stays failed | It was first usable again once the error had been raised. But with two threads, the second's `flush` would then return as if its rows were saved |
| The cursor file | SQLite, with an exclusive lock | A JSON file that is renamed into place must be written whole for each window, which is quadratic in the number of names, and two programs could share it unawares |
| Where a new subscription begins | The oldest kept result | "From now" silently skips what a program has just sent |
| Marks and notices | One callback for all, which logs by default | Raising would end a controller at each stall. A field alone can be overlooked, and a notice may come with no window at all |

A bare `break` cannot be told from an exception, so the window in hand comes again. A repeat can be seen by its `end`, and a skipped window cannot be seen at all.

## What failed

The first version expected the reply to end after the last query's drop, and waited for ever. It stays open, since the name may come back. Only the binary form said whether it already had ([E3](bugs/e3-followers-stuck-at-an-end.md)).
Telling every NDJSON reader would have made an `ends_at` line differ by when it is read, so `Prefer: going-on` asks for it.

## Not built

It does not hedge, follow `Next-Node` or follow two nodes. A frozen node costs a producer 300 ms and a subscriber 250 ms. There is no asyncio form, and `sql` takes no parameters.
