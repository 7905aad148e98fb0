# N35: a stopping node kept rows out of windows that had no mark

**Who found it.** A model testing the planned stop of [N20](n20-posts-overlap-at-a-failure.md). Release 0.4.0 has it too.

**How it showed.** A node with 400 subscribers got SIGTERM. A gateway that knew only that node could send nothing, its windows had 3 rows of 10 and no mark, and an alarm was raised falsely.

**Cause.** The node closed its port, and then took 2 s to cut off its subscribers. Meanwhile it went on telling the leader that it held up no rows.

**Fix.** A node that producers may be using counts as having an unanswered request from when it closes its port. For a drained node, that ends when it lets its producers go.

**Test.** `AbsentNodesTest.rowsCountAsHeldUp...`.

**Cost.** Such a stop was already told as a delay, from the process's end. With 400 subscribers, that delay now lasts 10 s and not 6, even if the producers had gone to another node at once. With few clients it is as before.
