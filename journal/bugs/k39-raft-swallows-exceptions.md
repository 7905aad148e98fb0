# K39: Raft swallowed exceptions

It was on the first list of known bugs.

**How it showed.** By reading. MicroRaft catches every `Throwable` in its handlers, in the state machine's calls and in sending, logs it, and goes on with its state half changed.

**Fix.** `LoopExecutor` calls the body of each of the library's tasks itself, through a method handle, and wraps what the library calls back. A failure closes the voter at once, and is thrown
on the loop's next turn, which stops the node. Throwing it in place does not work, since the library catches again one frame up.

**Futures swallow them too.** A snapshot that the voter asks for runs outside those tasks, and the library puts its exception in the future that it returns. The voter ignored that
future, so it would have gone on with a snapshot half taken. It now stops. `CompletableFuture.whenComplete` does the same to its handler's exception, and the handlers that release credit, pass a request on,
note a refusal or start a derived stream's input all ran that way. They now go through `Loop.whenDone`, which throws on the loop. All of this was found by reading, and no run has shown such an exception.

**Test.** `LoopExecutorTest`. `RaftStormTest` and the seeds now also fail on any such exception.

**Cost.** It depends on a protected method of MicroRaft 0.9. If that changes, no voter starts, and every test says so.
