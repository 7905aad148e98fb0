# R10: `apply` accepts files that an empty cluster refuses

**Found by** a model testing `apply` with generated rules.

**How it shows.** Files define a query and a sink that follows it, and are applied. The query is then taken out and pruned, or becomes a `DISTINCT ON`, while the sink stays in the files. `apply` accepts that. A cluster that does not have the sink refuses the same files, so they cannot rebuild the cluster.

**Cause.** A sink's query is checked when the sink is created, and not when its definition is unchanged.

**Fix.** `Difference` checks each sink of the files that stays with its query against what the files leave. It compiles the pending rules for that only if such a query is new or starts afresh. Sending the unchanged sink to the sequencer again was the other way, but only an administrator may do that.

**Tests.** `RulesAsCodeTest.filesWhoseSinkFollowsAQueryThatTheyPruneAreRefused` and the one after it. `GeneratedRulesTest` no longer avoids the case.
