# H14: consent that was held up covered a later loss

**Found by** a model fixing repeats of operators' commands, by reading. A model reviewing the first fix showed it again with a partition.

**How it showed.** `accept-loss` waited in a paused node, or in its sender's kernel during a partition. Two disks were lost later. The request then arrived, and the voters went on without their logs. `declare-lost` did the same to a later absence.
Nodes also pass a declaration on to each other, and one that came long after was taken as new for another minute.

**Cause.** A command's number is remembered in the log, and with no leader nobody can ask the log. Nothing else told how old a word was.

**Fix.** A word that may be over 2 s old gets a retryable 503, and a sender that is still there asks again. Nothing new is stored, or sent between nodes.

| Where it waited | What shows it | Test |
|---|---|---|
| A paused node | `Pauses`, which watches both clocks. This was the first fix, and was not enough | `RepeatedRequestsTest.aLateCopyOf...` |
| The network | Its connection's silence, since no request is older than its connection or the request before it | `HeldConsentTest` |
| A proxy | `Sent-At`, which the client puts on each try. It goes by the node's clock, which a refusal gives | `HeldConsentTest`, `MillraceClientTest` |
| A link between nodes | The word comes ahead of the answer to a new probe | `RepeatedRequestsTest.aDeclarationThatALinkHeld...` |

The probe first cost each hop half a second, which `RaftConsensusTest` caught. So the first repeats of a word now come sooner.

| Not built | Why |
|---|---|
| The command names the election that its operator saw | Lost batches, lost checkpoints and absent nodes would each need a name too. A time names them all |
| Require `Sent-At` | A plain `POST`, as 0.4.0 documents it, would be refused for good |
| Ignore a request whose connection has closed | A client may close its side and still await the reply |

**What no node can tell.** A request with no `Sent-At` that is held together with the opening of its connection, as by a proxy, has the same bytes and timing as a new one. The manual tells programs behind a proxy to send the header.

The word could also be held between a node and the leader, which is [H56](h56-consent-held-between-nodes.md).

**Cost.** The commands can take 8 s longer after a pause, or after a step forward of the clock. A plain `POST` on a connection that has been idle has to be sent twice.
