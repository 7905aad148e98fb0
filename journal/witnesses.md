# Clients as witnesses of a rollback

**The problem.** Three nodes ran on a copy of their volume, and then got the original back. An acknowledged record and a delivered raise were gone, and a subscriber that resumed heard nothing.
[No node can tell](bugs/g12-folders-put-back-lose-records.md) that from a stop. But every client that was answered meanwhile holds something that this log never gave.

**The rule.** A witness is the `accepted_at` of a tick that the client heard of. Since level 8 the view keeps each break: the two ticks between which the log stood still over a restart or a step of the clocks.
A rolled-back log resumes from an old tick at the present time, so the whole lost history lies in such a break. A witness inside one proves the loss, and the break bounds it. One that is ahead of the log waits until the log has come as far.

| Option | Verdict |
|---|---|
| A tick's index and time, compared as `Lineage` does | It needs a read of that tick, which may be past retention, and a new field in every ack |
| A cursor's `after` as the witness | Windows that close at a restart have ends inside the break, and a client may choose any cursor |
| A time alone, against the breaks | Chosen. It is a lookup in the view, and a writer's ack already has it |
| The header on every request | One more varying line for `HeadPattern` on the hot path |
| The header on each connection's first request | A proxy's connection outlives the rollback |
| The header after a second with no ack | Chosen. No rollback is quicker, and a busy writer never sends it |
| A writer's proof marks its own stream | The ticks held all streams' records. So it is told for all, which also covers writers that keep no witness |

A writer could forge a proof after any restart, but its role can already report a loss on each stream. Each break is told once. A reader's proof is told only to that reader, and only after that does it get a new witness.
The proof gives notices and not `LossNamed`, which would void results that have been given since.

**Another cluster's witness.** A writer that moved to another cluster could prove a loss there, with a time at which that one was down. So the reply to a witness names the cluster, and the writer sends the name back. The Java client begins
with the witness 0 to learn it. The name in every ack would have cost the hot path, and a request of its own a round trip. A reader's cursor has no name, since its proof is told only to itself, and that cluster does lack the results after such a cursor.

**`Whereabouts` stays.** It marks an original folder that is within reach, and so tells of the loss with no client at all. The witness does not replace that: `old-folders-lose-records-untold` writes with plain HTTP and subscribes afresh.

**What is left, and why.** If no client that was answered in the lost stretch ever sends a witness, then every byte that reaches a node, from disk or network, is the same as after a stop of that length.
The cluster must then answer alike, so to tell of this loss it would have to tell of one after every stop. If the clocks are rolled back too and never put right, there is no break, and a witness looks like any old time once the log has passed it.
An index beside the time would catch that within the retention. It was left out, since such a cluster's stamps are wrong anyway.

**Cost.** A progress line is 24 bytes longer. A request with the header is decoded by Netty and not by the pattern, and takes one more turn of the loop. The client scans some 30 bytes of each ack.

**Tests.** The two classes named `WitnessTest`, in the simulator and the client, and `RolledBackTest` on real nodes.
