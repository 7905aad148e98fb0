# E13: a follower gave nothing once its name came back on an earlier clock

## How it showed
An independent tester of the clients dropped a query on `accepted_at`, let its results expire, and created the name again on a watermark that follows the data. `kafka out` and `tail --cursor`
then ran on and gave none of its windows.

## Cause
Their cursors were of the old clock, years ahead of the new one. Only a subscription that stayed open was refused.

## Fix
`Start` refuses with 409 a cursor that is ahead of the name's clock, if the name has had an expired query on another. The test is `ResumingTest.aCursorOfANameThatCameBackOnAnEarlierClockIsRefused`.

## Still open
A cursor is only a time. Once the new clock has passed it, nothing tells it from one of the new query's own, and it is taken as that. So a follower that was stopped all through the old query's expiry and the
new one's catching up skips the new windows that end before its cursor (`ResumingTest.norDoesItSkipWindowsOnceThatClockHasPassedIt`).

Refusing every cursor that could be the old query's would refuse the new one's own followers too, each time they resume in that stretch, which was [a bug of its own](bug-w12-false-410.md). A fix needs cursors that name their query's life,
in the API and in what followers have stored.

## Cost
For such a name, `after` cannot be in the future.
