# A derived stream's piece stopped its own reader

**How it showed.** In simulator seed 502 at c70c61ae, a query with `LAG` over a join was stopped on a heap of 1.1 MB, since one step took 90 kB.

**Cause.** A derived stream was cut into pieces by bytes alone. The join gave 591 rows in 1.9 kB, which made one batch, and each row took 152 bytes in the reader's partial.
A batch is folded whole, and that reader cannot be split by key.

**Tried.** Limiting a piece's bytes to a 160th of the heap changed nothing, since the rows are so small.

**Fix.** A piece has at most one row for each 256 bytes of the largest partial that the writing node allows. That is about 160,000 rows on a heap of 512 MiB, and 50,000 if state fills it.

**Test.** `SimulationTest.windowsKeepToTheirShareOfATinyMemory`, which passes at c70c61ae with this change alone, and `DerivedRowsTest`.

**What is left.** The 256 bytes are an estimate. A reader that makes more of each row, or one on a node with less room, can still be stopped.
