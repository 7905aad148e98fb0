# An HTTP thread ran the loop's handlers, and ended a healthy node

**Found by** a model testing other fixes, on three healthy nodes that took ten small requests a second.

**How it showed.** One node stopped with `NoSuchElementException` in `HoldUps`, just after a test that the queue was not empty. The trace was of an HTTP thread. Release 0.4.0 has the same code.

**Cause.** The loop hung its own handlers on the very future that it gave the client: to end a hold-up, to give credit back, and to move a producer's pipeline on. The HTTP thread hung its reply there too.
A thread that runs one dependent of a `CompletableFuture` goes on to run any that are left. So if the loop was held up just as it completed the future, the HTTP thread ran the loop's handlers beside it.

**Fix.** `Loop.call` keeps two futures. The action gets one that no other thread can reach, and the caller's is completed from it. Records now come in the same way, so that holds for every call of a node.

**Test.** `RepliesAcrossThreadsTest` makes the other thread win every time. Both its cases failed before. The crash itself was seen once, and was not repeated on real nodes.

**Cost.** A few more small objects for each request. That was not measured.
