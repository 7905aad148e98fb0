# N36: `cluster restart` killed a node that was finishing its post

**Who found it.** A model testing the fix of [N20](n20-posts-overlap-at-a-failure.md).

**How it showed.** A healthy receiver took 8 s over each post. During `cluster restart`, two nodes' posts of one sink overlapped by up to 1.3 s.

**Cause.** The command killed a node 5 s after SIGTERM, though a stopping node may need 35 s to finish a post.

**Fix.** `cluster restart` waits up to 45 s. `cluster stop` keeps its 5 s, since it may meet paused nodes, and leaves no node running to repeat a post.

**Cost.** A receiver that hangs holds up each node's restart for its time-out. A node that freezes just as its turn comes is killed after 45 s.

**Test.** `NodeProcessesTest` ends a process that needs 7 s to stop. It does not run the command itself. On three real nodes, the case that showed the bug gave no overlap in 90 posts.
