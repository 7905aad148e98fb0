# Z9. A restart of `mqtt in` left windows short with no mark

**Who found it.** A model that forced the manual's caveats.

**How it showed.** The connector was away for 6 s, on a stream with a delay of 2 s. Every message was saved, but seven windows were short or missing, a sag raised nothing, and an alarm on low load raised falsely.

**Cause.** It stated no progress, since MQTT does not say how much a broker still has.

**Options.**

| Option | Why not |
|---|---|
| State the bookmark's `completeAt` | Under a steady load it moves only once in 65,535 messages, so the watermark would be held for good |
| State the messages' stamps | Meters that are always late would hold it for good, and one fast clock would end the wait |
| Take a quiet link for a drained one | A dead link is quiet too |

**Fix.** A broker sends what it has before it answers a ping, unless its window of unacknowledged messages is full. If fewer are unacknowledged at an answer than at an earlier one, the window had room, so nothing was waiting (`Drains`). The connector pings ten times a second, and states the last such moment with each write.

**What it assumes.** A broker that answers a ping before it refills its window makes the statement too early while a backlog lasts. Those rows are then late and told in notices, as before.

**Tests.** `DrainsTest`, and `MqttInTest.aWatermarkOnTheClockWaitsWhileTheConnectorIsAway`.
