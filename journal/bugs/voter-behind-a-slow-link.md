# A voter behind a slow link stood still half of the time

With 6 s of delay towards one voter, its view moved for 6 s and then stood still for 6. `AccessTest` had happened to look during the first half, until
[quicker ticks](../rounds.md) changed the phase.

A voter takes no tick from the tree that its Raft log lacks, unless the tree has been ahead for 800 ms. Raft reached this one once in each round trip, which began that wait afresh.
The ticks that came meanwhile were dropped, and asking for them again took another round trip.

`WithheldTicks` now keeps up to 256 of them, or 1 MiB. They are used only as the start of a later run whose checksum proves them, so one from a lost end of the log is never applied.
`PaceTest.aVoterBehindASlowLinkTrailsSteadily` fails without it.
