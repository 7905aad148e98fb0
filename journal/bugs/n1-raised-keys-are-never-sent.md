# N1: raised keys were never sent, or lapsed, when some posts or one read failed

**Who found it.** A model reviewing the design. Two models testing the outputs showed it with a real Alertmanager.

| How it showed | Cause | Fix |
|---|---|---|
| With one post in 20 refused, 3,857 of 10,000 keys never arrived (`alerts-never-sent-if-some-posts-fail.py`) | Any failure ended the attempt, and the next refresh began at the first key | A refresh goes in the order of the keys' hashes, and the log keeps its place in `SinkNotes`. A post is also tried three times before the attempt ends |
| One refused read ended a busy sink's refreshes, while it said `running` (`busy-sink-stops-refreshing.py`) | The error waited in a field until there was nothing else to do | The read is tried again, beside the changes. A sink whose last whole refresh is 90 s old is `behind`, whatever the cause |
| A notice never fired after an outage of 5 minutes (`notice-never-fires-after-long-outage.py`) | Its retry kept its first dates | A notice has no dates, so it fires from when it arrives |

**A wrong first fix.** Alerts were cut again after a minute, or after any `SHELVE`, so a retry had another key and body. That broke a promise. Now a retry is always the same, and the refresh that follows fires any raise
that arrived too old. One case cannot have both: the same body would page for a key that has been shelved since. That post is given up. `PagingTest.aRetryIsTheSame...` had seven different tries before.

Announcing a new post in the log also ended a sink's failure, so a sink with a hung receiver said `running` for 10 s at a time. `aSinkIsFailingUntilAPostIsTaken` shows that.

**Why hashes.** A row's number would skip keys as others clear, and the encoding of keys does not sort as they do.

**Tests.** `PagingTest` posts to a model of Alertmanager under faults that last to the end. Without the fix, the cases `refusals` and `outages` had raised keys that did not fire, and `aNoticeFiresAfterAnOutage...` had no notice.

**Cost.** A new change and a new submission in the log, from level 8. Until the upgrade is finalized, a refresh that fails three times in a row still starts again.
