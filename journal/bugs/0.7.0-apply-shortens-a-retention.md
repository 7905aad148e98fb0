# `apply` of rules that began as an export shortened a retention, and deleted records

**Found by** a model testing the operator's tools.

**How it showed.** An export has an `ALTER STREAM ... SET (retention)` for a stream whose retention was once lengthened. The operator later set 30 days, and put that in another file too. The next `apply` went back to the export's 5 seconds, and exited with 0.

**Cause.** Any such `ALTER` in the files counted as consent to delete records, and of two the last won.

| Option | Verdict |
|---|---|
| Ask for consent with `--afresh` | `--afresh '*'` is in many pipelines, and says nothing of records |
| `apply` never shortens a retention | Built. A file stays in use long after it was written, so nothing in it can be consent |

Two `ALTER`s with different retentions for one stream are refused too, so the order of files does not matter.

**Cost.** Shortening takes a statement by hand, and then the edit of the file.

**Test.** `BackfillTest.applyLengthensARetentionAndNeverShortensOne`.
