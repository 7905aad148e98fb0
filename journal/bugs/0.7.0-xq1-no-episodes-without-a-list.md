# XQ1: behind a receiver that refuses to list its alerts, a later outage pages nobody

It is what is left of [Q1](0.7.0-q1-second-outage-pages-nobody.md). **Found by** a model reading the caveats of the manual.

**Cause.** A sink that has just begun on a node learns its alerts' [episodes](../episodes.md) from the receiver's list. With no list, a new label would double each alert that is firing, so it sends none.

**A fix that was not tried.** Keep each firing key's episode in the cluster's own state.

**Test.** `EpisodesTest.eachOutagePagesThoughTheReceiverRefusesToListItsAlerts`, which is expected to fail.
