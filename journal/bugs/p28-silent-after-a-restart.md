# P28: a node that had just restarted sent its subscribers nothing

**How it showed.** The promise check saw gaps of 2 to 3.7 s between lines, on starved cores, from a node that had restarted 7 to 22 s before. It was put down to the cores.
Seed 810103 with the faults `kill,restart,empty,old,leader-kill`, on three busy cores, showed four more.

**Cause.** A node that catches up queues seconds of tasks on its loop. Timers and sockets still get their turns, so ticks came and the node did not call itself cut off. But each line
was handed over by a task at the end of that queue. So was the word that it had left, without which the subscriber counted as slow and got no more `progress`.
A log of the queue's delay showed it. No single task and no gap between timers was long enough.

**Fix.** `Loop.ahead()` is a second queue that has a turn of its own. A subscription starts, hands lines over and hears of their leaving there.

**Test.** `BacklogTest`. The simulator's loop has no queue, which is why no seed showed it.

**What is left.** No line can be sent in the middle of another, so a large window whose rows are still being fetched holds `progress` back.
