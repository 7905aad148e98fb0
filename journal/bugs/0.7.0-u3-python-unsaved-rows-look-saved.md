# U3: in Python, unsaved rows, a forked worker's statement and `start="now"` could each lose something untold

**Found by** a model testing the clients, and one following its leads.

| How it showed | Cause | Fix |
|---|---|---|
| A program exited 0 with none of its rows saved | Python ignores what an `atexit` hook raises. A forked worker of `multiprocessing` runs no such hook at all | One hook closes every producer, logs each failure and makes the exit code 120. A worker has a finalizer that does the same |
| A forked worker's statement succeeded and was not applied | Its sender was named by its process id, which comes round | A child draws new random ids |
| After a crash, `start="now"` skipped windows | The line that fixes "now" was read only when the first window was asked for | `subscribe` applies and saves it |

`os._exit` in the hook would skip the program's other hooks, and leave its open files unwritten. Python itself exits with 120 if its last flush of standard error fails, after all other cleanup. So the hook makes that flush fail.

A `Pool` that is left kills its workers, which no hook sees. The manual says to close a producer in the worker.

**Tests.** `test_processes.py`.
