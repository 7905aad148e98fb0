# A derived stream's piece stopped its own reader

**How it showed.** In simulator seed 502 at c70c61ae, a query with `LAG` over a join was stopped on a heap of 1.1 MB, since one step took 90 kB.

**Cause.** A derived stream was cut into pieces by bytes alone. The join gave 591 rows in 1.9 kB, which made one batch, and each row took 152 bytes in the reader's partial.
A batch is folded whole, and that reader cannot be split by key.

**Tried.** Limiting a piece's bytes to a 160th of the heap changed nothing, since the rows are so small.

**Fix.** A piece has at most one row for each 256 bytes of the largest partial that the writing node allows. That is about 160,000 rows on a heap of 512 MiB, and 50,000 if state fills it.

**Test.** `SimulationTest.windowsKeepToTheirShareOfATinyMemory`, which passes at c70c61ae with this change alone, and `DerivedRowsTest`.

## Readers that make more of a row

**Found by** a model auditing the journal, since the 256 bytes were an estimate.

**How it showed.** One input of a union was held back, and 200 small windows of the other then went in one or two pieces. A reader with 100 aggregates and `ORDER BY` was stopped for a step of 17 MB, on a heap of 32 MB.
So was one with ten `MAX`es of a text of 2 kB. Wide rows alone did not show it, and nor did a reader that only computes columns: that holds its inputs once, and computes as its window closes.

**Fix.** `RowWeight` works out from each reader's plan what its partial takes for a row: so much for each value, and so many copies of the row's own bytes. A backlog is cut between two windows, once the piece has a second of them and weighs half the limit of a step that cannot be split.
That limit goes by the heap alone. The old one fell as state grew, so it could be lower when the piece was folded than when it was cut.

**The first fix slowed other readers.** It cut pieces by weight anywhere. A model testing it grouped one reader by a `CASE` of 300 labels, which were all counted. Pieces fell to 300 rows, and every reader of that query fell ever further behind, even after a `DROP`.
Now a `CASE` weighs as its longest label, only live readers count, and no window or second is cut up for a reader's sake (`DerivedMemoryTest.aHeavyReaderDoesNotSlowTheOthers`).

**Tests.** `DerivedMemoryTest.aReaderWithManyAggregatesOutlivesABacklog` and `soDoesOneThatCopiesWideRows`. Both failed before.

**Cost.** Pieces are smaller on small heaps: at most about 50,000 rows on 512 MiB. From 2 GiB the limit of 1 MiB comes first, as it did. Under a very heavy reader, a backlog goes in at a second of windows a tick.

**Texts from a joined table** were not weighed, since a plan does not say how long they are. A model reading the fix saw that, and `DerivedMemoryTest.andOneThatTakesLongTextsFromATable` showed a reader stopped for a step of 8 MB.
A table now knows the longest text of each column, and readers are weighed again when that changes. A table that the writer lacks counts as holding any text.

## The watermark's row

An alarm on `RAISED` learns of the watermark by a row that its stream's writer adds. Another writer would not know of that row, so no piece may end just after it and before its window's end.
The row was therefore left out unless the windows would surely fit in the piece, by a guess that a value grows at most tenfold. Now a piece that has the last row of a window always goes past that window's end,
so the row is always added. `DerivedRowsTest.aPieceNeverEndsBetweenAWindowsLastRowAndItsEnd` shows it.
