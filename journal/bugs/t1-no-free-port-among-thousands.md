# T1: a test found no free port among thousands

**Found by** a full run of the tests beside several others. `MqttFaultsTest` failed with "cannot find 1 free ports in a row". `demo` chooses its ports in the same way.

**Cause.** `FreePorts` tried only the next 100, and each process keeps its claim on a run of them until it ends. One process had come up behind another's long run.

**Fix.** It tries its whole range. That costs nothing.

**Test.** `FreePortsTest.itPassesALongRunThatAnotherProcessHasClaimed`.
