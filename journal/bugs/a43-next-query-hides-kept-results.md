# A43: a name's next query with a shorter retention hides the earlier one's results

**Found by** a model testing results and their retention. Release 0.4.0 does the same.

**How it showed.** A query that kept its results for 24 hours was dropped, and created again with a retention of 2 s. Once the new one's first result had expired, a cursor in the old one got 410.
A paused sink got one `lost` notice over both, and never the old results or their `ends_at`. `CREATE OR REPLACE` did the same.

**Cause.** `RetentionCheck` refused a cursor if any later life had lost a result, and a sink then jumped past that result. Both took a name's results to expire oldest first.

**Fix.** Where a life has a shorter retention than the one before it, the check first seeks a kept result in the earlier ones. If there is one, the subscription begins, and ends in `past_retention` where the deleted results were.
A `progress` line comes before that error, so that a `SELECT` which ends in the earlier life is known to be whole. A sink passes only the deleted results that come next.

**Cost.** In that case the error comes as a line, and not as status 410. `kept`, and a `SELECT` with no lower bound, still begin after the last deleted result.
A `SELECT` whose bounds hold no result at all is refused as before. The error can overtake a large window that is still being fetched, and a cursor then gets that window when it resumes.

**Tests.** `ShorterRetentionTest`. `QueryLivesTest.anExpiredLifeBetweenTwoKeptOnesIsNotSkipped` had asserted the refusal. It now expects the kept results, then the error, and 410 on resuming.
