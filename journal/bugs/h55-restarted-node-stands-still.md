# H55: a node that has just restarted stands still

**How it showed.** On an overloaded machine, the outside check saw restarted nodes send a subscriber nothing for 2.1 to 4.6 s, against P28.

**How it was traced.** A scratch build printed the loop's stack whenever a timer was 400 ms late. In two runs of the check, with ten kills, the longest standstills were 1,460 and 882 ms. Pauses of the collector reached 840 ms on that machine.
The warm-up's low priority was suspected first, but a restart beside six busy loops never waited over 30 ms for a safepoint.

**Cause.** Each replica sets a timer to start from its own checkpoint if no other node has offered one. After a restart those of all shards fall due together. Netty runs all due timers in one go, and each start decodes
recent ticks in code that is still cold. So sockets and the timer for `progress` waited for all of them.

**Fix.** The timer only queues the start, and the loop takes queued tasks in turns of 1 ms. `NettyLoopTest` has the order.

**What is left.** In two more runs that stack was gone, but after a restart of all nodes one subscriber still heard nothing for 2,070 ms. The machine was busier than before. The loop stood still for up to 945 ms at a time, in Raft's
replay and in handling frames, which can start replicas too. Those starts are not queued yet.

**Still open.** `CrowdTest.aNodeThatRestartsOnABusyCore...` is marked. Its node shares one core with six busy processes, so it shows the silence without telling how much of it a better order of work could spare.

A restarted node also took 88 s to be ready in the outside check's seed 78, on four cores that three nodes, their clients and a simulator shared. `status` named heavy forks that were up to 74 s behind, so that wait was for CPU.
