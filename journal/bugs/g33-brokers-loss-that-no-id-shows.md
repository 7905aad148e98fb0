# G33: some of an MQTT broker's losses are not told

**Found by** a model testing the fix of [G4](g4-brokers-drop-is-untold.md) (`b2-broker-crash-while-away-untold.py`).

**How it shows.** Mosquitto saved, took 100 more messages while the connector was away, and was killed. It then gave their ids out again, so nothing showed the loss. A drop of an exact multiple of 65,535 is the same.

**No subscriber can be sure.** Take a second run in which those 100 messages are never published. The broker starts from the same file in both, so it sends every client the same bytes, whatever that asks.
A connector that tells of a loss in the first run tells of one in the second. A session's packets are also the same after 65,535 drops as after none. The messages never reached the connector, so it has acknowledged none of them.

**Rejected at first.** Mosquitto's `$SYS/broker/uptime` shows a restart, but not whether it was a crash, and its count of dropped messages is for all clients together. Every clean restart, and every other client's full queue, would mark windows and make alarms hold back.
MQTT does not define those topics, and a broker with an access list hides them.

Only the publisher can show such a loss, by numbering its messages. `autosave_interval` bounds what a crash loses, and `max_queued_messages 0` prevents drops.

**Fix.** That reasoning preferred a silent loss to a needless notice. It also missed that most brokers number a message only as they send it, and so hide every drop: on RabbitMQ, 990 of 1,010 expired in a stall.
Each new connection now stores a doubt, and so does a stall of 2 s in which messages came, or a message that arrives within a second of its expiry. `BrokerWitness` ends the doubt if the broker names itself as Mosquitto and has run since the last connection. Otherwise it tells of a possible loss. A retained uptime can be 10 s too low, so one that rules nothing out is followed by a wait for a fresh one.

It asks on the session's own connection, since a second client id may not be allowed. A broker that hangs up on the question twice is not asked again.

**Cost.** A possible loss is told at each restart of Mosquitto, even a clean one, and at each new connection to any other broker.

**The limits that remain.**

- Mosquitto drops an exact multiple of 65,535. Take a second run in which those messages go to another client's full queue instead. The session's packets, the uptime and the count of dropped messages are all the same.
- Another broker drops messages while the connector keeps reading. Take a second run in which only the delivered ones are published, each as it is delivered. The packets are the same, and that is an ordinary busy day. To doubt every such second would mark all windows.

A check of publishers' own counters was not built. MQTT has no such field, so it would be an option for each fleet's format. A query on the counter does it already.

**Tests.** `BrokerWitnessTest`, and `MqttFaultsTest.whatABrokersCrashLosesWhileTheConnectorIsAwayIsTold`.
