# H94: rows that land at once can stop a query that cannot be split

**Open.** A model found it by testing [H41's fix](h41-waits-that-are-not-cut.md) on other kinds of query.

**How it shows.** A node of 256 MiB ran an `INCREASE` for 50,000 meters, on a watermark that follows the data. `ingest` then sent a minute of their readings, 3 million rows, and the query stopped with "one step of it takes 27549308 bytes or more".
Release 0.5.0 gave the same figure. In the simulator the backlog of a 25 s stall does it too, and a burst also stops a grouped query with `ORDER BY`. The same stall on a watermark that follows arrival stopped neither, and a plain grouped query outlived all of these.

**Cause,** by reading. The rows of many windows land within one epoch, and these plans are not split by key. `BacklogPace` refuses rows only while a watermark stands still, and here it moves with them.

**What was weighed.** No fix was tried. To pace a moving watermark needs a bound on the rows of each epoch, which would slow every replay. To split the steps of an `INCREASE` by key would spread it as a grouped query is, but would not help `ORDER BY`.

**Test.** `HeldStateTest.norDoesOneStopAnIncrease`.
