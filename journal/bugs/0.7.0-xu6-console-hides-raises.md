# XU6: the console hides raises behind a backfill or an old shelf (open)

**Found by** a model using the console as a new user would.

**How it shows.** While an alarm reads a query or an alarm that is backfilling, no new key of any alarm is listed, and after a reload none at all.
And with over 100 alarms, a raise shows as shelved for up to 30 s if its key was shelved under an earlier alarm of that name, or its shelf was ended while it was clear.

**Causes.** One subscription follows all alarms, and `Roster` leaves out only those whose own `backfilling` is true. `Raised` carries shelves from one reading to the next by the alarm's name, and a reading says nothing of keys that are clear.

**Design.** Leave out every alarm that reads a backfill, through any number of layers. Only a node knows those, so `SHOW ALARMS` should say it. Forget an alarm's shelves when it ends, and take a raise as not shelved until a reading says otherwise. Nothing has been tried.

**Tests.** Two marked cases of `readings.test.js`. They give the page's classes made-up replies, so the fix also needs a test on a real backfill. A shelf that was ended while its key was clear has no test.
