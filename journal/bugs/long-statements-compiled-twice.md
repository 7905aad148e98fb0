# A long registration was compiled on a second node, after its answer

**How it showed.** In a profile of the load's first seconds on twelve one-core nodes, one node spent half of its core compiling SQL, for 10 s after 40,000 queries had been registered. Its folds were the last of each second.

**Cause.** The client allows a millisecond for each 1,000 bytes of statements. One core took longer, and a node that has said nothing for so long counts as silent, so a copy went to another at once. The copy's number made it harmless, but only once it had been compiled.

**Fix.** For statements of over 100 kB the client probes the node instead, and sends a copy only if the probe fails or the node is not ready. A copy would start later than the first, so it cannot beat a node that is well.

**Test.** `MillraceClientTest.longStatementsGoToASecondNodeOnlyOnceTheFirstIsSilent`.
