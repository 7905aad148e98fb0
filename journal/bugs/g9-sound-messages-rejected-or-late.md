# G9: sound messages were rejected, or made late

**Found by** a model reviewing the design, and models testing the connectors and the earlier testers' leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `mqtt in` rejected 26 of 100 times that count from 0 (`mqtt-rejects-times-from-zero.py`) | Each connector had its own code for reading a message | Both use `MessageRows` and `CountFromZero` | `MqttFaultsTest.aDeviceMayCountItsTimeFromZero` |
| A proxy's 404 rejected 200 Avro messages (`registry-outage-404-rejects-messages.py`) | Any 404 meant "no such schema" once one had been fetched | It must have the registry's own code, or the registry must still give a schema that it gave before. Every URL is asked | `DecodersTest.aProxysNotFoundRejectsNoMessage` |
| A clock that was 90 s slow on the connector's machine made 35 of 160 rows late (`slow-connector-clock-makes-rows-late.py`) | Live stamps seemed to be from the future, so no progress was stated | `kafka in` goes by the cluster's clock, also to judge compaction | `ArchitectureTest.connectorsGoByTheClustersClockAndNotTheirMachines` |
| After one point from a fast clock, a table of over 500,000 keys rejected every live point (`one-fast-clock-freezes-table.py`) | To make room, all its series were given one set of stretches, which reached into the future | From level 8, the series that end after the present keep their own, unless they are over half | `SeriesRuleTest.oneFastClockBarsOnlyItsOwnKeyWhenTheSeriesAreTooMany` |
| One wrong point, sent 100 times, carried the watermark an hour ahead (`repeated-line-carries-watermark-off.py`) | The stamps of a whole body counted, if any line was taken | From level 8, the sequencer takes the lines that it left out from the summary | `SeriesRuleTest.aRepeatDoesNotSpeakForItsStampAgain` |

The sequencer sees only a line's own timestamp. So where the watermark is on a field, a repeated line still counts towards believing its stamp. The rows that this makes late are told in notices.

**A hole in the registry's fix.** A model testing the connectors saw by reading that a replica which was behind could still have messages rejected, if the other URL was down. The connector now waits for that one, so a message with a wrong id holds it up meanwhile. `DecodersTest.aReplicaThatIsBehind...` shows it.
