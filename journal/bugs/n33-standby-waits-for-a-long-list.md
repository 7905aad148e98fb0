# N33: a standby waits for a long list of statements that defines a sink (open)

**Who found it.** A model testing the operator's tools. The fix of [H13](h13-secrets-in-the-clear.md) caused it.

**How it shows.** One `apply` edits 40,000 rules and a sink while records flow. The standby's lag rises to 9 to 13 s, where it stays under 5 s with no sink. The lag that it prints is true, and the archive restores.

**Cause.** The statements that have yet to be applied are part of the sequencer's state, with the sink's secrets. So no state is stored until the list has ended.

| Other way | Why not |
|---|---|
| Encrypt the secrets in those statements too | Whether such a statement is a repeat, or is refused, depends on the secret that it finds. A check or a restore without the key could apply only half of the list |
| Also store the whole state in each round, so that nothing is replayed | A restore without the key would still go on with the list. Rebuilding that state takes seconds too |
| Undo the fix of H13 | Every archive would again show the secrets, which is worse than some seconds of lag that is told |

**What was tried.** The first two were built together. The backup kept the state in memory, and stored it in each round until the list's last sink was defined. A restore paused the list's sinks, and without the key made them wait for their secrets.
The marked test passed, and so did restores from the middle of a list. But on a real node with 40,000 rules, on four cores that it shared with a build, the lag still reached 11 s for a list that created them, and 16 s for one that edited them.
With no sink in the list it reached 4.9 and 5.0 s. The old code was not measured beside it. The likely cause is the time to rebuild and write the state, which the simulator does not charge, so the marked test alone cannot show a fix. The change was not kept.

**With no sink in the list.** One real node and its standby shared three busy cores, while an `apply` created or edited 40,000 rules. The lag reached 7.8 s in one of 12 runs, and stayed under 5 s in the others.
The few stacks that were taken showed the standby waiting for the node, mostly while it copied the log, and never locking secrets. So that is probably another cause. The same list in the simulator gave no round over 1.2 s, so no test shows it.

**Test.** `RestoredSinksTest.soItDoesIfThatDefinesASink` is marked for it.
