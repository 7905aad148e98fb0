# Q2: a sink of many left out a later alarm's backfill

**Found by** a model testing the clients and sinks. One testing the operator's tools found that a backfilled alarm could not be edited, by the same cause.

**How it showed.** The webhook got 2 of 12 changes, and no notice.

**Cause.** A query's `startsAt` was taken for the time of its `CREATE`, and a backfill moves it into the past. So the alarm looked older than the sink. The same inference was in the sink's reading of shelves and old notices, in the level at which a replacement is planned, and in the search for outdated queries.

| Option | Verdict |
|---|---|
| Log when each backfilled query was created, and ask that wherever an age is meant | Chosen. It is `Backdated`, from level 10 |
| Note the newest query's id in the sink | It would serve only sinks, and each earlier pattern of a sink would need an id too, in a record whose shape is fixed |

**What is left.** An alarm that was backfilled before level 10 has no such date, and still goes by its start.

**Tests.** `SinksOfManyTest.soIsOneWhoseBackfillBeginsBeforeTheSink`, and `BackdatedAlarmTest`.
