# XU5: the Java client gives up a try that is still sending (open)

**Found by** a model testing the clients.

**How it shows.** On a link of 400 kbit/s, `ingest --timeout 120` saved 0 of 36,000 rows while the link carried 6 MB. One plain request took 31 s. Release 0.5.0 does the same.

**Cause.** `Call.sendTo` gives each attempt 10 s and a little for its size, whether or not its bytes are moving. The next begins at the first byte.

**Design.** Time an attempt from the last byte that left, and halve the batches after one that was still sending. A write ends when the kernel has taken it, and the kernel can hold the whole body.
So the rest must be allowed what a node allows, 1 s for each 32 kB, while probes show that the node is alive. Nothing has been tried.

**Test.** A marked case of `LongAttemptsTest`, whose node reads 42 kB a second.
