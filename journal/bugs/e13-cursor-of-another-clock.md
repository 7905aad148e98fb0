# E13: a follower gave nothing once its name came back on an earlier clock

## How it showed
An independent tester of the clients dropped a query on `accepted_at`, let its results expire, and created the name again on a watermark that follows the data. `kafka out` and `tail --cursor`
then ran on and gave none of its windows.

## Cause
Their cursors were of the old clock, years ahead of the new one. Only a subscription that stayed open was refused.

## Fix
`Start` refuses with 409 a cursor that is ahead of the name's clock, if the name has had an expired query on another. The test is `ResumingTest.aCursorOfANameThatCameBackOnAnEarlierClockIsRefused`.

## Once the new clock has passed the cursor
A cursor was only a time, so it was then taken for one of the new query's own, and the new windows before it were skipped. Refusing every cursor that could be the old query's would refuse the new one's own
followers too, which was [a bug of its own](w12-false-410.md).

Cursors now [name their life](../notices.md#lives), and one of another life gets a `lost` notice for what it passes over. So does a bare one that the old query could have given
(`ResumingTest.norDoesItSkipWindowsUntoldOnceThatClockHasPassedIt`).

## Cost
For such a name, `after` cannot be in the future.
