# W56: readers beside an alarm get needless `lost` lines

**Found by** an independent tester of the fix of [W30](w30-holds-cut-short-by-delays.md), which caused it. An alert or an alarm on records that reads the same alert's rows as an alarm on windows gets about 10 `lost` lines a second while a stall's marks last.

**Cause.** They share one stream, and its marks do not say whether a loss is real.

**Open.** Sparing such a stream would bring the untold miss back, which is worse. A fix needs a third kind of mark in the log. `StalledInputsTest.anAlertThatReadsTheSameRows...` is expected to fail.

[Notices](../notices.md) do not close it. The alarm needs the loss in its stream, since that is what gives its own `lost` lines.
