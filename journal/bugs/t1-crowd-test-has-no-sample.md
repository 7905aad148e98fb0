# T1: D1's test took a percentile of nothing

A model that ran the tests with real processes beside other load found it. In three runs of four, `CrowdTest.whatIsAcceptedIsAcknowledgedWithinTheBound` failed with `NoSuchElementException`. That is not its bug's reason, so the check of known bugs failed.

The test timed the acknowledgments of 3 s. Its node has one core, and when others used that core too, none came in that time. That delay is [D1](d1-refusals-and-ticks.md) itself.

The load now goes on until there is at least one acknowledgment to time, as it does in the test beside it. A run that had any before is unchanged, and so is the bound. The product did not change, so it cost nothing.
