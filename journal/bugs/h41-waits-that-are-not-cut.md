# H41: some waits of the watermark can still stop a query (open)

**Found by** a model testing [H40's fix](h40-hold-stops-queries.md).

**How it showed.** A source that states its progress fell silent, on a watermark that follows the data. An alarm that had taken 4% of the room was stopped for good within 35 s.

**Cause.** Such a watermark waits for the source for up to a minute, while others go on sending. That is no hold, so `HoldMemory` has nothing to cut.
Likewise, the backlog of a long stall can land faster than the leader can cut its hold.

**Why it is open.** No fix has been built. The leader's view does not show this wait. It would have to, and a cut would then give the source up early, which already marks what it passes.
For a backlog, a query was given [more room](h40-hold-stops-queries.md#a-backlog), which only moves the bound. Ingest would have to be slowed while a hold is near its limit.

**Test.** `HeldStateTest.norDoesASilentSourceStopOneWhereTheWatermarkFollowsTheData`, for the source.
