# B17: a new sink misses a shelf, and seed 1000249

**The seed** had shown an Alertmanager sink whose last word on a shelved key was that it fires. Its commit was not recorded. It passes at each of 12 more commits from that morning, between 81247d3e and 8bdb29f9, so its own course is still untraced.

**A fault with the same symptom** was then found by reading the code for a way in which a sink could miss an order for good. A shard acts on an order only when its epoch closes. A sink reads the shelves at once, and again after each `SHELVE` that the view has noted for it. An order that came before the sink existed is noted for none.
So if a sink was created within the epoch of a `SHELVE`, which is up to a second, its first read lacked the shelf and it never read again. It fired the key at every refresh. The existing test sent both statements in one request, which passes.

Whether this is what the seed met is not known. `OR REPLACE` and pauses, which its record mentions, are not needed for it.

**Fix.** A new sink's first read of an older alarm waits for the epoch's end, which can delay its first post by a second. Waiting only if the view has an order in that epoch worked too, but a view that came from a snapshot does not know.

**Test.** `PagingTest.aKeyThatWasShelvedJustBeforeTheSinkWasCreatedPagesNobody`, of which three cases in four failed.
