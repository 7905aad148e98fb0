# H51: a slow clock won a tie in silence

**Found by** a model checking the promises, by reading.

**How it showed.** All three voters were shut down, one was declared lost, and one of the other two came back with a clock that was 10 minutes slow. The cluster took the slow time for good.
Every row with a right stamp then passed `max_ahead` and was late. No window was marked, and `status` named no clock.

**Cause.** Of two middle clocks `AgreedClock` takes the earlier, since time cannot go back. That choice then became the running time, which seemed to confirm it.

**Fix.** Until something has borne the choice out, the later clock is treated as a step forward that the leader doubts. So `status` tells of it, streams whose rows it makes late are marked,
and it is believed after 2 s if the producers' clocks agree with it and it is at most an hour.

Doubting every such tie would need no state. But then one fast meter could confirm one fast clock whenever a voter was down, although three voters had agreed on the time just before.

**A bug of the first fix.** A follower took the time as borne out only if its own clock agreed with the ticks. A model testing that fix had a node with a fast clock win a plain failover. It saw a tie, a gateway on its host confirmed its clock,
and the cluster jumped 10 minutes ahead. Now there is no tie if the chosen clock continues the ticks (`AgreedClockTest.norIsANewLeadersOwnFastClock...`).

**Limit.** If the lead changes before the tie is broken, or the shutdown lasted just as long as the clock is slow, that clock continues the ticks, and there is no doubt. Late rows are still told in notices.

**Test.** `SuspendTest.aSlowClockOfTheOnlyTwoVoters...`, which fails without the fix.
