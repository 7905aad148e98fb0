# W30: the cluster's own delay made alarms miss events, untold

**How it showed.** An independent tester of the core paused one node of three for 2.8 s, and every reading was accepted. `AVG(kw) > 9 FOR 10 SECONDS` on windows of a second missed an overload of 16 s.
`voltage < 207 FOR 1 SECOND` on records missed a sag of 2 s. Neither gave any line.

**Causes.** A window that was empty only through a delay broke the hold, since only a gap could make it stand still. On records, the delayed readings landed within a few ms, so the hold never ended.
In both, the mark rode only on a change.

**Fix,** from the fifth edition, for alarms on `accepted_at`:

- A delayed window that would break a hold makes it stand still, if the delay could explain the verdict. No key is kept from changing, so a greedy producer still cannot blind an alarm.
- A hold on windows that a mark has touched gives a `lost` line if it breaks. So does one on records that began while rows were held up, or that would have been over had its timer not stood still.

An independent tester then put the stall in the event's first window. The key was held back, so its hold began late and unmarked, and broke untold. A hold whose first window follows a marked one now counts as touched.

**Tests.** `WindowAlarmTest`, `AlarmTest`, and every seed: `SerialAlarm` works out these lines, and `Final` demands them. The promise check allows them on its alarm with a hold, within that hold's length of a delay.

**Ways not taken.** Leaving out holds that are far longer than the delay needs the spell's start, which replicas forget at different times.

**Cost.** A blip that begins in a delay gives a `lost` line, however long its hold. In a long delay, windows that are not in a row can make up a hold, and its change is marked.

## With no hold

**How it showed.** The first fix left it open. With no hold there is no sign of a miss, so a short high mean was lost among the delayed readings that landed with it.

**Fix,** from the sixth edition. No reading of a marked window can prove that nothing was missed, since the missing rows may be any key's. So `DoubtedWindows` wakes each alarm on windows of `accepted_at` for every marked window,
even one with no rows, and it gives a marked result or a `lost` line. The windows that end in one outage are told as one, so a cluster that was down for a day does not tell of 86,400.

An alarm over results misses the same events. Its input's marks may also come from the data, as those of `INCREASE` do, so the alarm cannot go by them. `DerivedRule` instead carries each stall up through the layers,
and marks it as a loss in the streams that alarms read. Other readers of such a stream then tell of their empty windows too.

**Tests.** `WindowAlarmTest`, `StalledInputsTest.aShortEventInAStall...`, and every seed: `SerialAlarm` works out these lines, and `Final` demands them.

**Failed attempt.** A change inside an outage first told the empty windows before it. A subscriber's progress may have passed those already, which seed 13 showed. The marked result spans their ends, so it now stands for them.

**Cost.** One refusal brings a `lost` line from every such alarm of its stream for each window in about 3 s, and for as long as a sliding window holds them. That is as many lines as queries on the same windows give marked.
The first fix avoided this, but a needless line is better than an untold miss.

A silence whose last reading was delayed counts from when that landed.

## Still open

[W55](w55-filtered-windows-untold.md) is the same for plain queries, and this fix caused [W56](w56-needless-lines-beside-an-alarm.md).
