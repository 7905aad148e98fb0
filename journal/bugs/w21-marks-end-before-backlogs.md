# W21: marks ended while a producer was still catching up

**How it showed.** An independent tester of the core paused all nodes for 25 s. A gateway that caught up at twice real time then left 14 windows short and raised an alarm, with no mark.
On a watermark that follows the data, 8 s were enough. A tester of the clients saw the same in `kafka in`, whose requests had a quiet partition's fresh rows beside a busy one's backlog.

**Cause.** The only sign of a backlog was a request whose newest row a hold had saved from being over 2 s late. There was none once the hold had passed its bound, on a data watermark,
in a mixed request, or in a slow producer's last 2 s.

**Fix.** While a stream is held or marked, `Backlogs` follows each producer's rows that were measured since the hold began and are behind the clock's watermark. Each 0.1 s that they gain is a sign.
It goes by each request's mean, and by the oldest row of each half second, so that the slowest of several sources under one name counts.

From the fifth edition such signs also lengthen a stall's mark on windows on `accepted_at`, in which the backlog lands.

**Data that always runs behind the clock** was not held at all, as a test of that fix showed. A hold stopped only the clock, which such a watermark is far from. With stamps 10 s old, a pause of one node
for 6 s left 7 windows short and unmarked. From the fifth edition a hold stops the watermark itself, unless the data is a replay. A backlog is then measured against the stream's own lag.
That froze a backfill of the last day too. An independent tester paused one node for 8 s, and the windows that piled up stopped the query for good.
So a held watermark now trails the data by what live data could have gained in the hold (`BacklogsTest.aHoldDoesNotPileUpTheWindowsOfABackfill`). Letting it go with marks was rejected, since a mark covers every window
that starts before the present, which is all the rest of the backfill.

| Rejected | Why |
|---|---|
| Any late row that was stamped inside the spell | The spell grows with it, so one steady straggler would mark its stream for good |
| A producer's first late request | So would many meters that each send one |
| Following every producer that is late in a spell | Landed first. An independent tester's meters uploaded their old readings in two requests each, and kept a stream marked for good after one pause. Now only one with rows from before the stall's end is followed |

**A producer that gains nothing for 2.5 s** looked like a straggler, so the marks ended and its later windows were short. An independent tester met that on crowded cores, `kafka in` too.
Pace cannot tell the two apart, but history can. `Setbacks` remembers how late each producer's rows usually are, as a set of bands, and any other lateness after a stall is a sign. Bands and not a maximum, since one meter
with a stopped clock would then hide its gateway's backlog. The view has each stream's bands, for a node that restarted or never saw the producer. On a watermark that follows the data, a hold hides who would be late, so ticks now say where it would be (`MoveHeldBack`).

**A producer that moved** to a node which had once seen it was not followed there, and any that was new to a node was, which let meters behind a balancer keep a stream marked for 80 s. Another tester found both.
The view now names who is behind (`Laggards`). While anyone is, a newcomer with unusual lateness is followed too, which covers a new id.

**A second outage of over 20 s** begins a new hold, and rows from before that were taken for stragglers'. The same tester found it. One who is followed now keeps the bound that it began with, or has none.
Its test showed that a node told the view of only one band of those that came together.

A tester of this rule found three needless spells that it had brought.

| How it showed | Fix |
|---|---|
| After an upgrade, steady stragglers kept their stream marked, since no lateness had been kept | For a minute after the sixth edition begins, older streams go by gains alone. This was checked on real processes, and has no test here |
| Meters that share a stamp each looked behind with their first request | A producer must be behind by more than its own step |
| In a fleet with 3% of late readings, meters that one pause had delayed began new holds a minute later | A setback ends with its spell, or after 10 s of silence. Lateness that is usual for the stream takes two requests on end |
| The 10 minutes renewed themselves, since one that was given up was still named | It stays known as given up, and a name counts only for 10 minutes after the stall |

| Rejected | Why |
|---|---|
| No limit for one that never gains | A clock that the same outage set back would mark its stream for good. The limit is 10 minutes |
| Waiting 10 s after any request that is behind | Each meter's one retry would lengthen every hold by that |
| Judging a data watermark's rows by the clock alone | Readings that share a stamp for 15 minutes would all look behind after any hiccup |
| Learning nothing during a spell | A straggler that began in the stall kept the hold going (`HeldUpRowsTest.stragglersDoNotKeepAHoldGoing`) |

**Open.** With no watermark, or one with a long delay, no stamp tells a backlog from a real burst. Its windows count truly what was accepted, but are marked for only 3 s (`BacklogsTest.soAreThoseOfAStreamWithNoWatermark`).
Counting each producer's usual rows in the sequencer, and marking while one makes up its shortfall, landed and was undone. A tester's 300 meters that sent at random kept a stream marked for 49 s after a pause of 1 s, and held a real alarm back.
Following only steady producers that had fallen silent mended that case, but was not tested enough to keep.

A backlog whose requests are over 2 s apart lets the marks lapse (`norWhenItsRequestsAreFiveSecondsApart`, `norWhenABalancerSpreadsItsSlowRequests`). Two fixes landed and were undone. Waiting up to 10 s for its next request gave `lost` lines that the promise
checker found no cause for. Letting a named producer bring back a lapsed spell let one gateway's stragglers begin 38 holds in 5 minutes. So a setback now only lengthens a spell.

On measured time, two producers still look like stragglers: one that gains nothing for 10 minutes (`norWhenItGainsNothingForOverTenMinutes`), and one that gains nothing while no later than some of its rows
already were (`norWhenItGainsNothingAndSomeOfItsRowsWereAlreadyThatLate`). To follow either would let a slow clock mark its stream for good.

**Test.** `BacklogsTest`.

**Cost.** Holds and marks last until the slowest producer has caught up. One that never does, or a straggler that first shows in a stall, marks its stream for 10 minutes. A node follows up to 8,192 producers at once. A stream with late rows adds a change to a tick about every 30 s.

## Release 0.4.0: one rule in place of the guesses

Everything above followed producers at their entry nodes, by how late they were and whether they gained. Each fix needed another exception, and nine cases stayed open. `Backlogs`,
`Setbacks` and `Laggards` (479 lines) are gone. The sequencer now gets each request's sender and median stamp, and `SteadyProducers` applies the rule in docs/time.md. It needs no
hand-over between nodes, and survives a restart because it is in the voters' state. What it does not wait for is told in notices.

| Choice | Why |
|---|---|
| A steady producer is awaited again if it sends rows of the stall while the spell lasts | On a watermark that follows the data, a slow producer's first request may land before the quick one has moved the watermark, and so look on time |
| An address that does so is awaited until it has sent no late request for 15 s | Several producers may share it, and the quick one would release the slow one at once. To treat every address so would add 15 s to each hold of a lone producer with no id |
| Nothing is held until the watermark would pass an awaited producer's last stamp | Otherwise a stream with a delay of an hour would be held for 15 s after each hiccup, and so would one whose only producer had finished |
| Silence counts from the stall's last sign | Producers that wait for an absent node are silent for as long as it is away |
| Marks on `accepted_at` are lengthened second by second | Made at once, a mark of 10 minutes would hide the signs of the next stall |
| Waiting for an absent node adds no time for a backlog, but its return does | After `declare-lost` no backlog comes |
| The sender and the median go in a new submission, `StampedBatch` | Stored requests keep their components, and streams with no watermark pay nothing |

Of `BacklogsTest`'s 54 cases, 45 passed before. Six of the other nine now end whole or marked. These do not:

| Case | Now |
|---|---|
| A producer gains nothing for over 10 minutes | Told in notices |
| All producers of a watermark on the data stay behind together, and one then catches up. This was marked before | Told in notices. To judge them by the clock would mark a paced replay for 10 minutes after every pause |
| On `accepted_at`, the backlog lands later than as long again as the stall | Its windows count what was accepted, unmarked. No stamp tells it from a real burst. `alsoIfTheBacklogLandsOnlyAfterAWhile` stays marked as W21. A producer could be awaited until it has made up the rows of its former pace, but one that drops its rows in a stall never does, and would be marked for 10 minutes after each |

The first stall after an upgrade is the upgrade itself, when no producer is known to be steady yet. Its backlog gets the plain hold, and then notices.

**Cost.** With 1,000 producers and 200 requests in each 10 ms tick, applying a tick took 55 to 95 µs of CPU with the rule and 52 to 56 µs without, in three warm runs each on a busy machine. Each request of a
stream with a watermark adds 16 bytes to the Raft log. A steady producer that ends during a stall, or just before one, lengthens the hold by 15 s.

## Why the last case has no fix

Take two runs with the same stall, on a stream with no watermark. In the first, a gateway keeps the stall's rows, and sends them some time T after it. In the second, the gateway drops those rows, and at T its meters really send as many more.
The cluster gets the same bytes at the same moments in both, so it gives the same answer. The first run needs a mark at T, and the second must have none. T can be any time, so the only rule that is safe for the first marks every later window for good.

Only the producer knows which run it is in. It can say so by stamping its rows, and windows on that time are then right or told. The windows on `accepted_at` are exact in both runs, since they count what was accepted, and the short ones of the stall itself are marked.

## Release 0.6.0: the writer says which run it is in

A request may carry `Request-Age`, which is how long its rows have waited at their writer. If that reaches back into a stall of its stream, or into the marks that followed one, the node lengthens the marks. So they last until that writer has caught up.
The Java client counts from when it was given the request. The proof above stands for writers that send no age, and for rows that wait before they reach the client, as in a broker. That is a stated limit.

| Rejected | Why |
|---|---|
| Marking for any age | A bulk load over a slow link is always behind, and would mark a healthy cluster |
| An age only for requests that were given during the stall | Later ones queue behind those, and land in the same burst |
| An age on every request that has one | Such a head is decoded in full, which would slow a node just when it is overloaded. Once a second keeps a mark of 3 s going |

At first a writer that was always behind kept its stream marked, and its alarms held back, for good after one stall: each age reached into the marks that the last had made. An independent test by a model showed it with a pause of 1 s.
Now only rows that began to wait within 10 minutes of the stall's start count, which is the bound of every other backlog. Bounding their landing instead would have ended the marks of a true backlog that is slow.
The tests are `aWriterThatIsAlwaysBehindKeepsAStallsMarksForTenMinutesAtMost`, `BacklogsTest.alsoIfTheBacklogLandsOnlyAfterAWhileAndTellsItsAge` and `anAgeThatNoStallExplainsMarksNothing`.
