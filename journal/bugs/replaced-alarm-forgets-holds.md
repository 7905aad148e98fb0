# Replacing an alarm forgot its pending raises and clears

**How it showed.** A meter sent its last gasp, and `CREATE OR REPLACE ALARM` changed only white space while the `FOR` hold ran. Nothing was raised. Holds were meant to begin again, but a dead meter sends nothing more.

**Fix,** from the seventh edition. A key on hold keeps its latest reading. The new rule judges that reading, and the hold goes on from where it began if it still passes. A hold on windows just goes on, since it can only
end at a window that the new rule judges. Silences were already kept. A hold that has had no reading since the upgrade has none to judge, so it goes on and its change is marked.

| Option | Why not |
|---|---|
| Keep holds only if the condition is unchanged | Moving a threshold from 207 to 208 would still lose a sag to 150 |
| Count a hold from its latest reading when the condition changes | A sag that both rules would raise could end before the hold was over again |
| Keep every hold without judging it | A key would raise on a reading that the new rule lets pass |
| Keep every key's latest reading, so that a looser rule raises at once | A quiet key would need memory. Such a key had nothing pending, and a new alarm does not raise it either |

**Cost.** A key on hold keeps a copy of the values that its alarm reads. Ten alarms over 6 million readings, with 5% of the keys on hold, took `run` 9.4 and 11.3 s, against 9.5 and 9.8 s before, on a busy machine.

**Tests.** `ReplacedAlarmTest`. The simulator replaces alarms at random, and its serial alarm now keeps their holds.
