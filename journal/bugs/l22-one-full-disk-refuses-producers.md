# L22: one full disk of four refused producers for good

**How it showed.** An independent tester of the operator's tools left one node under its reserve. A gateway that sent only to a healthy node got 429 `disk_full` at every retry, and its refusals marked nearly every window.

**Cause.** Routing knew nothing of full disks. A producer whose requests were being passed to the full node learnt only from acknowledgments, so it stayed there. The full node also refused whatever it was sent itself.

**Fix.** A node that passed a request on, and got `disk_full`, takes the request itself, since nothing was applied. It leaves that peer alone for 5 s. A full node passes its own clients' requests on.

**Test.** `DiskRoomTest.oneFullDiskRefusesNoProducerAtAnyNode` fills each disk in turn, and fails without it.

**Cost.** A body is kept until the node that it was passed to answers. Its memory was booked for that long already. A body of over 4 MiB is never passed on, so a full node still refuses it.
