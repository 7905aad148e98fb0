# N10: on a slow link, a subscription stands inside a window past its beat

It is open.

**Who found it.** A model fixing sinks, in simulator seed 2000009 at 04597806.

**How it shows.** One node's links were 271 ms slower each way, and its subscribers heard nothing for up to 1,000 ms, inside a large window. No result was wrong or lost.

**Cause.** Each piece of a large window takes a round trip to a replica, and `progress` cannot be sent inside the window's line. This is the case that [C43](c43-window-stands-in-a-partition.md) left.

**What was tried.** The same seed later stood for 1,600 ms in a window of under 4 kB, whose node was cut off from one replica while the others could not give it yet.
So for a while a line began only once the pieces that were asked for first had come, and the last `progress` was repeated until then. That was undone. Its test passed without it,
and no scene could be found in which it helped much. These are the longest breaks, in ms:

| Scene | Without it | With it |
|---|---|---|
| The marked test | 601 | 855 |
| 20,000 rows, at 65 kB/s to the subscriber's node | 407 | 343 |
| The same at 40 kB/s | 438 | 808 |
| 3,000 to 10,000 rows, at 15 to 40 kB/s | 114 | 114 |

Holding back only a window whose pieces had all been asked for gave the same figures in the last three.

For a window that passes the subscriber's allowance, C43 says why ending the subscription, sending blanks or fetching the whole window first would not do. A fix needs windows that are cut into several lines, which changes what clients read.
Blanks would not even serve clients that time bytes, since a binary frame states its length first and has no room for them.

**A slow disk does the same.** At 6c1abe47, seed 2000009 stood for 1,000 ms in a window of 5 kB, on a heap of 1 MB. A trace of the read shows one replica cut off and one that did not have the window yet.
The third answered the call that needs no disk, so the subscription was kept, but it gave no piece while its syncs took 638 ms. A piece that has left memory is read on the same queue as the syncs. Reading it beside them has not been tried. The seed is now a marked test, and no longer in the quick set.

**No exact rule was found that keeps the protocol.** These two were reasoned about for the slow disk, and not built.

| Way | Why not |
|---|---|
| Read pieces beside the syncs | A piece takes several calls, and each is slow on such a disk, so it only shortens the break. It also needs the archive's list of segments to be shared between threads |
| Begin no line until its window is whole on the node | That is exact, but only for windows within the subscriber's allowance. The seed's window has 5 kB, and its allowance may be 4 |

The check of such breaks now comes last in a run, so the marked seed is held to every other promise. Seed 3680015 passes at 042224fe, which does not show that its cause is gone.

**Test.** `LostPiecesTest.aSlowLinkMakesNoSubscriberMissTheBeat`, which is marked.
