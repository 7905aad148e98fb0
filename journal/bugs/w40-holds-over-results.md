# W40: a stall cut the holds of alarms over results short, untold

**How it showed.** An independent tester of the core suspected it from W30, and a test confirmed it. `ON seconds RAISE WHEN kw > 40 FOR 10 SECONDS` missed an overload of 18 s when one node paused for 2.8 s in its middle, and gave no line.

**Cause.** W30's fix was for windows on `accepted_at`, and a reader of results is on measured time. The input's short window had its mark, but an alarm with no aggregates has no count or sum that a gap
is known to bend. So the window broke the hold, and the mark went with it.

**Fix,** from the fifth edition. A marked window of results never breaks a hold: it stands still. The alarm cannot know which way its input leans, since even a mean may be one of sums. A hold that a mark has
touched gives a `lost` line if it breaks later. No key is kept from changing.

**Tests.** `StalledInputsTest`.

**Cost.** As in W30: while marks last, windows that are not in a row can make up a hold, and its change is marked.
