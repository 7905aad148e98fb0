# G34: in MQTT 3.1.1, subscribing again can overflow the broker's queue

**Found by** a model testing the fix of [G2](g2-mqtt-reads-nothing.md) (`b2-resubscribing-floods-queue.py`, `b2-upgraded-session-with-overlap.py`). It is a cost of that fix.

**How it showed.** A default Mosquitto had 5,000 retained topics, and one connection dropped. Live messages were lost, and told of.

**Cause.** Each connection subscribed, and in 3.1.1 the broker then queues every retained message. If its queue is shorter, it drops the rest, and any live message until the connector has acknowledged some.

**Fix.** A live message shows that its subscription exists. So in 3.1.1 a connection first reads what has waited, and subscribes only to the filters that have brought none once the broker is drained, a loss has been told, or 1 s has passed. A first wait of 5 s let a loss outlast its notice (`b7-mqtt-loss-outlasts-its-notice.py`).
A shared subscription is always asked for, since Mosquitto keeps its messages through a restart that drops it. So is one that is given beside a topic that it covers, since the message may be that one's.

**What that left.** A filter that had been silent since the last connection was subscribed to again. If the copies overflow the queue, a loss is told, since their ids cannot be told from a live message's. A live one is dropped only if it comes in that instant.
To a connector of 3.1.1, such a session sends the very packets that an empty one does, and that version has no way to ask. Three ways round were rejected:

- To trust the session unless a CONNECT may have gone unanswered. A broker that comes back from a save before a topic was added would then lose all of that topic's messages, untold.
- To watch the instant from a second connection at QoS 0. That needs a second client id that the broker allows, and a broker may drop those messages too, which would hide a true loss.
- To subscribe for an instant to one retained topic, whose packet id would show that the session is whole. That topic must lie within the filter, where an access list allows it, so the two overlap. A live message could then count twice, untold, and all of that topic's would after a cut before the UNSUBSCRIBE.

Each trades a loss that is told for a fault that is not. None was built.

**Second fix.** The third way works with a topic outside the filter. [G33](g33-brokers-loss-that-no-id-shows.md)'s witness subscribes to `$SYS/broker/version`, and in 3.1.1 does so at QoS 1. If that message has the next packet id, the session is the same one. If the broker has not restarted either, it has all its subscriptions, and none is asked for.
In every other case a possible loss is told anyway, and the connector subscribes. The one exception is a session whose last id is unknown or 65,535.

Messages that were queued while a session had overlapping topics cause such a report too, since Mosquitto uses up an id for each copy that it leaves out.

**Cost.** In 3.1.1, a session that has lost its subscriptions gets them 0.25 s later, or 1 s if another topic is busy.

**Tests.** `MqttFaultsTest.aSubscriptionThatBringsAMessageIsNotAskedForAgainInTheOldVersion`. `subscribingAgainInTheOldVersionOverflowsNoQueue` is the silent filter, and `aSessionWithNoSubscriptionGetsOneAndItsLossIsTold` is the one that looks the same.
