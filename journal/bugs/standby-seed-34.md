# Standby seed 34: one large request on a tiny heap

Seed 34 of `StandbySimulationTest` failed the check of the memory account. The standby had no part in it.

A node had a heap of 1.26 MB, and the check let the account pass a limit by one piece, which it took to be 31,429 bytes. An NDJSON request of 40,246 bytes came while no other was in flight.
A node admits one such request whatever its size, or the producer could never go on, and counts it twice while it is parsed.

So the node did as designed, and the check's piece is too small for heaps of that size. We left the check as strict as it was. The seed passes now only because its timing has changed.
