# Memory that the account saw too late, or not at all

## The problem

With forks and the account in place, the [soak](soak-and-second-check.md) still killed nodes with 1 GiB heaps in `alarms`, `long_text` and `any_queries`,
and `alarms` stopped the bystander's queries. Each cause below was read from a heap dump, with the stack of the thread that ran out.

| Held | Why | Now |
|---|---|---|
| 1,069 MB of alarms' keys, against a room of 408 | Each shard could grow to a quarter of the room by itself. Forks set memory aside for a merge, but alarms grow at the close that follows | A step may add only so much. A fork with alarms sets memory aside until its advance is done |
| 391 MB of results in 24 shards | Each shard kept its last advance for the stops in it, and so its results too | It keeps the rest alone |
| 183 MB of scratch | It was trimmed after an advance, but checkpoints and restores use it too | Trimmed after those |
| 193 MB more, in two replaced runs | A call that awaited its answer kept the run | Closed windows drop their engine |
| 132 MB of checkpoints waiting, and two being made | Only forks took turns, and each file was a second copy | Large founding shards take turns too. The file is written in parts |

## What a step may add

| Tried | `alarms`, about a minute |
|---|---|
| Nothing but the limit of a quarter of the room | No death in this run, one in the run before, and the bystander's queries stopped |
| A third of the shard's state and one budget, for each merge and advance | Two deaths. Sixteen founding shards each stayed just under it, body after body |
| The same for a whole epoch, and for a founding shard no more than a sixteenth of the free room | One run with no death and a worst delay of 1.7 s, and one with three deaths |

A founding shard cannot wait for room as a fork does, since bystanders would wait with it. So it sheds what grew into a fork, and that waits.
The third is there because shedding frees a quarter of the limit, which would otherwise take folds that had not grown.

## Who is stopped for room

"Alarms last" now only orders the folds that could be to blame: those over a sixteenth of the largest, and of an even share of what is used.
A fixed least size was rejected, since 40,000 equal queries can fill a room too.

## Acks that took 1.5 s

Many took just over 1,500 ms, which is how long a node waits for a request that it has passed on. One copy of a 16 MiB body is more than a peer's
queue admits on this heap, so every frame behind it was dropped. Small frames now have 64 KiB of their own there. In `big_table` the worst ack fell
from 1,550 to 325 ms.

## What is left

| Episode | Seen | Cause, as far as it is known |
|---|---|---|
| `alarms` | Deaths in some runs, with 600 MB of keys in 29 alarms that had been dropped | Not proved: a fork behind its floor does not wait for room. So each node can fill its room with different forks, and then has to follow the others' too |
| `long_text` | Deaths in some runs | A merge of long keys doubles one array, beside a 99 MB checkpoint and 120 MB of entries that wait for their epoch's end |
| `big_table` beside others | One death | A table of 257 MB and the encoded copy that saves it, which is in no account |
| `any_queries`, `huge_statements` | Delays of 7 s and 4 s | In the first, founding folders were busy with casts to text and with reading long patterns, which count as one unit a row |
| `outage` | Just over 1 s, and once 10 s | The 10 s came after over 2,000 alerts in a minute, probably at the limit on forks, which emptied ones count towards |

Counting more work for text casts, powers and patterns halved the delay in `any_queries`. It was not kept, since it also raised the counted work of one
ordinary workload of filters past what its test allows.

Making a fork that holds little wait behind its floor too did not cure `alarms`: one of four short runs still lost a node. It was not kept.
