# G3: MQTT messages counted twice

[B1](b1-mqtt-acknowledges-unsaved-messages.md) has since replaced the rule for what is passed over.

**Found by** two models testing the connectors (`mqtt-load.py`, `mqtt-sigterm-counts-twice.py`, `mqtt-overlapping-topics-count-twice.py`, `mqtt3-retained-count-twice.py`).

**How it showed.** One `kill -9` in a backlog repeated 258,810 of 258,833 rows. SIGTERM in a stall repeated a batch. Overlapping filters doubled rows, and so did adding a topic over MQTT 3.1.1.

**Cause.** The position said nothing of which messages were saved, or of which topics had had their retained messages.

**Fix.** A `Bookmark` is stored with each batch: the last message's packet id and a checksum. `Delivery` holds back that one message's acknowledgment until a later one is saved, or until a ping shows that the broker has read all the earlier ones.
A new connection passes over resent messages until that one comes. If it does not come, they are saved after all, with a report.

A filter that another covers is ended, and any others that overlap are refused. Each subscription has a position that says whether its retained messages are saved.

| It rests on | Promised by |
|---|---|
| A resent message keeps its id, and has the DUP flag | MQTT-4.4.0-1 and MQTT-3.3.1-1 |
| An id is not used again before its acknowledgment | MQTT, section 4.3.2. Mosquitto 2.0.11 breaks this, as below |
| Resent messages keep their order | MQTT, section 4.6, but only within a topic. Mosquitto has one queue for a session |
| A ping is answered after the earlier acknowledgments are read | Mosquitto only. Elsewhere the worst case is a repeat |
| Retained messages come before a subscription's live ones | Mosquitto only. Elsewhere it matters only if the first connection ends between them |

The clauses were checked in quotations of the specification, and Mosquitto's behaviour in `src/database.c` and `src/subs.c` of 2.0.11.

**More messages in flight than ids.** Each acknowledgment makes Mosquitto send a further window, so a whole backlog is soon in flight, and ids repeat in it. With equal payloads, an earlier message can then look just like the bookmark.
`Receipts` keeps the fingerprints whose acknowledgments may be unread. If a batch would end on one of those, the connector first waits for a ping, or reconnects if the answer is behind the backlog.

**What a model broke in the first fix.**

| How it showed | Cause | Fix |
|---|---|---|
| A clean restart of Mosquitto in a backlog repeated 125,228 rows | Nothing was acknowledged before the bookmark, and a restarted Mosquitto resends only a window | When the broker is quiet, a few passed messages are acknowledged, and twice as many each time. The first 4 MiB are kept, in case the bookmark never comes |
| After a run of release 0.4.0, new bad messages were kept nowhere | The count began again, below the companion's | A fresh count goes by the cluster's time |
| An upgrade dropped retained messages that still waited | An old session was taken to have had them all | It is taken only as subscribed |
| A session with a covered filter could not be upgraded | Every overlap was refused | The narrower filter is ended |

**Rejected.** Waiting for a ping after every batch cannot work, since its answer is behind the backlog. Holding the last acknowledgment for good would stop a broker with `max_inflight_messages 1`.
Subscription identifiers would tell overlapping copies apart, but not in MQTT 3.1.1, where Mosquitto also uses up an id for each copy that it leaves out.

**Cost.** A ping for each batch, and two more empty requests when the flow pauses. A long backlog of equal messages needs a new connection for every 65,535. Filters that partly overlap no longer start.

**Tests.** `DeliveryTest` kills a connector before and after saves, against a model of both kinds of broker. `MqttFaultsTest` has `aKillInABacklogRepeatsNothing`, `anAddedTopicBringsOnlyItsOwnRetainedMessages` and `topicsThatOverlapAreRefusedEvenIfOneIsOfAnEarlierStart`, on Mosquitto.
