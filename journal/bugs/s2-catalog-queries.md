# S2: one query on PostgreSQL's catalogs ended a node

It was on the first list of known bugs.

| How it showed | Cause | Fix |
|---|---|---|
| 22 nested `EXISTS (SELECT ... AS y ORDER BY y)` filled the heap, past any timeout | H2 writes a subquery out again for each key that names it, at each level. That touched nothing of ours, so the sandbox could not stop it | It does call `Table.getSQL`, so the limits are checked there. Nesting, keys and the translated length are bounded too, which bounds the work between two checks |
| 4,000 parentheses did | The grammar looked ahead to the matching one, before the check on depth | `.name` is now a suffix. `BoundedParser` counts its steps, charges them to the session, and can be cancelled |
| Each short query kept 1 to 2 MB | ANTLR's tables are static | Each parse has its own |
| An `ingest` token could do all that | The text was parsed before the role was checked | A session needs `read` or `define` |

A limit on nesting alone would not do: 30 keys at each of 5 levels is 24 million copies.

**Tests.** The last two of `SessionsTest`, and `aTokenThatMayRunNoStatementGetsNoSession`. `PostgresToolsTest` has the clients' own queries.

**Cost.** Every catalog query is parsed cold.
