# G50: the first start after 0.4.0 doubts a shared subscription

**Found by** a model testing the upgrade (`b7-mqtt-upgrade-tells-false-loss.py`).

**How it shows.** Release 0.4.0 of `mqtt in` read `$share/g/m/#`. The new connector told of a possible loss at its first start, though every row was there.

**Cause.** Mosquitto 2.0.11 drops shared subscriptions when it restarts, and 0.4.0 never subscribed again. The [witness](g2-mqtt-reads-nothing.md) that shows this is missing from every session of that release.

**Why it stays.** Only the answer to an UNSUBSCRIBE says whether a subscription exists. To ask about the real one would end it, and what is published before the next SUBSCRIBE would be lost, untold.
A second subscription to cover that instant would double its messages. Waiting messages prove nothing, since they outlast the restart. So the connector cannot know, and says so once.

**Test.** `MqttLossSpansTest.anUpgradeThatKeepsASharedSubscriptionTellsOfNoLoss` is marked.
