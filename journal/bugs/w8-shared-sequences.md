# W8: LAG and INCREASE depended on other users' queries

It was on the first list of known bugs.

**How it showed.** A new `LAG` query gave records from before its `starts_at`, and previous values that it had never seen, if anybody had a like query. `DROP` and
`CREATE` did not start afresh.

**Cause.** The hidden subquery was named by its content alone, so it was shared with its state.

**Fix.** Every subquery of a statement that has `LAG`, `INCREASE`, `TIME_WEIGHTED_AVG` or `SESSION` is named by its **cohort** too, which is the request that started
it. A repeat or a replacement reads the running query's cohort from the name of its derived stream, after a fresh tick. The sequencer's rules did not change.

Sharing the subquery and hiding older records in the reader was dropped on paper: the previous value, a counter's peak and a session's start all rest on the hidden records.

**Test.** `MetersTest.aNewQuerySeesNothingOfWhatALikeOneSawBeforeIt` and `queriesThatStartTogetherShareAndAReplacementGoesOn`.

**Cost.** Like queries from different requests each take a subquery and one of the 2,000 derived streams. Creating one waits for a further tick.
