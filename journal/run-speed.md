# The speed of `run` over a large file

`run` took 5 to 29 times as long as DuckDB over 20 million readings in an 856 MB CSV file. The aim is twice.

## Where the time went

Of 1,660 samples, 770 were the full CSV parser, since the scanner served only requests. 270 were the main thread finding the ends of records a byte at a time, and 240 sorting parts that were already in order. The engine had 230.

| Change | Its samples, before and after |
|---|---|
| The scanner reads files too, unless they have null marks, notes, a stated decimal mark, or times in two fields. It reports the first decimal point, which the parts are judged by | 770, 215 |
| The splitter looks at single bytes only from the line of the first quote on, and counts lines by the word | 270, under 30 |
| A part that is in order is not sorted, and stretches of rows are copied together | 240, 105 |
| The next ticks are merged and encoded on another thread | 120 leave the main thread |
| A time in the usual ISO form is read without patterns. This serves requests too | None here, where a thousand rows share a stamp |

Rows are encoded as the very same bytes, so an `ingest` that was begun with 0.5.0 still goes on. `RegularScannerTest` compares both parsers on 60,000 damaged files.

## Result

One run each, side by side on four cores each of a busy machine. DuckDB 1.5.6's times leave out its start.

| Seconds, and CPU seconds | Before | After | DuckDB |
|---|---|---|---|
| An average and a minimum by feeder and minute | 12.1; 34 | 7.6; 22 | 3.0 |
| A filter that keeps one row in 1,000 | 10.3; 29 | 6.4; 19 | 1.9 |

So it is 2.5 to 3.4 times slower, and **misses the aim**. The parallel collector with a young generation of 512 MB gained under 5%.

## What is left

A row is still encoded three times: by the parser, for the scratch file, and for its tick. Passing whole chunks through would save about 40%, by the samples. It would change the bytes of `ingest`'s parts, and so needs a way to resume across releases.
The engine also starts only when every file has been read, since a bad record must be found before any result is written. DuckDB overlaps the two. NDJSON files still use the full parser.
