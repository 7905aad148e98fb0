# T1: a test took a row's acknowledgment for a move of the watermark

**Found by** a full run of the tests, once in seven.

**How it showed.** `ResumingTest.norDoesItSkipWindowsUntoldOnceThatClockHasPassedIt` got the refusal "now names a query on an earlier clock" in place of a notice of loss.

**Cause.** The test sends a row that is stamped past its cursor, and then subscribes at once. If the node has just stalled, a [hold](../../docs/time.md#when-the-cluster-holds-rows-up) keeps the watermark at least 10 s behind that row for about 3 s.
The cursor is then still ahead of the query's clock, and the refusal is what the manual promises. Nothing is skipped either way.

**How it was forced.** A real node was paused for 0.5 s between the two rows. It listed a hold, had its watermark 10 s behind the cursor, and refused it. After the hold, the same cursor got the notice.

**Fix.** The test waits until the stream's watermark has reached the row. Its assertions are the same. The product did not change, so it cost nothing.
