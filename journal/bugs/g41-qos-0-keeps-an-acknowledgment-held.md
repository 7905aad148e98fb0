# G41: messages of QoS 0 kept the last acknowledgment held

**Found by** a model testing the connectors (`t4-mqtt-held-ack-stalls-session.py`). The fix of [G3](g3-mqtt-messages-count-twice.md) had caused it.

**How it showed.** With `max_inflight_messages 1` and one device that published steadily at QoS 0, messages of QoS 1 stopped coming.

**Cause.** The held acknowledgment is sent once the broker is quiet, and any message counted against that. The search for the bookmark after a broker's restart waited for the same sign.

**Fix.** `Inbox` counts only the messages that the broker keeps.

**Test.** `InboxTest.messagesThatTheBrokerDoesNotKeepHideNoPauseInTheOthers`.
