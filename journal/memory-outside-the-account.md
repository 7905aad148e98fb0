# Memory that the account saw too late, or not at all

## The problem

With forks and the account in place, the [soak](runs/soak-and-second-check.md) still killed nodes with 1 GiB heaps in `alarms`, `long_text` and `any_queries`,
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

## The second round

Deaths went on: 8 in 10 minutes. This time the tool that walks a dump also printed each share's count, and summed every field that counts bytes.
Comparing those with the real sizes is what found the first cause.

| Seen | Cause | Now |
|---|---|---|
| 750 MB of alarms' keys, while the account said 134 and the shards' own rooms said 927 | The growth was inside steps under way. A step that *began* behind the floor had no limits, since some replica had been there before. But an alert's shard goes past empty time and the next epoch in one step, so new work ran unlimited | A step ends at the floor |
| Deaths with only 380 to 670 MB live, while allocating a checkpoint or a result of 80 to 160 MB | G1 on Java 17 never moves a huge array, so a large one needs a free stretch. A piece also exists up to ten times: text, keys, body, partial, frames, inbox, state, checkpoint | An indivisible piece is a fortieth of the heap, and indivisible state an eighth of the room. Both were twice that. From 7.5 GiB up the first is unchanged |
| A death with 337 MB of tables | The encoded copy that saves a table. This was read from the code, since that run kept no dump | It is encoded as it is written, twice over, because the checksum goes first |
| A dropped table kept its memory for minutes, and 2,000 emptied forks stayed | After saving 256 MB, a table next saved 5 minutes later, even to say that nothing had changed. That held the log's cut | Only rewriting a live table waits, and an eighth as long |
| `log_reads` at 454 MB of 10 | A finished read never gave its charge back, and the page itself was in no account | The sender charges the page. A reader that stalls while memory is short loses it, and it is fetched again |
| 50 to 70 MB, for good | Idle threads kept the warm-up's three nodes | They are let go |
| `ticks` at up to 12 times its share, on the simulator's heaps | The newest 64 were kept decoded whatever they took | Over budget, all but four are kept encoded |

Wrong guesses:

- **That each node filled its room with different forks, and then had to follow the others'.** The account never passed its limit in any trace.
- **That smaller regions would help**, since 8 MiB regions wasted 205 MB in one dump. With 1 MiB there were six deaths in two minutes on four machines, against one or two. Far more
  arrays are then huge and pinned, and the free stretches are shorter.

Not tried: a collector that moves huge arrays, which G1 does from Java 21, and checkpoints in pieces.

## A log that was never cut

Runs of five minutes now lost no node, and the first long one lost four in eleven minutes. Its cut was ten minutes old. The heaps held dropped tables, dropped queries in every graph,
and 1,700 forks with no query, since all of those are freed only by the cut.

The log was not cut while any fork was newborn, and with a greedy episode every ten seconds one always was. It fed itself too: more forks made the loop busier, a crowd rests by how
busy the loop is, and so new forks waited minutes for their first turn.

| Option | Why not, or why |
|---|---|
| Leave newborn forks out, since the parent saves nothing past their edge | A fork could be established on a checkpoint that a cut in flight then passes, and its parent would move on. That loses its windows |
| Establish a fork only once it has saved at its edge | The parent could neither save nor split until a slow child had caught up |
| **Cut to 30 s before a newborn's edge, and establish it only with a checkpoint that new** | Chosen. Both follow from the view, so no race is left, and the parent's last checkpoint is nearly always new enough. One that the cut has passed starts again |

A crowd's rests are also bounded, to 30 s of a thread for one turn of each party.

The first of those deaths was in compiling 32 MiB of SQL: 264 MB of plans, for a request that was about to be refused. It is now refused as soon as its plans pass the room that is left.

## Forks that finish

That kept the cut young for five minutes. After ten it was 457 s old again, with 1,560 forks, nearly all of them empty. A trace of the fork that held the cut showed folds getting no step for 5 s on end.

A fork whose queries had left still stepped each second and saved every ten, until its results expired. Each of those tiny tasks was followed by a crowd's rest, and the scheduler favours whoever has had least CPU, so they
always went before a real fold. The forks with work starved, they held the cut, and only the cut lets dropped queries expire.

| Option | Why not, or why |
|---|---|
| Step empty forks ten times less often | The same collapse at ten times the number, and each still takes a Raft entry and two syncs for a checkpoint |
| Charge rests to the party | A fold would still get one step in each round of 30 s |
| Let a replica stop by itself once its checkpoint is past its last window | Every search for a checkpoint would need an exception for one behind the cut |
| **A stage, `FINISHED`, that the leader records once two disks have the last window** | Chosen. A replica then drops its run and its checkpoint, and a new or slow one only copies results, which gap filling did already |

It matters outside the soak too: a query that rejoins its founding shard leaves such a fork behind for the whole of its retention.

## What is still outside

- Raft keeps its entries in memory until the next snapshot, 108 MB in one dump, and a snapshot is built and scrubbed whole.
- A client that stalls while it reads a table keeps that version of it, even after a DROP.
- Each fork's replica has scratch space of about 100 kB.
- A node that serves a table to a peer holds the file twice.
