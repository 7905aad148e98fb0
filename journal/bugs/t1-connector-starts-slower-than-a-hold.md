# T1: a test needed `kafka in` to start again within 20 s

**Found by** the full check, on a machine with six times as much work as cores.

**How it showed.** `KafkaInTest.aWatermarkOnTheClockWaitsForAConnectorThatIsStartedAgain` found its row late, after 35 s in all.

**Cause.** A hold lasts at most 20 s, and the test took it for granted that the connector would be back by then. That takes about 7 s on a less busy machine.
The failed run kept no list of holds, so this is inferred from its length. Starting the connector 22 s later gives the same late row, after a hold of 20.7 s.

**Fix.** The row may be late only if the stream lists a hold over its stamp that lasted the whole 20 s. Without [N2's fix](n2-kafka-in-restart-loses-windows.md) there is no such hold.

**Cost.** None.
