# N10: on a slow link, a subscription stands inside a window past its beat

It is open.

**Who found it.** A model fixing sinks, in simulator seed 2000009 at 04597806.

**How it shows.** One node's links were 271 ms slower each way, and its subscribers heard nothing for up to 1,000 ms, inside a large window. No result was wrong or lost.

**Cause.** Each piece of a large window takes a round trip to a replica, and `progress` cannot be sent inside the window's line. This is the case that [C43](c43-window-stands-in-a-partition.md) left.

**What was tried.** It was traced, and no fix was built. C43 says why ending the subscription, sending blanks or fetching the whole window first would not do. A fix needs windows that are cut into several lines, which changes what clients read.
Blanks would not even serve clients that time bytes, since a binary frame states its length first and has no room for them.

**Test.** `LostPiecesTest.aSlowLinkMakesNoSubscriberMissTheBeat`, which is marked.
