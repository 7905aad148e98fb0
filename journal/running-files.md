# Running queries over files

## The problem

A rule has to be tried on history before it is trusted. But the engine's results are a function of a log, and a file is not one: it has
no `accepted_at`, and meter exports are often sorted by meter and not by time.

## What stands in for the log's clock

| Option | Why not, or why |
|---|---|
| Treat the file as `ingest` does: requests of 4 MiB, accepted now | Windows and silence on `accepted_at` would mean nothing, and which rows are late would depend on where the file is cut |
| Accept each row at the highest stamp so far | Streams, but in a file sorted by meter every meter after the first is late, and one wrong clock ruins the rest |
| The same behind a buffer that reorders | Right for small files and wrong for large ones, which is the worst kind of fault |
| Sort all rows by time first | Chosen. It is right for any order, merges several files and tables' changes for nothing, and finds a bad record before any result is written |

The first three were rejected on these arguments and not built. The sort costs a scratch file, and no result comes until all is read. Parts
are parsed and sorted on up to six threads, and a part that follows on from the one before extends its run, so a sorted file is one run.
A 1 GB file cut into 20 interleaving stretches took 12.5 s against 13.8 s in order, which is within the noise of a box with a load of 55,
and gave the same 97,776 rows.

## Ticks

A tick for each instant is exact, but a file of 2M records at 2M instants took 13 s, as long as 23.5M records at 23,500 instants. So
`Precision` finds the coarsest grain that changes no result: the common grain of the windows, unless something reads `accepted_at` or has
a timer on the log's clock. A test runs four kinds of query on three clocks alone, and again beside a query that forces single
instants, and compares the rows.

## The end of the file

Running the clock far on closes the last windows, but would also raise every silence alarm and end every hold. So alarms are ended at the
last record, later by their watermark's delay, and only queries see the far future. `--until` is for those who want the clock to go on.

## Parsing

Times go through regular expressions. Remembering the time in the row above took the 1 GB run from 59 s of CPU to 30 s, in one run each.
The optimising compiler made `ingest` of a 42 kB file take 1.2 s of CPU against 0.8 s, so the launcher turns it on only when an argument
names a file of over 10 MB.

A request's time with no offset is in UTC and its digits are milliseconds, which a program's author reads once in the manual. A file's
user reads nothing, and a spreadsheet's day 46418 went in silently as 46 s after 1970. So a file has its own dialect, which refuses what is
in doubt. That needs options, so `ingest` now parses on the client and sends binary rows; the other way was to pass a dialect in every request.

101 respellings of two small files showed no silent misreading. They did show refusals that named no remedy (`1,200` and `1 200` as whole
numbers), and two that were needless: a typeset minus, and numbers as JSON strings. A totals row, a row of units, `(3)` and a JSON array
are still refused, by line and value.

## Resuming an ingest

Producer numbers could resume only 64 requests, for a day. A local file of state would be wrong whenever the command dies between the
acknowledgment and the write, unless it leans on those numbers again, and it cannot tell one cluster from another. The cluster already
keeps a position for each source and moves it with the rows, so `ingest` uses that: the count of parts and a checksum of their text. A file
is known by its first part, so it can be moved, or mended further down.

The position is cleared after the count is printed, or else sending a file twice on purpose would do nothing and the table of sources would
fill. Killed three times with `kill -9` (at 1.9M, 4.9M and 7.4M records), a 1 GB file ended with exactly its 23,500,000 records.
