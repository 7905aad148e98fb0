# G45: five kinds of an MQTT broker's loss were not told, or not in full

**Found by** a model testing the fix of [G4](g4-brokers-drop-is-untold.md) (`t4-mqtt-three-losses-untold.py`). It found the fourth by reading, and the fifth was a caveat of the manual.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A link froze and the queue overflowed. The `lost` notice began over 3 s after the first drop | A dead link counted as caught up until the next ping | A quiet moment counts only once a later ping is answered | `DeliveryTest.aLinkThatAnswersNoPingDoesNotCountAsCaughtUp` |
| A restart dropped a shared subscription, and the next start added a topic | The witness was asked for only if all topics were the same | Each shared topic has its own witness, which is asked for if that topic had been granted | `MqttFaultsTest.aSharedSubscriptionThatARestartDropsIsToldOfAndMadeAgain` |
| Messages expired before the session's first was saved | No id was expected | A new session's first id must be 1 | `DeliveryTest.aDropBeforeASessionsFirstMessageIsTold` |
| Behind a backlog of over 131,070 on a slow link, the notice began too late | Small batches counted as keeping up | They count only once a later ping is answered, which is behind all that the broker has in flight | `DeliveryTest.aLongBacklogOnASlowLinkDoesNotCountAsCaughtUp` |
| Messages of QoS 0 were lost at every restart | They have no ids | The position notes when the last one came, and for 26 hours each new connection tells of a possible loss. At first only the next one did, which missed a second absence between two rounds | `MqttFaultsTest.eachAbsenceIsToldAfterAMessageThatNoBrokerKeeps` |

**Cost.** A notice can begin up to 5 s earlier than it need, or 35 s for QoS 0, where it also comes if nothing was published. A broker whose ids do not begin at 1 causes one needless report.
