# N2: a restart of `kafka in` left windows short

**How it showed.** On a watermark that follows the clock by 2 s, the connector was killed and started 8 s later. Ten windows were short or missing, with no mark.

**Cause.** The cluster could not tell a connector that was down from a topic that was quiet.

**Fix.** Each write states the last time at which every partition had been sent to its end (`ClockProgress`). The statement goes with the move of the topic's position, so a new copy takes over the old one's entry, and a deposed copy states nothing.
While Kafka does not answer, the last statement is repeated between attempts.

The time is the cluster's, taken from the last acknowledgment, since the connector's own clock may be ahead. Half of the delay is taken off it. Otherwise a row that was stamped just before that time, and reached Kafka just after, would be late
if the connector then died. Taking off the whole delay would hold the watermark all the time.

**Tests.** `KafkaInTest.aWatermarkOnTheClockWaitsForAConnectorThatIsStartedAgain`, and `MergeTest.onTheClockProgressIsWhenAllHadBeenSentLessHalfTheDelay`.

**Cost.** Up to ten questions to Kafka and ten empty requests a second. Stopping a connector for good holds the stream for 20 s, and marks it for the rest of a minute. A stop by SIGTERM states no `end`, since a restart looks the same.
