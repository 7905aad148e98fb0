# Files with numbered hours, and InfluxDB's annotated CSV

Both were refused, and no option helped.

**Hours from 1 to 24.** Exports disagree on the days when the clocks change. Some count 1 to 23 or 25, and others keep the clock's numbers and skip or repeat one. A file with 24 rows for such a day fits both, so `--hours` has the two values and no default.

**Annotations.** `--skip-lines` applied only below the header, and a line above it that was as wide as a record stopped the search. Now it applies there too. Such an export repeats its header for each table, so a file's line that equals the header is left out.
That is done only if some column is not text, since otherwise the line could be a record.

**Variants.** 71 variants of a CSV sample and 50 of an NDJSON one were read by `run` and over HTTP, and 12 of line protocol over HTTP. None was misread in silence. The one with bare CRs led to [a fault in comments](bugs/rejected-rows-unseen.md).
