# W11: a node that was behind gave final answers

It was on the first list of known bugs.

## How it showed

A node was paused while a column was added, and woke when the others could not answer. It gave 400 for good records and for a good `CREATE QUERY`,
described the stream without the column, and said that it was ready. A restarted voter accepted subscriptions, and then left them in silence for seconds.

## The cause

An error was checked against a fresh tick, but was given as it stood if none came. The guard before that counted the time since the last tick, which old
ticks from the socket set back to nothing. A restarted voter got its view from the tree, and then queued its whole Raft log on the loop.

## The fix

- With no fresh tick, any bad body, and any statement whose compiling read the catalog, gets the retryable 503.
- A stream is described only after a fresh tick.
- After a second without ticks, a node is ready again only when a submission of its own has gone round within a second.
- A voter's view no longer [runs ahead of its Raft log](l7-two-histories.md), so it is not admitted, and opens no subscription, before its replay is done.
- The replay takes turns of 64 entries, so other requests are answered meanwhile.

## The test

`StaleNodeTest`.

## The cost

Describing a stream takes a tick, and needs a leader. Without one, a body that is really bad is told so only when it is sent again.
