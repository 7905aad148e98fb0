# N10: on a slow link, a subscription stands inside a window past its beat

It is open for windows that need several rounds of pieces.

**Who found it.** A model fixing sinks, in simulator seed 2000009 at 04597806.

**How it shows.** One node's links were 271 ms slower each way, and its subscribers heard nothing for up to 1,000 ms, inside a large window. No result was wrong or lost.

**Cause.** Each piece of a large window takes a round trip to a replica, and `progress` cannot be sent inside the window's line. This is the case that [C43](c43-window-stands-in-a-partition.md) left.

**What was tried.** The same seed later stood for 1,600 ms in a window of under 4 kB, whose node was cut off from one replica while the others could not give it yet.
So a line now begins only once the pieces that were asked for first have come, and the last `progress` is repeated until then. That takes no more memory,
but a large window's first bytes leave a little later. It does not help a subscription that has had no `progress` yet.

That change has little to show for it. Seed 2000009 fails without it and passes with it, but takes another course. `LostPiecesTest.progressGoesOnWhile...` passes without it too, and the break in the marked scene grew from 601 to 855 ms.

For a window that passes the subscriber's allowance, C43 says why ending the subscription, sending blanks or fetching the whole window first would not do. A fix needs windows that are cut into several lines, which changes what clients read.
Blanks would not even serve clients that time bytes, since a binary frame states its length first and has no room for them.

**Test.** `LostPiecesTest.aSlowLinkMakesNoSubscriberMissTheBeat`, which is marked.
