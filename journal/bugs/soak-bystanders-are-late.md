# The soak's bystanders are late (open)

## How it showed

The promise check found an unrelated stream up to 2.9 s late in the soak, where 1 s is allowed. It was worst beside 6,000 subscribers that never read. That breaks P41, and is part of D3.

## The cause

As far as was found, it is a want of CPU. Three nodes and their clients shared five cores in these runs. Stacks were sampled five times a second, and each thread's time on a core and in line for one twice a second.

| Three `deaf_readers` episodes | Worst result | Worst ack |
|---|---|---|
| Three nodes, 6,000 readers | 2,750 ms | 2,327 ms |
| The same, with computing threads at the priority of the others | 2,645 ms | 2,910 ms |
| One node on the same five cores, with its third of the readers | 587 ms | 555 ms |

In the worst spell the nodes used all five cores, and about fifteen more threads were in line. A third of that time went to rendering rows for sockets' buffers, and a fifth to the compiler. No stack stood still.

## The soak after the fix for the heap

| Commit | Seed | Heaps | Ran | Episodes | Nodes that stopped | Late spells | Worst result | Worst ack |
|---|---|---|---|---|---|---|---|---|
| 6a84abbd | 4711 | 1 GiB | 30 minutes | 310 | 0 | 42 | 2,341 ms | 1,517 ms |
| aa72d0ca | 90210 | 4 GiB | 210 s | 26 | 0 | 11 | 7,491 ms | 5,917 ms |

Every other check was kept. For about half of the first run, and all of the second, builds or another cluster shared the five cores. Neither default heaps nor a new seed has had its 30 minutes.

In the first run's five worst spells the nodes used 3.0 to 4.3 cores, with 10 to 16 threads in line. One ack of 1,069 ms, beside 32 MiB of SQL, came with only 2.4 cores in use. That one was not
looked into, and may be a stall.

## What was tried, and the test

Only the change of priority, which did not help. `CrowdTest.subscribersThatNeverRead...` shows it on one core, where 2,000 such subscribers held another stream's ack for 1.5 s. The soak should be run next with cores for each node.
