# Cores by cause, and delay by stage

To learn where a storm's cores went took a profiler and a person to sort its stacks. Threads alone do not tell: the loop runs ticks, requests
and delivery, the HTTP threads run requests and delivery, and one pool both folds and closes windows.

| Option | Why not, or why |
|---|---|
| A sampling profiler in each node | Flight Recorder does not see the kernel, which is a third of the cost, and an agent is one more thing to ship |
| Wall time around each task | It is cheap, but counts pauses and the time that a thread was not running, which is worst just when the figure matters |
| Each caller names its cause | It touches every part, and new code can forget |
| **The thread's CPU time around a task, charged by the package of its code** | Chosen. It needs hooks only where tasks and messages are run |

Reading a thread's CPU time is a system call, so event loops time one task in 32, at random. Pools time every task, since theirs are few and
uneven. Linux gives each thread's total when the page is asked for, so the compilers and the collector show too, and what no task accounts for is known.

In one profile of a node at 1M records/s with 8,000 queries, 13 of 1,192 samples were in the accounting, or about 1%. Whole runs differ by 15%, so
it was not timed against a build without it. The simulator's clock charges for each reading, so it keeps no account, and its runs are unchanged.

The limit of the method is that a task has one cause. All that a node does on applying a tick counts as `ticks`, including completing acks.

Nodes already had histograms of each stage's age. But `closed` was taken after the wait for the second Raft round, and so hid it. With `released`
beside it, that wait shows as 25 to 30 ms at the median for whole seconds.

The metrics page was written on an HTTP thread, in code that runs too rarely to be compiled. It now has a thread of its own, so that the benchmark's
readings, and an operator's, hold up no records. The benchmark reads half a second off the whole second for the same reason.
