# G42: widening an MQTT topic could lose or double every later message

**Found by** a model testing the fix of [G3](g3-mqtt-messages-count-twice.md). The tests are in `MqttFaultsTest`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The broker refused the wider topic, and all messages until the next start were lost, untold (`t4-mqtt-refused-widening-loses-messages.py`) | The narrower one had been ended already | The connector subscribes to it again before it exits, and tells of that instant as a loss | `oneThatTheBrokerRefusesReplacesNothing` |
| A copy with the earlier options doubled every row (`t4-mqtt-narrowed-topic-counts-twice.py`) | The ended topic was still noted as the session's, and only added topics were checked for overlap | Every topic is checked against those that the session keeps, and an ended one is noted as such | `aTopicThatCoversAnotherReplacesIt` |
| A broker came back from a save with only the narrower topic. Its messages then doubled, or in 3.1.1 the wider one was never asked for (`b7-mqtt-old-save-undoes-widening.py`) | The first fix forgot the ended topic, so its messages passed for proof of the wider one | It is remembered, if it has up to 120 characters. Each connection asks for the wider one, and then ends it | `itDoesSoAgainIfTheBrokerComesBackFromAnEarlierSave` |

To end the narrower topic only after the grant was rejected. The grant can be behind a backlog, and in every sound widening the messages of that time would count twice, untold.
