# W66: an alarm on `RAISED` ended before its `DROP` was sent

**Found by** a model that tested the fixes of notices.

**How it showed.** If the alarm under it was on measured windows of whole seconds, its `ends_at` was the last whole second before the `DROP`. Release 0.4.0 does not do this.

**Cause.** [N4's fix](n4-alarm-on-raised-starts-late.md) made every `LayerWait` go by what the shards can have given. A `DROP` then waited by one rule, and `Arrears.endOf` dated its end by another.

**A wrong guess.** We first meant to date the end by the new rule too. But a reader that slides faster than its input has windows that close between the input's. Its `ends_at` would then have passed windows that it never gave.

**Fix.** A `DROP` again waits for all that its end goes by. Reads keep the shorter wait.

**Tests.** `NoticeBoundsTest.anAlarmOnRaisedKeysEndsNoEarlierThanItsDropWasSent`. `aDroppedReaderWithAShorterSlide...` guards against the wrong guess.

**Cost.** Such a `DROP` takes up to a second longer, as it does in 0.4.0.
