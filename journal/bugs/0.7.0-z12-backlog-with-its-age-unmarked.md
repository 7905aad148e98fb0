# Z12. A backlog that gave its age landed unmarked

**Who found it.** A model that forced the leads which other tests had left.

**How it showed.** A window had 1,005 for about 5, untold. The backlog came in line protocol, or after another writer's upload that was an hour old.

**Cause.** Only the endpoint for records read `Request-Age`. And an age moved the start of the stream's delay back, from which the 10 minutes for backlogs were counted.

**Fix.** Both endpoints read it through `EarlierWait`. An age lengthens only a delay's end, so it no longer gives a notice for sound minutes either.

**Tests.** `DelaysToldTest.oneWritersOldBacklogHidesNoOthers`, and `LineWaitsTest`.
