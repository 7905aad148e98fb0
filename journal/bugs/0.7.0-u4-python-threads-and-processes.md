# U4: the Python client failed with pools, forks and many threads

**Found by** a model testing the clients.

| How it showed | Cause | Fix |
|---|---|---|
| An error in a worker hung `multiprocessing.Pool` | The errors could not be unpickled | One `__reduce__` serves all three |
| A child that closed the client made 60 windows come again | Closing the inherited SQLite connection deleted the parent's write-ahead log | A child disowns subscriptions, and never closes or frees that connection |
| With 150 threads, a tenth of the statements got `sequence_too_old` | All threads drew from one counter, with no bound on how far it ran ahead | Each request borrows a sender that has no other under way |

Without a write-ahead log the cursor file would need a sync for each window, or could be torn by a power cut. So the log stays.

**Tests.** `test_processes.py`.
