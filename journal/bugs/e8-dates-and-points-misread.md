# E8: a date read from the wrong end, text read as points, and a point counted twice

It was on the first list of known bugs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `26-10-24` became 26 October 2024 | Only day-first and month-first were tried | Year-first is tried too, and if it fits as well, the file needs `--dates` | `RunCommandTest.aDateThatCouldBeginWithItsYearNeedsItsOrder` |
| A line inside a rejected point's string was stored as a reading | Only a bad point's first line was given up | It is given up to its end, by its quotes | `LineProtocolTest.theLinesInsideABadPointsStringAreNoPoints` |
| So was a line after an unescaped quote inside a string. An independent review found it | The string seemed to end at that quote | `BrokenStrings` goes by its last line, which is no point and closes a string that it did not open. The body is then read again, and each line back to the point that opened the string is rejected | `LineProtocolTest.theLinesInsideAStringWithUnescapedQuotesAreNoPoints`, `strayQuotesCostNoPointOutsideTheirString` |
| `1e-05` and `0.00001`, or `17i` and `17`, counted twice. So did a stamp in minutes and in seconds | Fingerprints were of the text | A number that is not in its plain spelling is put in it first | `PointFingerprintsTest` |

## Tried and left

- Giving up everything to the last closed string, where a later quote never closes, turned a body of 10,000 such lines into one rejected point. A test of the cost guard caught it. Such a point still gives up only its first line,
  since nothing shows where it was meant to end.
- The first fix only changed the fingerprints. An independent review showed that a body which 0.2.0 had taken then counted twice when it was retried after the upgrade. So such a point is also
  looked for as it was written. `KilledDataTest` holds that, with a point that 0.2.0 stored.
- Text with unescaped quotes can still pass for points if its last line is itself a point, a comment, or opens a string, or if the body is cut off inside it. Those bytes are also what a writer of separate points sends.
  Rejecting everything after a bad quote would cost a batch for each inch mark in a note.
- Names in another case still count as another point. Two columns may differ only in case, so folding them could take two readings for one.

## What was left

Both of these send bytes that a sound writer also sends.

- A point with no timestamp counted again when its body was retried. Since 0.4.0 it is [rejected while it may be a retry](../one-row-a-series-and-stamp.md#points-with-no-stamp).
- Text with unescaped quotes whose later lines are all sound points is read as those points. That is withdrawn as a bug: they are valid line protocol, and the line with the stray quote is rejected where operators see it.
  `LineProtocolTest.aStrayQuoteThatNothingClosesCostsOnlyItsOwnLine` holds that.

Streams from before release 0.4.0 at first kept the old rule for lines with no timestamp, so a retry still counted twice there, untold. From level 8 they follow the same rule as all others.
A writer that repeats a value then sees it rejected, until it adds a stamp or `unstamped=new`. `SeriesRuleTest.norDoesOneInAStreamFromAnEarlierRelease` shows that.

A correction of a point that a release before 0.4.0 took counts beside it. Only a hash of that whole line was kept, and the log's row has neither the nanoseconds nor which of its values were tags.
So the correction looks like any new point of that time. To reject them all would reject every collector's backlog at the upgrade, and all history that is ever loaded.

From level 8, those are rejected that are stamped while an earlier release had the stream, as its live points were. That begins an hour after the upgrade, when collectors have sent their backlogs (`SeriesRuleTest.aStampFromWhileAnEarlierReleaseFedTheStreamCannotBeChecked`).
From level 9, so are all earlier stamps, which covers corrections of history (`aCorrectionOfHistoryThatAnEarlierReleaseTookIsRefused`). The rejection is told, and history still loads as NDJSON or CSV.

What is left is a stated limit: a correction of a forecast, or one in that first hour. The old release kept only a hash of each whole line, for an hour. So whether the stream took `m a=1 T` or nothing, the voters' state is then the same,
and `m a=2 T` must get the same answer as a correction and as a new point. With T after the upgrade, to reject it is to reject every live reading. Nothing records which streams ever had points, so that would close every stream from before 0.4.0
to line protocol, and each of its collectors would lose all its data. With T in the backlog of the upgrade, it would lose that backlog for certain. Both were judged far worse than the rare double count.

## Cost

A real point that lies between a broken string and an unrelated stray quote is rejected with them.
Most files with two-digit years now need `--dates`. A body with a number that is not spelt plainly, such as `17i`, sends two fingerprints for each point, 32 bytes and not 16, though no point is remembered twice.
