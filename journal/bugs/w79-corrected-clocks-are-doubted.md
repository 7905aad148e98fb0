# W79: clocks that were set right were doubted

A model running the simulator found it. In seed 820040 all five clocks were 269 ms slow for 24 s, and four voters restarted meanwhile. When the clocks were set right, those four saw a step, and held it back for 5 minutes.
Records were stamped by the slow time, and `status` said so.

**Cause.** A node that starts with a wrong clock cannot tell a correction from a fault. One that kept running can, since its clock comes back to the time that it has kept.

**Fix.** The leader notes such a return in a node's reports. If the voters' clocks then show that node's time, it believes their step at once, and marks the windows that overlap the jump.
If every node restarted, nobody has seen the first step, and the second is doubted like any other.

**Test.** `ClockStepTest.clocksThatAreSetRightAreBelievedIfOneNodeKeptTheTime`. It replaces the seed, which no longer drew the case.
