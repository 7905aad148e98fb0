# S5: a valid token got 401

It was on the first list of known bugs.

**How it showed.** `cluster start --secure` failed once in about 75 starts, as its own token was refused.

**Cause.** `TokenGate` asked twice whether the node was current. If the first answer was no and the second yes, it called a token unknown without having asked the leader. By reading,
a node whose token file was newer than the cluster's log, after `accept-loss`, also ignored new tokens.

**Fix.** A token is called unknown in one place only, after a fresh tick. A node that has been admitted goes by its view.

**Test.** `TokenGateTest` delivers the node's first tick at each reading of the clock in turn, which is where another thread's tick could show. With the old decision it gets 401.
`AccessTest.aFirstTokenIsGoodAtEveryMomentOfAStart` covers a whole start, but has one thread, and passes without the fix too.
