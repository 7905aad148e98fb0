# J7: a proved rollback was not told to every reader

**Found by** three models, testing the operator's tools, marks, and leftover leads.

**How it showed.** Subscribers that came back between the restart and a writer's proof heard nothing. Nor did the readers of a stream that a program's start-up statements had created again.

**Cause.** The loss ended at the restart, and a notice is passed over if it ends before the cursor. Streams that were created after the loss began were left out.

| Option | Verdict |
|---|---|
| Tell the exact stretch to each cursor whose witness is from before the proof | A cursor may have no witness, and each sink would have to store one |
| Make the notice `onward` | Every later subscriber of a plain window would be told for ever |
| Let the stretch reach to the tick of the proof, as a connector's does | Built, from level 10, for every live stream. Each cursor that was given out before the proof is behind its end |

A reader's own witness had the second hole too: it was not told for a query that began after the break. That stretch now reaches to the query's start.

**Cost.** The sound windows between the restart and the proof are in the notice too, and so are the queries that were really new in that time.

**Tests.** `WitnessTest.aWritersProofReachesReadersThatCameBackBeforeIt` and `bothProofsReachAStreamAndItsQueriesThatWereCreatedAgain`.
