# XM3: one costly pattern makes a cheap one late (open)

**Found by** a model testing the queries under load.

**How it shows.** 2,000 meters stayed low under a pattern for sags with a `WITHIN` of an hour. A cheap pattern on the same columns was 171 s late after 200 s. When it read one more column, it was 0.1 s late.

**Cause.** Patterns with the same filter, key and columns share a fold, and a fold has one cost. `SplitRule.divide` first cuts it by key, which copies all its queries into each slice.

**Design.** A `Matcher` counts its own work and bytes. Report those for each query, and split off a pattern that has most of its fold's cost before any cut by key. That changes a rule of the log, so it needs a level. Nothing has been tried.

**Test.** A marked case of `ManyPatternsTest`. It shows that the two stay together in forks, and does not measure the delay.
