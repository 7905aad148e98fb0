# L31: a backup that was tried out joined the real cluster

**How it showed.** An independent tester of backups started copies of three folders at other addresses, with a `--join` that named only each other. They joined the running cluster, and a `DROP STREAM` in the rehearsal dropped the real stream.
The same tester restarted a node as `localhost` in place of `127.0.0.1`. The old address could then not be declared lost, since it seemed to be running.

**Cause.** A folder holds its cluster's id and voters, and nothing compared its address with the node's. A probe was answered by whoever it reached.

**Fix.** `cluster-id` also holds the address, and a node refuses another's folder. An earlier release's folder goes by its seat. One that never had a seat starts only if `--join` names a voter that it knows. A probe names whom it is for.

**Tests.** `CopiedFolderTest`, and `MessengerTest.aNodeGivesNoSignOfLife...`.

**A way not taken.** Letting a folder move if `--join` names its cluster would admit a rehearsal whose options were copied along with it.

**Cost.** A node can no longer take its folder to another address, which the manual never offered. It starts empty there, and the old address is declared lost.
