# XZ15. `mqtt in` does not tell of a broker's drops until another message comes

**Who found it.** A model that tested the clients and connectors of 0.6.0.

**How it shows.** While the connector restarted, 3,000 meters sent a last gasp and fell silent. Mosquitto kept 1,000, and nothing told of the rest for 75 s. A table that was filled from 40,000 retained messages got 17,384 rows, untold.

**Cause.** A full queue drops the newest messages, and only a later message's packet id shows a drop.

**A fix that was not tried.** Once a backlog has drained, have the broker number one more message, by subscribing to its retained version at QoS 1, as is already done on connecting in MQTT 3.1.1. Keep the doubt until that id has come in turn. If the topic may not be read, tell of a possible loss.

**Test.** `DeliveryTest.aDropIsToldThoughNoLaterMessageComes`, which is expected to fail. Its model broker will need that subscription.
