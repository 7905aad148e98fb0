# J5: a replacement was committed with half its rows after a rollback

**Found by** a model reviewing the design of 0.6.0, and shown by one testing the operator's tools.

**How it showed.** A node's volume was rolled back in the middle of `ingest --replace`. The command warned of the rollback, which its own witness had proved, and then exited with 0. The table had 144,094 of 300,000 rows.

**Cause.** The commit asked only about the losses that the log had named. A witness makes another kind.

**Fix.** There are two guards, since each sees what the other cannot.

- `COMMIT REPLACE ... EXPECTING n ROWS` is refused unless just so many rows were staged, and `ingest` says it. That needs no witness, so it also covers a rollback after the last part.
- From level 10 the commit asks `ClusterView.mayHaveLostRows`, which knows every kind of loss. That covers a client that states no count, and rows that a connector lost or that were rejected.

| Where the count is checked | Verdict |
|---|---|
| By the sequencer | It needs a new case in the log, so the command would fail until an upgrade is finalized |
| By the command, from each acknowledgment's offset | It misses a rollback after the last part, and each client would have to repeat it |
| By the node that takes the statement, after a fresh tick | Built. A rollback after that check ends the node or its request, and a lost end of the log is named, which the sequencer heeds |

The other users of `NamedLosses.latestAt` were read. They ask which computed results a named loss has made void, which a witnessed one never does. Raised keys already ask about both kinds, for each query.

**Cost.** A commit that states its count waits for one more tick.

**What the first fix broke.** A node of 0.6.0 refuses the clause, so the new command failed during an upgrade, as a model testing the operator's tools found. On that refusal it now asks for the staged table's count itself, and commits without the clause.
That was tried against a real node of 0.6.0, and has no test in the build, which has no such node.

**Tests.** `ChangingTablesTest.aCommitThatStatesItsRowsNeedsJustSoManyAndMayBeRepeated`, and `WitnessTest.aProofRefusesTheReplacementsThatWereBegunBeforeTheLoss`.
