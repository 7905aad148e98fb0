# B18: the advice for a line of units added a record of NULLs

**How it showed.** A Campbell Scientific logger's TOA5 file has four header lines, and the last begins with empty fields: `"","","Avg"`. It was refused with the advice `--null 'Avg'`, which made that line a record of NULLs.
`--skip-lines` looked only at the first field, so it could not name the line. Any row of units under a time column did the same.

**Cause.** The advice was chosen from the one field that failed, before the rest of its line had been read.

| Option | Verdict |
|---|---|
| Skip any line of words under a header | A guess. It could be a record whose values are all marks or mistakes |
| Let `--skip-lines` match the first field that is not empty | `--skip-lines m` would begin to drop records that it used to keep |
| Let its text begin with a separator for each empty field | Chosen. No earlier command changes its meaning |
| Know TOA5 by its first field | Chosen too, since the file says what it is. A line with a number or a time is still a record, in case someone has deleted the labels |

The parser now finishes the line before it advises. If the line begins with the word and has no value, the advice is the exact `--skip-lines`. A line that begins with text such as a meter's id never gets that advice, which would drop all of that meter's records.

**Tests.** `RecordFileTest.aLoggersHeaderOfFourLinesIsNoRecord` and `theAdviceForALineOfUnitsAddsNoRecord`.
