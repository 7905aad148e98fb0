# N31: a node can give more than 800 series of metrics (open)

**Who found it.** A model checking the promises, which counted 951 where the manual says at most about 800.

**Cause.** `stage_age_seconds` has 23 series for each of 7 stages in each lane that has had work, and there are 6 lanes, or 9 with data of 0.1.0.

**It is no regression.** With a subscriber and a query in each of the 6 lanes, a real node of 0.4.0 gave 1,195 series, and so did one of this release. The number depends on no query's, stream's or user's name.

| Way to keep to 800 | Why not |
|---|---|
| Fewer buckets, or fewer lanes | Either takes away series that 0.4.0 gives, and that users' charts and the benchmark's account of delays read |
| Leave out the buckets that are empty | Sums over nodes or lanes by `le` would be wrong |

For a time the manual's figure was raised to 1,500, which only weakened the promise.

**Test.** `MetricsCountTest` is marked for it.
