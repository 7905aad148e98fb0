# G33: some of an MQTT broker's losses are not told

**Found by** a model testing the fix of [G4](g4-brokers-drop-is-untold.md) (`b2-broker-crash-while-away-untold.py`).

**How it shows.** Mosquitto saved, took 100 more messages while the connector was away, and was killed. It then gave their ids out again, so nothing showed the loss. A drop of an exact multiple of 65,535 is the same.

**No fix is possible in a subscriber.** Take a second run in which those 100 messages are never published. The broker starts from the same file in both, so it sends every client the same bytes, whatever that asks.
A connector that tells of a loss in the first run tells of one in the second. A session's packets are also the same after 65,535 drops as after none. The messages never reached the connector, so it has acknowledged none of them.

**Rejected.** Mosquitto's `$SYS/broker/uptime` shows a restart, but not whether it was a crash, and its count of dropped messages is for all clients together. Every clean restart, and every other client's full queue, would mark windows and make alarms hold back.
MQTT does not define those topics, and a broker with an access list hides them.

Only the publisher can show such a loss, by numbering its messages. `autosave_interval` bounds what a crash loses, and `max_queued_messages 0` prevents drops.

**Test.** `DeliveryTest.aLossThatLeavesTheIdsInTurnIsTold`.
