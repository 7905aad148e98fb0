# V4: a countdown ignored a table that was joined in its subquery

**Found by** a model using the product for a week's work.

**How it showed.** A limit was lifted in mid-countdown, and the key raised against the old one. A raised key that the table took out never cleared. With the join outside the subquery, neither happened.

**Cause.** The subquery's rows carry the limit as a plain value, so the alarm has no table to read again.

**Fix.** A subquery that only filters is merged, so the join is the alarm's own. Any other such alarm is refused, with the form that works. [The design](../layered-alarms.md#tables) says why the join is not moved.

**Tests.** `LayeredAlarmsTest.oneWhoseTableIsJoinedUnderItDoesSoToo`, `AlarmFormsTest` and `MeaningSqlTest`.
