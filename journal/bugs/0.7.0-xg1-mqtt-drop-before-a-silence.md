# XG1: `mqtt in` did not tell of drops until another message came

**Found by** a model testing the connectors.

**How it showed.** While the connector restarted, 3,000 meters sent a last gasp to a default Mosquitto, and fell silent. The alarm had 1,000 keys, and no notice came in 75 s. A table that was filled from 40,000 retained messages got 17,384 rows, untold.

**Cause.** A full queue drops the newest messages, and only a later message's packet id shows a drop.

**Options.**

| Option | Why not |
|---|---|
| Ask for the broker's version at QoS 1 as the connection begins, as in MQTT 3.1.1 | The queue is full just then, and a drop while the connector reads would stay untold |
| Ask after every pause | It would double the traffic of a quiet topic. And some brokers hang up on `$SYS`, which would cause a needless notice at their first message |
| Tell of a possible loss after each backlog | Most backlogs lose nothing |

**Fix.** Once the broker has nothing left to send, `BrokerWitness` subscribes to its retained version at QoS 1 for a moment. The answer takes the next packet id, and is no row.
It asks after an absence or a stall if the broker is Mosquitto, and of any broker after 100 messages with no pause, which is the least queue that Mosquitto has had by default.
If the connector dies before the answer, its next connection asks again.

**What is left.** With a queue that is full at under 100 messages, or if `$SYS` may not be read, a drop while the connector reads still shows only at the next message.

**Tests.** `MqttLossSpansTest.aDropIsToldThoughNoMessageFollowsIt`, and two cases of `BrokerWitnessTest`.
