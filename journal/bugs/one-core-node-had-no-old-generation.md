# A one-core node on a small heap had no old generation

**Who found it.** A model testing the second fix of [C50](c50-restart-on-a-far-smaller-heap.md).

**How it showed.** On one core and 128 MB of heap, nearly every collection was a full one. Each stopped the node for 0.1 to 0.4 s, every few seconds.

**Cause.** The launcher gave such a node `-XX:MaxNewSize=256m`, meant as a cap on the young generation's fifth of the heap. It overrides that ratio instead, so up to 256 MB the old generation had 64 KiB.

**Fix.** The launcher gives that flag only for a heap of 1 GiB or more, where it was measured.

**Test.** `LauncherHeapTest.aOneCoreNodeKeepsMostOfItsHeapForOldObjects`.

**Cost.** The launcher starts Java once more for a one-core node. Under 1 GiB, young collections are more frequent.
