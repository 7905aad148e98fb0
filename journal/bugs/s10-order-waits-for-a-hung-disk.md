# S10: `accept-loss` waited for a hung disk, and acted whenever it came back

**Found by** an independent tester of the operator's tools, who attacked the fix that saves an audit entry before such an order is given. With one node's syncs hanging, the command got no reply, and the loss was accepted 30 s later.

**Cause.** That fix put a write to disk before the order, with no deadline. `declare-lost` waited in the same place, after its check that the node is not running.

**Fix.** After 4 s the order is refused with 503 and is never given, and its entry is taken back. A reply waits no longer than that for the entry's removal either.

**Test.** `AccessTest.aWordThatAHungDiskHoldsUpIsRefusedAndDoesNotActLater` fails without the fix. Its first form cut the power while the slow sync was still under way, and so found an `_unconfirmed` entry. That can still happen, and says only that the order may have acted.

**Cost.** A secure cluster's node with such a disk takes neither order. Any other node does.
