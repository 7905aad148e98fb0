# An alarm or a pattern went on without rows that it had been denied

**How it showed.** In a simulator seed with under 1 MB of memory, a pattern's first three matches were never given. A test then showed the same of alarms, whose code for this was as in 0.3.0:
an alarm missed 1,976 raises, with no mark.

**Cause.** Once a fold alone passed its step's limit on state, its queries were given no more rows, since the fold was about to be shed. But the shard first sheds any query whose work was broken off, and only then asks
whether it is too full. If that freed enough, the fold's other queries stayed, and lacked those rows.

**Fix.** A fold remembers that it denied rows (`FoldState.hasRoomFor`), and is then shed when its window closes, whatever room there is by then. Its forks work the step again, as after any shedding.

| Option | Why not |
|---|---|
| Look at the room before shedding the broken-off queries | The bystanders of one costly query would be split off with it, even when they had all their rows |
| Break off each query that was denied | Each would be reported alone, with no keys to cut the fold at |

**Tests.** `RetainedBytesTest.anAlarmThatWasDeniedReadingsNeverGoesOn` and `PatternLimitsTest.aPatternThatWasDeniedRowsNeverGoesOn`.
