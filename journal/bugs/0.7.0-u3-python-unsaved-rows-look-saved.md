# U3: in Python, unsaved rows, a forked worker's statement and `start="now"` could each lose something untold

**Found by** a model testing the clients, and one following its leads.

| How it showed | Cause | Fix |
|---|---|---|
| A program exited 0 with none of its rows saved | Python ignores what an `atexit` hook raises. A forked worker of `multiprocessing` runs no such hook at all | One hook closes every producer, logs each failure and makes the exit code 120. A worker has a finalizer that does the same |
| A forked worker's statement succeeded and was not applied | Its sender was named by its process id, which comes round | A child draws new random ids |
| After a crash, `start="now"` skipped windows | The line that fixes "now" was read only when the first window was asked for | `subscribe` applies and saves it |

`os._exit` in the hook would skip the program's other hooks, and leave its open files unwritten. Python itself exits with 120 if its last flush of standard error fails, after all other cleanup. So the hook makes that flush fail.

A model that tried to break this made a producer after the hook had run: in an earlier `atexit` hook, and in a worker's thread. Such a producer now saves each row before `append` returns.
It also found that a cursor of 0, which "now" is until a watermark has begun, was taken for none and not saved. `test_a_late_notice_before_any_window_is_saved` asserted that, and now asserts that it is saved. And a worker that was forked while the producer's thread imported the `idna` codec
could reach no node, in 8 runs of 20. That codec is now loaded with the package.

A failure that a call has raised is not raised again at the end, even if that call's thread or future was never looked at. A `Pool` that is left kills its workers, which no hook sees. The manual says to close a producer in the worker.

**Tests.** `test_processes.py`.
