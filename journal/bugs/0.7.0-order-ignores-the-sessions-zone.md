# `CLEAR ALARM` ignored the session's time zone, and cleared another key

**Found by** a model testing the clients.

**How it showed.** In a Berlin session, a `SELECT` found one raised key by its `TIMESTAMP`. `CLEAR ALARM` with the same condition cleared the key of an hour later.

**Cause.** Only changes to tables were given the session's zone.

**Fix.** `ACKNOWLEDGE`, `SHELVE` and `CLEAR` get it in the same way. Refusing a time with no offset would have been as safe, but an operator expects the condition that found a key to name it.

**Test.** `PostgresZonesTest.anOrderToAnAlarmNamesItsKeysInTheSessionsZone`.
