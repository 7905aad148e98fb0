# W42: a `lost` line reads as many once its query has been sliced

**How it showed.** An independent tester paused a node for 23 s, and got one `lost` line over 24 s. A flood of keys then cut the query into slices before its next checkpoint. Read again, the same stretch was 24 lines of a
second each. No value differs, and the same time is covered.

**Cause.** A split is dated at the parent's floor, so the slices give that stretch again. A slice joins empty windows only over 5 minutes or more, since its span could cover another slice's rows.

**Still open,** and no fix has been tried. Delivery would have to join the slices' lines where the whole query would have, and the stored lines do not say which windows closed together.

**Test.** `SlicedLossesTest`.
