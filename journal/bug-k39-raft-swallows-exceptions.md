# K39: Raft swallowed exceptions

It was on the first list of known bugs.

**How it showed.** By reading. MicroRaft catches every `Throwable` in its handlers, in the state machine's calls and in sending, logs it, and goes on with its state half changed.

**Fix.** `LoopExecutor` calls the body of each of the library's tasks itself, through a method handle, and wraps what the library calls back. A failure closes the voter at once, and is thrown
on the loop's next turn, which stops the node. Throwing it in place does not work, since the library catches again one frame up.

**Test.** `LoopExecutorTest`. `RaftStormTest` and the seeds now also fail on any such exception.

**Cost.** It depends on a protected method of MicroRaft 0.9. If that changes, no voter starts, and every test says so.
