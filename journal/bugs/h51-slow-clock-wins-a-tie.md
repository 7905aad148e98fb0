# H51: a slow clock won a tie in silence

**Found by** a model checking the promises, by reading.

**How it showed.** All three voters were shut down, one was declared lost, and one of the other two came back with a clock that was 10 minutes slow. The cluster took the slow time for good.
Every row with a right stamp then passed `max_ahead` and was late. No window was marked, and `status` named no clock.

**Cause.** Of two middle clocks `AgreedClock` takes the earlier, since time cannot go back. That choice then became the running time, which seemed to confirm it.

**Fix.** Until something has borne the choice out, the later clock is treated as a step forward that the leader doubts. So `status` tells of it, streams whose rows it makes late are marked,
and it is believed after 2 s if the producers' clocks agree with it and it is at most an hour.

Doubting every such tie would need no state. But then one fast meter could confirm one fast clock whenever a voter was down, although three voters had agreed on the time just before.

**Limit.** If the slow node takes over the lead before the tie is broken, the ticks that it has followed agree with its clock, and it has no doubt. Late rows are still told in notices.

**Test.** `SuspendTest.aSlowClockOfTheOnlyTwoVoters...`, which fails without the fix.
