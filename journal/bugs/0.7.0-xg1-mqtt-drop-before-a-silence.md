# XG1: `mqtt in` did not tell of drops until another message came (open)

**Found by** a model testing the connectors.

**How it shows.** While the connector restarted, 3,000 meters sent a last gasp to a default Mosquitto, and fell silent. The alarm had 1,000 keys, and no notice came in 75 s. A table that was filled from 40,000 retained messages got 17,384 rows, untold.

**Cause.** A full queue drops the newest messages, and only a later message's packet id shows a drop.

**Design.** Once a backlog has drained, have the broker number one more message, by subscribing to its retained version at QoS 1.

**Test.** A marked case of `MqttLossSpansTest`.
