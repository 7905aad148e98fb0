# A32: a reader that is dropped while its input stalls gives up its last windows

**A stated limit.** A model [checking the promises](../runs/promise-check-0.5.0-again.md) saw two readers end so under faults. Release 0.4.0 does the same.

**How it shows.** A `DROP` waits up to 16 s for the windows that had closed below a reader. If they have not come, the reader ends in an `error` line, and never gives them, even though its input goes on later. P29 allows that only for a heavy query.
The error is true, and the input keeps those windows.

**Cause.** A reader's rows enter the log only as its input gives them, and a query reads no tick after its `DROP`.

**What was weighed.** None of these was built.

| Option | Why not |
|---|---|
| Wait longer, or refuse the `DROP` | `DROP` must always work. It is the way out when the input will never go on |
| Give an `ends_at` at the last window that it has | The same windows would be missing, with no error. The end would also be before the `DROP` was sent |
| Let the reader run on, unseen, until it is level | This is the real fix. Its derived stream, its subqueries, and with `CASCADE` its inputs and their stream would have to outlive the `DROP`. The name's next query could begin meanwhile, but a name's lives must not overlap in the log. It would still need a limit, past which it ends as now |

**Why no design avoids it.** Take an input that never goes on, such as one whose data is lost and whose loss nobody accepts. `DROP` must work then, and each subscriber must get an `ends_at` or an `error` line, so that line comes at some time T.
The reader cannot have given the windows that its input never gave. Now take an input that goes on just after T. Until T the cluster has seen the same, so it has sent the same last line, and no window may follow that.
So every design gives up the windows for some stall that ends. Running on unseen, or a longer wait, only moves T. A refusal with a `DROP ... FORCE` beside it moves the choice to the user, but then a plain `DROP` does not always work.

A model that did not write this proof found it sound, but narrow. It shows that some T exists, and not that 16 s is the best. [A starved fork](h54-light-dropped-query-is-given-up.md#a-fork-that-is-starved) can now be told from a stuck one, and gets 10 minutes.
A reader above such a fork still gets 16 s, because its `DROP` does not return until it has ended.

**What changed.** Only subscribers were told, and the author of the `DROP` got an ordinary reply. From level 9 it has a notice.

**Tests.** `DroppedReadersTest`. After a stall of 5 s the reader ends as usual. After one of 20 s, both the author and the subscribers are told, and the input has the window.
