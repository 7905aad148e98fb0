# R10: `apply` accepts files that an empty cluster refuses

It is open.

**Found by** a model testing `apply` with generated rules.

**How it shows.** Files define a query and a sink that follows it, and are applied. The query is then taken out and pruned, or becomes a `DISTINCT ON`, while the sink stays in the files. `apply` accepts that. A cluster that does not have the sink refuses the same files, so they cannot rebuild the cluster.

**Cause.** A sink's query is checked when the sink is created, and evidently not when its definition is unchanged.

**What was tried.** No fix was built, since it was confirmed just before the release. A fix should check every sink in the files against the queries that the files leave.

**Tests.** `RulesAsCodeTest.filesWhoseSinkFollowsAQueryThatTheyPruneAreRefused` and the one after it. `GeneratedRules.hasSinkWithoutResults` avoids the case, and should go with the fix.
