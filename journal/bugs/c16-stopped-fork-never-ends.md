# C16: a stopped query's fork never ends on a much smaller heap

**How it showed.** An independent tester of the fix for [C6](c6-restores-without-room.md) restarted a node of 1,200 MB on 80 MB. A query of a million groups was stopped, but one slice tried to restore its checkpoint every 16 s
for good. It held the log back, its subscriber got no error, and `DROP` did not help. Before that fix the node did not come back at all.

**Cause.** A stop is dated at the fork's reach, so that [no delivered window is taken back](l3-stop-takes-back-windows.md). The fork must work up to there from its checkpoint, and the heap has no room for that.

**Fix.** The windows that it owes are in no file, and only a larger heap can make them. So nothing ends it unasked. The leader's `StuckForks` watches each fork's furthest result and its floor, and `status` names one
in which neither has moved for a minute. A loss that is accepted after that, and after its queries have left, finishes the fork. What it had not stored stays a gap, which readers are told as `data_lost`.

- It goes by progress, and not by failures. A fork can also stand still on reading its file, fetching another's, a full disk or a step that hangs.
- It waits 20 s after the operator's word, which may have been meant for a lost batch that the fork was waiting for.
- If one replica has stored everything, the fork finishes unasked. The others may be unable even to load their own checkpoints, and so would never look for a better one.
- A query over the lost results tried to read them for ever. It now stops, if its input has stopped and a loss was accepted since.

**Tests.** `FullHeapTest` has a dropped query, a stopped one with a reader, and a heap that grows again with every window kept. `PlacementControllerTest` has the order of the steps, and several replicas.
The marked test had asked for an end with no operator, which would have lost windows that a restart could still save. It now gives that word, and checks what a reader is told.

**A way not taken.** Restarting the shard from nothing, as for a lost checkpoint, rests on one replica's word, and would have had to make the others' good checkpoints void.

**Cost.** The log is held until an operator acts. A new leader counts the minute again.

## On three nodes the way out never opened

An independent tester of the core repeated the scene on three nodes. They ran out of heap 39 times in five minutes, with no line in their logs, and `status` never named the fork.

**Cause.** Fifteen seconds after each start, a leaving fork restored its checkpoint whatever its size. Heap dumps showed one of about 55 MB being restored or stepped on a heap of 80 MB. That work
is tried again when it finds no room, but any other thread that finds none ends the node. The minute needs every replica up. The last line of the log found no room either.

**Fix.** That last resort is only for windows that would fit in the room by themselves, and that bring it to half as much again at most. On an unchanged heap both always hold. The last line is made in advance.

**Test.** `RestoredForksTest.aStoppedForkThatIsLargerThanAllTheRoom...`. The line was seen on a real node, and has no test.

**Cost.** A checkpoint of over 40% of the heap, which might just have been restored, now needs a larger heap or an operator. On 80 MB a node can still run out of heap with restores that are within its share, which is [C50](c50-restart-on-a-far-smaller-heap.md).
