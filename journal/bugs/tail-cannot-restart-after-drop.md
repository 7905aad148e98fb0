# `tail --cursor` could not start again once one of its queries had expired

A model that tested the clients found it. A running `tail` went on when one of its names was dropped and expired. The same command then failed at its next start, with "there is no query named".

**Cause.** The client excused an unknown name only if it had heard of its end in the same process.

**Fix.** The cursor file keeps each name's end, and the client takes those names as ended. A misspelt name still fails. That cost nothing.

**Test.** `ResumingTest.tailStartsAgainThoughOneOfItsQueriesHasEndedAndIsForgotten`.

## The fix hid a whole query

A model testing the connectors then found that `tail` and `kafka out` took "ended, and now unknown" for "nothing was missed". A later query of the name could come and expire while they were away, and nobody was told.

An ended cursor now gets 410 if the catalog remembers a later life, and `kafka out` asks in that way. It does so even if that query gave no result, since only its shard knows that. `EndedNamesTest` shows it.

That in turn stopped `kafka out` for a query that it had followed to its end, if the last definition had given no row. A model that tested the fix found it. The stored cursor still named the earlier life, so it is now stored at each end. `ExportListenerTest` shows it.
