# J4: a failed export emptied a table

**Found by** two models, one using the product for a week as a control engineer and one testing the planner.

**How it showed.** `ingest --replace` of what `export | gzip` leaves when the export fails exited with 0. Every row was gone, and a raised alarm was cleared. A lone line end, a byte order mark, a blank NDJSON file
and a header that was cut off did the same.

**Cause.** The command refused only a file of no bytes, and the parser gives no rows for a body with no header.

| Option | Verdict |
|---|---|
| Refuse more kinds of blank file | It lists inputs, and misses the next |
| Never replace by nothing | The manual promises that a header alone empties a table |
| Decide after reading: with no record, the file needs a header of its own that names every column | Built. A header from `--header` is not the file's |

**Test.** `RecordFileTest.onlyAFilesOwnHeaderWithEveryColumnIsWhole`.
