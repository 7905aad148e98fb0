# B11: a SELECT added up marked windows with no notice

**Found by** a model reading the manual for what is wrong by default. A misread register marked one window of an `INCREASE`, and `SELECT SUM(wh)` gave 329 for 30 with no word.

**Cause.** `partial` and `gap` are columns, so only an answer that selects them shows them.

**Fix.** `HiddenMarks` watches the rows of a scan, and gives one notice for each kind of mark that the answer hides. HTTP, `millrace sql`, the PostgreSQL protocol, the Java client and the console all show a `SELECT`'s notices already.

| When to spare the notice | Verdict |
|---|---|
| The statement names the column anywhere | The first idea, and wrong. `SELECT SUM(wh) FROM (SELECT * FROM used)` names it, and so does `ORDER BY gap`, but neither shows it |
| No row of the window passes the filter | Wrong. `WHERE wh < 100` drops the very value that is in doubt |
| The window is outside the range that is scanned | Too little. `WHERE window_start >= X` scans the partial window that ends at X, and is the usual way to leave it out |
| An output that reaches the answer is made of the column, or the conditions on the window's own columns leave the window out | Chosen. |

**Two holes,** which a model found by testing that fix. Each gave a wrong sum with no notice.

- A `SELECT` above a subquery counted every column that it filtered by as shown, so `WHERE NOT gap OR meter = 1` spared the notice. `Wanted` now takes its conditions down to the scan, where they are judged like the scan's own. It takes none through a `LIMIT`, an `OFFSET` or an aggregate.
- `SELECT SUM(wh), MAX(gap) FROM used WHERE wh < 100` gave 24 and false, since the filter dropped the marked window's only row. A selected mark is now told too, if no row of its window meets the conditions.

**What is not exact.** Any use of the column in an output counts as showing it, even `COUNT(gap)`. So does selecting it where a `HAVING` on an aggregate, or a `LIMIT`, drops the row.
A scan reads up to a batch of rows past a `LIMIT`, so the notice can name a window that the answer stopped short of.

**Cost.** Two passes over a column of each batch, until both marks have been told.

**Tests.** `SelectedMarksTest`, and the editor's in `names.test.js`.
