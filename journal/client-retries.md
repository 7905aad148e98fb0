# The client hedges early, and bounds its connections

**Problem.** A paused node must stall acks and results for well under a second, and a pause closes no connection. Yet when the
sequencer's leader pauses, every node stops acknowledging at once, and sending everything twice would only hurt.

**Choice.** After 150 ms a request also goes to another node, under its producer number. A node that has said nothing lately is
marked silent for all producers and probed at once. One that merely waits for a tick answers the probe and is cleared. Copies
that replace a silent node are free, and others are limited to 5% of replies. Subscriptions count silence in timer checks and not
by the clock, so that the client's own pause does not move them all.

The transport is Netty's HTTP/1.1 codec. The JDK's client was not measured: it gives no control over its connections, and the
server already brings Netty.

**Test.** One client on 2 cores (AMD EPYC, JDK 17, ZGC), started cold against three stub servers that reply in 10 to 20 ms. It ran
1,000 producers with 20,000 requests a second of 3.5 KB, and 600 subscriptions with 144,000 rows a second. One stub was paused
for 3 s. These are single runs, on a machine with other load.

| Version | Outcome |
|---|---|
| A new connection whenever none is idle | No ack in the first second, then out of all 20,000 file descriptors |
| A budget of connections, 16 opening at a time for each node | Had not caught up after 16 s, in two runs. Acks were up to 7.9 s late |
| Also: no hedge for a request still queued in the client, hedge checks that thin out with age, and sockets read after 5 ms of tasks | Caught up in 5 to 6 s in two runs, then used 0.65 to 0.9 of a core |

The wrong guess was that the producers' window of 64 requests bounded connections well enough. A cold JVM falls behind, opening
connections makes it slower, and that opens more. In the second version, a profile showed much of the thread's time in the timers
of queued requests, each looking for a hedge every 50 ms. The last three changes were made together, so their shares are unknown.

In the last version's two runs, the pause delayed the worst ack by 238 and 196 ms. The longest gap in a subscription's progress
was 559 and 548 ms. A JVM that starts, asks for the status and exits took 0.24 to 0.34 s, with C1 only and no class archive of its
own.

**Not tried.** Pipelining or HTTP/2 would need far fewer connections and system calls.
