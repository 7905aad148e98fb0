# W60: a `lost` notice begins far too early

**Open.** It is B of [the promise check](../promise-check-0.4.0.md). The notice covers sound windows, and hides nothing.

**Test.** `NoticeBoundsTest` sends a row a second on a watermark that follows the data, and restarts the cluster with one disk empty. At first the notice begins at the watermark of the loss.
A subscriber who comes three minutes later is told from the stream's first stamp, 19 s earlier. One minute was not enough to show it.

**Cause.** By reading, `StreamNotices.stampsOf` asks `WatermarkTrail` where the watermark was at the loss. The trail is thinned as it ages, and then answers with an older mark.

**Not tried.** The view could keep each such stream's watermark with the loss, which needs a new stored change. Or the trail could keep that mark, but then its other answers change too, and old logs must replay as before.
