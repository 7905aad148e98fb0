# J10: a repeated header became a row of a table of texts

**Found by** a model using the product for a week as a control engineer.

**How it showed.** Two exports were joined, and the second's header became a meter named `serial`. With a byte order mark before it, a header was refused where it should have been passed over.

**Cause.** A repeated header was passed over only if some column was not text, since otherwise it could be a record.

| The line | Now |
|---|---|
| Repeats a file's header of several names exactly | It is passed over. Nobody means that as a record, and the manual says that joined files read |
| Does so, and the first header had a title | Refused. A model testing the first fix found the second file's title as a row. Titles may differ, as by their dates, so they cannot be matched |
| Has at least two of the names, and more of them than other fields | Refused. The rows after it may have their columns swapped |
| Repeats the name of a file's only column | Refused, since it may well be either |
| Has several names, in a request | Refused, as it is when a column is not text |

A byte order mark at the start of any line is dropped, which also keeps it out of a key when files with no header are joined.

**Cost.** Where all columns are text, a request's records have their first field looked up among the names, and a file's have most of theirs. Other bodies test one byte of each record.

**Tests.** `RecordFileTest.theHeaderOfAJoinedFileOfTextsIsNoRecord` and `theHeaderOfAJoinedFileMayHaveAByteOrderMark`.
