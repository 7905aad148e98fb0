# B4: an edit under an unchanged alarm kept it from clearing

**How it showed.** `GeneratedRulesTest`, seed 1, once alarms that can never clear were refused. `apply` raised a filter in a query, so that it hid every row that could clear the alarm above. The edit was accepted, though an empty cluster refused the same files.

**Cause.** `apply` compiled only the rules whose texts had changed.

**Fix.** It also compiles, as a trial, the unchanged rules above a changed one, and refuses if any is now faulty. To excuse that refusal in the test would have left the alarm raised for good.

**One trial.** That made three trials which could compile the same rules: for replacements, for unchanged readers and for sinks. There is now one, of the pending rules and all above them, which is made again only when
another rule must start afresh. It leaves backfills out. A request that replaces one rule and creates many now compiles the new ones twice, as one with a sink already did.

**A statement of its own.** A `CREATE OR REPLACE` of the query alone has no other rule's text at hand, and was accepted. The stored plans are enough, though: `AlarmsAbove` asks `AlarmFit` of each alarm above it, with the traits that the request would leave.
Three more of the kind were found on the way. An alarm could be created while such a replacement waited to take over, or earlier in its request, and two replacements could be harmless only one at a time.

| Where to ask | Verdict |
|---|---|
| In the sequencer | It would have no race. But it would solve conditions on every voter's loop, for thousands of alarms, and the solver would become a part of the log's format |
| In the compiler's snapshot | Every request would copy all waiting replacements and replaced rules |
| **After compiling** | Chosen. The loop gathers only the layers concerned, from a fresh view, and the queue judges them. A replacement takes a tick longer |

**Requests that cross.** Each was judged on a view that lacked the other, so both passed. That held for a new alarm or rule beside a replacement, for two replacements, and for an alarm beside a `DROP` and `CREATE` of its input.
The node now sends a `Premise`: the names that it judged, and a digest of the newest plans above and under them. The sequencer works the digest out again in the request's turn, and refuses if it differs. The node then compiles the request again, up to four times in all.

| What the sequencer compares | Verdict |
|---|---|
| The time of the last change to any layer | Not built. It needs stored state, and any two new alarms on results would refuse one another |
| A digest of all layers | Not built, for the second reason |
| **A digest of the layers concerned** | Chosen. It stores nothing, and only requests that could harm one another are judged twice |

A long request's premise is checked once, before its first instalment. Release 0.5.0 cannot read a premise, so requests can still cross until the upgrade is finalized, and `status` then names the alarm.
A `CASCADE` also used to excuse every alarm that its request had created before it. It now excuses only those that it drops.

**Tests.** `RulesAsCodeTest.anEditThatKeepsAnUnchangedAlarmFromClearingIsRefused`, the two after it, and `ReplacementsUnderAlarmsTest`. Its first crossing requests mostly passed without the fix too, since an idle leader gives each request a tick of its own. Behind a third request, eight of its nine cases fail without a premise.
