# XZ15. `mqtt in` does not tell of a broker's drops until another message comes

**Who found it.** A model that tested the clients and connectors of 0.6.0.

**How it shows.** While the connector restarted, 3,000 meters sent a last gasp and fell silent. Mosquitto kept 1,000, and nothing told of the rest for 75 s. A table that was filled from 40,000 retained messages got 17,384 rows, untold.

**Cause.** A full queue drops the newest messages, and only a later message's packet id shows a drop.

**What is left.** [XG1's fix](0.7.0-xg1-mqtt-drop-before-a-silence.md) has the broker number one more message once a backlog has drained, which mends those two cases. A queue that fills at under 100 messages does not look like a backlog, and a broker that forbids `$SYS` cannot be asked.

**Test.** `DeliveryTest.aDropIsToldThoughNoLaterMessageComes`, which is expected to fail. Its model broker will need that subscription.
