# W60: a `lost` notice begins far too early

It is B of [the promise check](../runs/promise-check-0.4.0.md). The notice covered sound windows, and hid nothing.

**Test.** `NoticeBoundsTest` sends a row a second on a watermark that follows the data, and restarts the cluster with one disk empty. At first the notice begins at the watermark of the loss.
A subscriber who comes three minutes later was told from the stream's first stamp, 19 s earlier. One minute was not enough to show it.

**Cause.** `StreamNotices.stampsOf` asked `WatermarkTrail` where the watermark was at the loss. The trail is thinned as it ages, and then answers with an older mark.

**Fix.** From level 8, when a loss is named, the view keeps where each such watermark stood at its start, and snapshots carry that. The trail could have kept that mark, but then its other answers change too, and old logs must replay as before.
