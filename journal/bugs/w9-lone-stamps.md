# W9: one wrong stamp ruined a replay or blinded its key, and sparse streams stuck

It was on the first list of known bugs.

**How it showed.** One row 20 hours ahead made 1,300 later rows late, in unmarked windows. One row a year ahead moved no watermark, but its meter then stayed at
150 V with no raise. Daily readings stopped the watermark for 100 days at the day of 25 hours.

**Causes.** `DataClock` had one threshold, `max_jump`: anything under it was believed on one row's word, and anything over it needed 100 rows. `NewestReadings` and
`SilenceAlarm` took any stamp for their key's newest.

**Fix.** The clock learns the stream's usual step (`Habits`), and the entry node cuts a request's stamps at unusual steps too.

- An unusual step within `max_jump` waits for backers (`Outliers`). Current rows that go on without it refute it.
- Three rising requests that span `max_jump` prove a hole, and a stream's steps may be twice its usual one.
- In a condition, a newest stamp that is not believed gives way to the key's next believable one. In a silence it waits (`EarlyStamps`).

The rule starts with the third edition. What is learnt is in the sequencer's snapshot.

**Rejected.**

| Option | Why not |
|---|---|
| Never believe a lone stamp | The manual says to end a replay with one later row |
| A default `max_jump` of 26 hours | Weekly readings stick in the same way |
| Keep an unbelieved reading from its alarm until the watermark reaches it | After a real hole, a real sag would wait for 100 rows |

**A hold that a wrong stamp begins** waited for the key's next reading, or for the watermark to get there. From the fourth edition the alarm notes where the data was. If the
watermark goes on for the length of the hold, and is still nearer to there than to the stamp, the hold counts from there and its change is marked. Clamping the stamp at once would
raise early after every real hole. A watermark on the clock needs none of this, since it reaches any stamp that counts within `max_ahead`.

**A hold that a wrong stamp ends** (N7) gave an early change with no mark. From the seventh edition that change is marked. Waiting for the watermark was rejected for the reason in the table. A change that
needs no hold stays unmarked, since the reading's value causes it, whatever its stamp. Sound stamps are marked too while they await belief. In eight replays of sparse readings, seven had no mark. One, with
30 meters that each sent its own requests, had 13 marked results before the stream had learnt its step. The five requests of 20 rows after a bulk load were marked as well.

**What is left.** A wrong stamp that is the last thing sent before a pause is believed. No rule can mend that while a later row
ends a replay: until the pause is over, the two logs are the same bytes. One needs the last windows closed and unmarked, and the other needs them open. A closed window is final,
and no line may follow `progress`, so it cannot be marked afterwards. The producer sees `"late"` in its reply, and a small `max_jump` keeps such a stamp from being believed.

A second look for a way out found none. The logs need not differ even after the pause, since a replay that has ended may be followed by late rows. Marking the windows that a pause closes would mark the last ones of sound
replays. Moving the watermark only as far as the open windows need would keep `progress`, silences and holds from reaching the row that was sent for them.

So the stamp is still believed, but from the seventh edition that ends in no silence. A later row counts if its window is open, and otherwise the query's subscribers get a notice of it from the query's [twin](../twins.md).
A notice has a cursor of its own, so it may follow `progress`.

**An independent review found four more ways.**

| Way | Fix |
|---|---|
| A wrong stamp in the middle of a body was believed at the next pause | The entry node leaves out a few far rows that 20 others follow |
| A dying meter's last stamp was wrong, and its silence never raised | Such stamps wait, and are not clamped, so that a real hole gives the same changes as before |
| A stall past the hold's bound counted as a pause | No pause runs while the stream's rows are delayed |
| 12 wrong rows outweighed 30 meters that sent 5 rows a request | The rows against a jump add up across requests |

**Tests.** `DataClockTest`, `MeasuredAlarmTest` and `ReportedTimeFaultsTest`. The believed stamp is in `WrongStampsTest`.

**Cost.** The windows that a far later row closes come 2 s later. An entry node sorts each request whose stamps span over a minute, where that was a day.

**After a restart, a replay's last row took over 20 s to close its windows.** The pause that it needs is four of the stream's usual intervals between requests, and the restart had counted as one.
From the seventh edition an interval with a stall in it is skipped. Forgetting the pace altogether was rejected, since a slow live stream would then believe a wrong stamp after 2 s.
