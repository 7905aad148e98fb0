# While no record got through, alerts heard that nothing had happened

**Who found it.** A model that tested the core of 0.6.0.

**How it showed.** All disks were full, or the serving node was dead, through a sag of 40 s. Subscribers of an alert and of two alarms on records got only ordinary progress.

**Cause.** A delayed row is only given later by such a query, so it got no notice. That is true of a hiccup, and not of an outage.

**Options.** A notice for every stall would have sinks page for each restart of a node.

**Fix.** From level 10 they get the `delayed` notices of any stall that lasts about 2 s, from its start.

**What is left (XZ14).** `GET /v1/alarms` has no mark meanwhile. Its `gap` is also read by sinks, so to set it needs a look at what they then resolve.

**Test.** `DelaysToldTest.anAlertHearsOfAStallThatGoesOn`.
