# G51: three MQTT losses lay partly outside their notices

**Found by** a model testing the connectors (`t8-mqtt-pause-outlasts-its-notice.py`, `t8-mqtt-cut-before-resubscribing-untold.py`). The model that fixed those found the third by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A connector was paused for 110 s, and told of only the last 35 s of its loss at QoS 0 | Each save counted as a sign that the link lived, also one of messages that had lain in a buffer | A time counts only once a later ping is answered, and all before that answer is saved | `DeliveryTest.whatIsReadAfterAPauseDoesNotShowThatTheLinkLivedThroughIt` |
| A session was lost, and the link dropped again before the connector had subscribed. The next 15 s were lost, untold | The loss was told once, as if it had ended | The position keeps it open, and it is told again when all topics are subscribed to | `MqttLossSpansTest.theLossOfASessionLastsUntilItIsSubscribedAgain` |
| The queue overflowed while the connector was upgraded from 0.4.0, and the notice began after the drop | A session with no bookmark counted as caught up at the new connector's start | It counts as never having caught up | `MqttLossSpansTest.aDropDuringAnUpgradeIsToldFromBeforeIt` |

The first test needs a call that the fix added, so only the script was seen to fail without it.

**Cost.** A loss at the first start after 0.4.0 is told from the stream's beginning. So is [G50](g50-upgrade-doubts-a-shared-subscription.md).
