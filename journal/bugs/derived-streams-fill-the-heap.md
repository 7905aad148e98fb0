# Many streams over one query's results passed the account

**Found by** a model reading the code for memory that has no bound.

**How it showed.** 200 different unions each read one query, which gave a window of 400 kB. On a simulated heap of 32 MB the windows took far more than their share.

**Cause.** Each derived stream has its own copy of a window. One of up to 2 MiB was taken whatever the room, and a cluster may have 10,000 inputs. The piece that was cut from it was in no account until it was admitted.

**Fix.** `DerivedRoom` gives each input an even part of 5% of the heap. Past that, any window follows the rules that large ones had: it is read ahead only into half of the room, and is not taken while the room is full.
A piece is charged as soon as it is cut, and is no larger than an even part while the room is full.

**Test.** `DerivedMemoryTest.manyStreamsOverOneQueryTakeItsWindowInTurn`, which failed before.

**Cost.** On a full node, a stream that needs more than its part waits at least 100 ms for its turn.
