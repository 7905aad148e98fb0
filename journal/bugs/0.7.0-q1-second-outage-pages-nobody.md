# Q1: a key's second outage paged nobody

**Found by** a model testing the clients and sinks.

**How it showed.** Meter 1 stayed out. Meter 7 was out, paged, and was resolved. Minutes later it was out again, and nobody was paged, with default settings on both sides.

**Cause.** Every raise of a key had the same labels. Alertmanager's `DedupStage.needsUpdate` notifies only if the firing alerts are no subset of those in its last notification. Without `send_resolved` it does not write that entry again when one alert of several ends. A second `MillraceNotice` met the same.

**Fix.** Each episode is an alert of its own. See [episodes](../episodes.md).

**Tests.** `EpisodesTest` and `EpisodesOfManyTest`, against a model of that stage, and `SinksOnAClusterTest.eachOutageOfAMeterPagesWhetherOrNotResolutionsAreSent` against Alertmanager itself.
