# E3: followers never got past a DROP and CREATE, or a replaced query

It was on the first list of known bugs.

## How it showed

After `DROP QUERY sag; CREATE QUERY sag ...`, `kafka out` and `tail --cursor` never gave the new query, however often they were restarted. After a stop and
`CREATE OR REPLACE`, `kafka out` exited with the old error at every start. And while `tail` caught up into a slow reader it saved no cursor, so a kill repeated thousands of windows.

## Cause

The node sends the new query's windows after the old one's last line, but the Java client took that line for the end of the name, and threw the rest away. No cursor moved
past it. `tail` saved its file only on a `progress` line, which waits behind the backlog.

## Fix

- In the compact form of a subscription, an `ends_at` or `error` line lists in `going_on` the names that have ended and have a later query. The client then keeps those live, so the subscription does not complete.
- A name that has ended is still asked for while others are live, so a later `CREATE` is followed too. It is left out only once the cluster refuses it as unknown or expired.
- A stop that has since been replaced goes to `onQueryRestarted`. `tail` and `kafka out` say so and go on. For other programs it goes to `onQueryError` as before, so it cannot pass unnoticed.
- `tail` saves every 100 ms, on a thread that printing cannot block.

## Tried and left

At first the line spoke only of its own name. An independent review found that a name which was created again later, and stayed quiet, then still counted as over, so `tail` ended with its other query.
`aSubscriptionWaitsForANameThatWasCreatedAgainAndIsQuiet` shows that.

An independent tester of the clients found the same again where the client resumed in between: the new reply began inside the new query, so it never said that the name went on.
Now an end counts only if the present reply has told of it, as it does again for a name with no later query. `aNameThatWasCreatedAgainAndIsQuietIsAwaitedAfterResuming` shows that.

`going_on` is not in plain NDJSON. Whether a name goes on depends on when one asks, and a plain line must be the same on every node for ever. A plain subscriber needs no such field, since
it just reads on.

## Tests

`SubscriptionTest.aNameIsFollowedFromQueryToQueryEvenOnceTheClusterHasForgottenIt`, and in `ResumingTest`: `tailGoesOnThroughADropAndACreate`, `tailGoesOnThroughAStopAndAReplacement` and
`tailSavesItsCursorWhileItsReaderIsStuck`.

One assertion of `resumesElsewhereAfterAnErrorASilenceAndABrokenLine` changed. It required the client to leave an ended name out when it resumes, which is this bug. It now requires that name, at its exact cursor.
For the same reason it now expects that name in `cursors()` until its end is told again, and its fake node tells it, as a real one does.

## Cost

A program that waits for a subscription to complete now waits on if the name was created again. `tail` may take 100 ms longer to exit.

## A replacement was reported as a drop

`kafka out` and `tail` said "was dropped" of a stopped query that had been replaced, since the cluster drops it to start its successor. The client now tells such an end to `onQueryReplaced`, which by default goes to
`onQueryEnded` as before. The test is `SubscriptionTest.aStoppedQueryThatIsReplacedIsNotSaidToBeDropped`.

## A query that was long gone ended the export

A reading of the code showed that `kafka out` asked for all its queries again after any failure of Kafka's. One that had been dropped and had expired gave 404, and the connector exited, though the others were live. It now leaves out
a query that it has written to its end, if the cluster no longer knows it. A new process cannot know that, and still refuses the name. The test is `KafkaOutTest.anExportThatStartsAfreshGoesOnWithoutAQueryThatIsLongGone`.
