# Y3: a stream whose watermark follows the data was throttled for good

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** Three nodes held 800,000 rows a second under one alarm. After an outage of 25 s they took about 150,000, on idle cores, and the backlog grew for good. Round stamps did the same with no fault.

**Cause.** `BacklogPace` bounded a second's rows by an assumed cost until it had measured one, and measured only while the data kept to the clock's pace. The bound itself kept the data from that.

**Options.** To learn the cost from worked steps, whatever the data's pace, would have been one more guess. [A divisible step](../divisible-steps.md) needs none.

**Fix.** From level 10, no rows are refused for a step's sake. Until an upgrade is finalized, the bound of 0.6.0 stays.

**Test.** `DivisibleStepTest.oneRequestOfHistory` allows no refusal, and `aBacklogIsNeverHeldToAPace` fails at level 9.
