# G40: dropping `<stream>_rejected` gave `mqtt in` another session

**Found by** a model testing the connectors (`t4-mqtt-standby-takes-second-session.py`). The fix of [G2](g2-mqtt-reads-nothing.md) had caused it.

**How it showed.** A stream had once been created again, and its companion was dropped later. The next copy of the connector took another client id. Beside a running copy every row came twice, and alone it left the waiting messages unread.

**Cause.** Only the companion kept the inherited session's id.

**Fix.** The stream keeps it too, and is asked first. A start puts it back in a new companion.

**Test.** `MqttFaultsTest.itKeepsThatSessionIfItsCompanionIsDroppedLater`.
