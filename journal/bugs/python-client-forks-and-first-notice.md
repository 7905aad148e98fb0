# Two faults of the Python client

A model that had not written the client found them.

| Fault | How it showed | Fix |
|---|---|---|
| A forked child's rows were dropped | By reading. The child has its parent's producer but not its thread, so `append` buffered rows that nothing sent. A `multiprocessing` worker ends without a flush, so nobody was told. Both processes also numbered their statements alike, and one got a 409 | The child's copy is closed, with an error that says why. A statement's id has the process's |
| A late notice came twice | Seven subscribers followed five names through kills and drops, most of them stopping and resuming every second or so. One with a cursor file had its first notice again. The file left out a cursor whose `after` was still 0, and its `notices_after` with it | Such a cursor is saved once it has a `notices_after` |

The child could start a thread and take a new id instead. But a worker that ends without a flush would still lose its last rows in silence, and an error teaches the safe way.

Windows, order and cursors held in that run, with replacements, backfills and names that changed their clock.
