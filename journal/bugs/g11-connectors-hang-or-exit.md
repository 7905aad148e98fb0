# G11: connectors hung or exited on ordinary input

**Found by** two models testing the connectors, and one reviewing the design.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `mqtt in` hung when a topic was added (`mqtt-new-topic-hangs-on-backlog.py`) | It waited for a SUBACK that was behind a full inbox | It saves messages meanwhile | `MqttFaultsTest.aTopicIsAddedBehindABacklogThatFillsTheConnector` |
| A message of 200 MB blocked it for good (`mqtt-large-message-blocks-connector.py`) | The codec gathered the whole packet | `PacketCutter` keeps 9 MiB, and skips the rest | `PacketCutterTest` |
| Dropping `<stream>_rejected` ended a connector and its standby (`dropped-rejected-stream-stops-connector.py`) | It was created only at the start | Its absence counts as a moved position, and it is created before each load | `MqttFaultsTest.aDroppedCompanionIsCreatedAgain` |
| A `google.type.Date` stopped `kafka in` (`protobuf-known-imports-stop-connector.py`) | Only eight files were built in | Confluent's built-in imports are read from the class path | `DecodersTest.theImportsThatConfluentHasBuiltInNeedNoReference` |
| A softly deleted reference stopped it, even with `--skip-lost` (`deleted-reference-blocks-topic.py`) | It did not ask for deleted versions | It does, and one that is gone makes its schema unreadable | `DecodersTest.aReferenceMayBeDeletedSoftlyAndOneThatIsGoneMakesItsSchemaUnreadable` |
| `kafka out` could not restart once a dropped query had expired (`kafka-out-cannot-restart-after-drop.py`) | Only memory knew that it had been written to its end | The cursors' topic has an entry for that | `KafkaCopiesTest.anExportStartsAgainOnceADroppedQueryHasExpired` |

Release 0.4.0 wrote no entry for a query's end. If such a query has expired, nothing shows whether its last results reached Kafka, just as when it ended while the connector was away. So the export still stops for it, but now says why and what to do (`KafkaCopiesTest.oneThatExpiredBeforeItsEndWasSeenMayHaveHadMoreResults`).

The first `PacketCutter` gave the codec the same limit that it cut to. The codec counts the header too, and so refused every cut packet. The test on Mosquitto showed that.

**Cost.** One more jar among the connectors', for the text of `google/type`. The reason for a cut message gives the cut length, and not the whole.
