# B1: `mqtt in` acknowledged messages that it had never saved

**Found by** a model that tried other brokers than Mosquitto (`mqtt-acknowledges-unsaved-messages.py`, `mqtt-resends-by-topic-lose-a-message.py`, `mqtt-drop-shows-no-gap.py`). The fix of [G3](g3-mqtt-messages-count-twice.md) had caused it.

**How it showed.** On Artemis, five kills lost 1,461 of 30,000 messages. On RabbitMQ, four kills repeated 21 of 3,000, and 990 messages expired untold.

**Cause.** Whatever was resent before the last saved message was taken as saved, and one id out of turn stretched that over a whole round of ids. A bare client showed what the brokers do:

| | Mosquitto 2.0.11 | Artemis 2.57 | RabbitMQ 4 |
|---|---|---|---|
| Numbers a message | As it queues it | As it sends it, on a thread for each filter | As it sends it |
| A resent message's id | The same | The same, also after a restart | From 1 again |
| Order of a resend | As before | Mixed across filters | As before |
| In flight | The whole backlog | As asked | 10 |

**Fix.** A message is acknowledged unsaved only with one of two proofs. Any other is saved, and a notice says how many may count twice.

- **By id**, if the broker counts upwards. The stored reach now holds only ids that are saved or were skipped. A new connection gathers the resend, and sorts the unbroken run that ends at the last saved message to the front. `Turns` sorts later messages too, so that the saved ids stay one run.
- **By content**, if id 1 is resent and the broker has not shown that its ids last. The position holds a count and a checksum for up to four last parts of the unconfirmed messages, one for each write of acknowledgments. The shortest that fits the start of the resend is saved.

The guess that acknowledged a doubling number of messages, and kept 4 MiB of them in case it was wrong, is gone. Losses that no id shows are in [G33](g33-brokers-loss-that-no-id-shows.md).

| Option | Why not |
|---|---|
| Store each unconfirmed message's fingerprint | A position has 256 characters, and a batch up to 20,000 messages. In Mosquitto's backlog, millions are unconfirmed |
| Spread them over many positions | About 70 more requests for a full batch, and a second round trip for every batch |
| Batches so small that their fingerprints fit | About 12 messages for each round trip |
| Pass over nothing once ids go backwards | It loses nothing, but Artemis would repeat a batch at most kills |

**Wrong guesses.** Only resends were thought to be mixed. But Artemis mixes first sends too, which showed as 43 million skipped ids in one notice, and as 133 repeats in 30,000. A gap between two first sends had counted as a drop, so a kill there could still have lost a message. `Turns` came of that.

**Three holes in the proofs.** Another model ran 150 seeds of each kind of model broker, about 225,000 messages a kind, with a kill at one save in ten. It added pauses, random ids, and payloads of only three kinds.

| Hole | Lost | Fix |
|---|---|---|
| An id that was over 0.5 s late counted as skipped, and its message was passed over after a kill | 25 | A reach with a gap is trusted only if the resend has a gap too. Otherwise the checksum must fit |
| So did the gap between two random ids | 173 | A gap counts as skipped only once the connection has counted up by one |
| A broker that renumbers had read part of a write of acknowledgments, and a longer tail fitted by chance. A shorter one that fitted repeated 620 messages untold | 44 | A tail must end at the first message that looks like the last saved one. If a later one does too, the rest are told of |

None lost a message afterwards, on 90 seeds. The last fix raises the told repeats among such payloads from 9% to 18% at that rate of kills, and changes nothing where payloads differ.
To count no gap as skipped would be simpler, but a kill in a backlog of Mosquitto's with a drop in it would then repeat the backlog. What is left needs a broker that pauses for 0.5 s both in a send and in its resend, with two ids late, and a loss has then been told.

**What the proofs assume.** A broker that has counted upwards goes on doing so. One that both reuses ids and mixes its resend could send new messages that equal the acknowledged ones in id and content, in just their places. It then sends the same packets as one that has read no acknowledgment.

**Measured.** Each is one run with two filters and eight kills, half of them in a stall of the node.

| Broker | Messages | Lost | Counted twice |
|---|---|---|---|
| Artemis, MQTT 5 | 48,000 | 0 | 0 |
| Artemis, MQTT 3.1.1 | 192,000 | 0 | 0 |
| RabbitMQ | 9,600 | 0 | 1, with a notice. Release 0.5.0 repeated 54, and both read about 460 a second |

A clean restart of Mosquitto in a backlog of 300,000 lost and repeated none.

**Cost.** A new connection waits up to 0.5 s after the last resent message, and as long at its first missing id. It may hold 32 MiB more meanwhile.

**Tests.** `DeliveryTest.whateverOrderAndIdsAResendHasNothingIsLostAndEachRepeatIsTold` kills the connector against models of each kind. `KeptPositionsTest.mqttInPassesOverWhatWasSavedAndIsResent` starts from a position of 0.5.0.

## Brokers that pause

The model brokers were run with pauses and a kill at one save in ten, on 1.5 million messages of each kind.

| Hole | Fix |
|---|---|
| A late id counted as skipped, and its resend had a gap too | The position names each gap, up to three, and a message in one is never passed over. With more, the reach ends at the fourth. A reach of over 16,384 ids names none, since no broker is that far ahead of a message that it has yet to send |
| A pause was taken for the end of a resend, so the next position forgot what the last connection had saved | Only a first send ends a resend. Until then the doubt goes from each position to the next |
| A message behind the last saved one came after that, or the last came after a late one | Each is told of |

| The broker pauses, and | Lost | Bursts with an untold repeat, once gaps were named | With all three |
|---|---|---|---|
| Mixes its order, as Artemis does | 0 | 146 of 100,000 | 1 of 300,000 |
| Renumbers, as RabbitMQ does | 0 | 103 of 100,000 | 0 of 300,000 |
| Does both | 0 | 4,235 of 100,000 | Not run |

**What has no fix.** A broker that does both may resend the last saved message first, and then an earlier one under a new id. One that keeps its order sends the same packets if it has read the earlier acknowledgment,
and has a new message with that place. Only a fingerprint of every message could tell them apart, and a position has no room for those. To doubt them all would give a notice at most of RabbitMQ's reconnections.
The one burst above was of this kind: the broker had been taken to reuse ids, after an id out of turn happened to be 1.

**Cost.** More of the repeats' notices name messages that were new: 5% more on those models, and 22% for the first.
