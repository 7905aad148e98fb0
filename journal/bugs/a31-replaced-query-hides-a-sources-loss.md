# A31: a source's loss was not told for a query that had been replaced

**Found by** a model testing the connectors' reports of losses.

**How it showed.** A broker dropped messages while `mqtt in` was away, and a query on measured time was replaced meanwhile. Its sink and a running `tail` then got a notice that began at the replacement. So 7,300 of 10,500 lost rows were in no notice.
`DROP` and `CREATE` did the same.

**Cause.** A source tells of its loss long after that began. Notices were made only for the lives that a subscriber had yet to finish, and each life's begins at its own start.

**Fix.** A source's loss is also told for the name's earlier lives that ended during it. Not to cut the notice at the new life's start was simpler, but that life may read another stream, or be on another clock.

[The sink of a name that has no query by then](a36-dropped-querys-sink-misses-a-loss.md) was mended later.

**Cost.** Such a loss has a line for each life whose stretch differs.

**Tests.** The first two of `SourceLossesTest`.
