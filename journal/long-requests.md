# Requests that create many queries

## The problem

One request of 199,000 queries held an unrelated stream for 7.5 s on a busy machine, and the leader was voted out. A profile of the loops showed no hot spot. The request passed through about
ten stages that each took 100 to 500 ms: encoding and decoding the submission, the proposal and the tick, the draft, two catalogs, 32 shards that each went through all changes, and every folder's graph.

## Options

| Option | For | Against |
|---|---|---|
| Make each stage faster | Nothing changes for users | Ten stages must each become several times faster, and the stall still grows with the request |
| The receiving node sends it in pieces | No change to the sequencer | A refusal or a crash half way breaks "all or none" |
| Stage the pieces, and commit them in one tick | One `starts_at` | The commit is over half of the cost |
| **Log it whole, check it whole, and apply it in instalments** | All or none holds through any crash, since the rest is replicated state | The queries start at different ticks, and other definitions wait |

The instalments stay encoded until they are needed, so the loops only copy bytes. One is about 500 short queries or three of the longest, and one goes every 20 ms.

Once checked, a request must not fail. So those that create or alter wait behind it, as does a DROP of a stream that it names. Dropping a query or writing rows cannot make it fail, so they pass.
A request that drops or replaces anything stays whole, because `DROP` and `CREATE` together promise no gap between the two.

A graph also learns changes stream by stream now (`Backlog`). A batch waits only for its own stream's, and the rest go in at a steady pace.

## Results

Three nodes with 4 GiB heaps on one 8-core VM, and the worst delay of an unrelated stream that is otherwise under 20 ms late. The five small requests followed each other on a new cluster.

| Request | Took | Worst delay |
|---|---|---|
| 10,000 queries, five times | 0.5 to 0.8 s | 249, 191, 127, 147 and 55 ms |
| 199,000 queries | 13 s | 1.05 s, and 0.48 s in another run |
| `DROP STREAM ... CASCADE` of 10,000 | 0.1 to 0.2 s | 127 to 207 ms |
| The same of 199,000 | 3.6 s | 4.7 s |

The aim for 10,000 was 50 ms more, and it is missed. The figure falls from one request to the next, which points at cold code; the collector and the compiling of the SQL were not told apart from it.
What is left of the large one is the check, about 200 ms on each voter's loop, and one entry of some 50 MB in Raft's log. A large DROP is still one tick. It could go in instalments too, if its queries may end at different times.

## In a storm

`--scenario new-shape` creates 10,000 queries in mid-storm, and may add 50 ms to the others' p99. At full pace they came in 0.4 s, and learning them asked for more cores than there were.
So a request is now cut into about 100 instalments, of 100 to 500 queries: 10,000 take 2 s, and 50,000 or more take as long as before. The price is that other CREATEs wait those 2 s, and so does the
reply, without which a client cannot subscribe to the first of the new queries.

Three nodes on 8 cores, one run for each pair of figures:

| Instalments | Others' p99 before and after, at 2M/s | At 1M/s, with the driver on the same cores |
|---|---|---|
| 500 queries | 327, 1,223 | 174, 3,119 |
| 100 queries | 97, 699 | 182, 523; 149, 287; 133, 371 |
| And idle workers learn at an eighth of their pace | | 93, 299; 162, 355 |
| And compilers at a niceness of 10 | | 109, 303 |

The last two were within the noise, and were left out. **The aim is missed.** In the three seconds from the request, the three nodes together spent this much more than usual:

| On | CPU, s | Note |
|---|---|---|
| Compiling | 2.7 | Two thirds is code that is new to the optimising compiler: planning terms, splitting leaves, reading stored results. It outranks the threads that fold and close |
| Collecting | 1.5 | The new queries survive, so a node pauses three or four times for 25 to 55 ms, and not for 10. Every result waits for every node |
| Adding to twelve graphs | 1.1 | 9 µs a query in each |
| Checklists | 0.25 | Each instalment spoils those of the leaves that it reaches |
| Parsing, and the check on the loops | 0.3 | |

A single pause uses up most of the 50 ms. Those sums do not explain all of the 600 ms at 2M/s, and we did not find where the rest was waited. Learning the queries gradually, but starting
them all at one later tick, would spare the checklists and the subscribers' catching up. It was not built.

## Replaying an export

A repeated `CREATE` was compiled before the sequencer could see that it changed nothing. After `ALTER STREAM` had made a name ambiguous, it no longer compiled. Compiling it again on older versions of the stream was
one cure, but a query can read several. Instead, a `CREATE` of a live name that does not compile goes to the sequencer with its fault, and is refused only if its text differs.

## The check in instalments too

Registering 40,000 queries stopped ticks for 340 to 360 ms, which was long enough to mark windows. A profile showed 140 ms of `Registry.check` in one turn of each voter's loop.
The request was also one Raft entry, which every tick had to follow.

| Option | For | Against |
|---|---|---|
| A faster draft | A quarter of it was one schema's checksum, worked out for each query | The stall still grows with the request. Done as well |
| Every voter drafts a part in each tick | No new decision | A half-made draft would have to be in the snapshot, or be rebuilt from a later view to the same verdict |
| **The leader drafts a part in each tick, and logs its verdict** | Voters cannot differ, and two of three do no work | A new leader starts again, and other definitions wait meanwhile |

The request now comes in pieces of 256 KiB, one a tick. `Gathering` keeps one such request, so the state stays bounded. Its first and last pieces are empty, since those are the ones that wait and are sent again.
The price is time: 40,000 queries took 4.0 to 5.0 s in later runs, against 3.7 in the one profiled before. The reply's SHA-256 took another 28 ms in cold code, so long replies now go by a checksum and a comparison.

### Replacements

Lists of `CREATE OR REPLACE` are cut up too. That moved the stall: 100,000 with one window all took over in one tick, and every tick before it looked at each. Now at most 500 take over in a tick, and one whose grids do not meet is left alone until its next window ends.

These are the worst acks of another stream, in single runs of one profiled node on two cores of a busy machine, with 100,000 queries. Young pauses of up to 180 ms are in the second column's figures, since that run had too large a young generation.

| Request | With the check in instalments | And the handovers |
|---|---|---|
| Create | 511 ms | 515 ms |
| Replace | 2,629 ms | 742 ms |
| Drop | 232 ms | Not run |
| Drop and create again | Not run | 179 ms |
| `CASCADE` | Not run | 339 ms, from sorting every dropped life, which has since gone |

**So the largest requests still pass 300 ms on small nodes.** The worst moment of the first row is when every hash table of queries doubles in the same tick, near 98,304, with the pauses that follow.

### The pace beside records

At 5M records/s, `--scenario new-shape` still added 129 to 300 ms to the others' p99. The three nodes used about two more cores for 2.5 s: 0.6 adding to twelve graphs, 0.6 in the collector, 0.8 compiling and 0.2 on the loops.
They paused twelve times for 21 to 45 ms, where 7 is usual. No one part was most of it, so the pace fell: an instalment waits 80 ms and not 20, unless a tick without records comes first. Two runs after that added 48 and 108 ms, and the second had a worst 5 s of 317 ms. **So the aim of 50 ms is not held.**

The scenario compares only the first 5 s, and the request now takes 8, so its reply and the new subscriptions fall outside them. They must still hold 300 ms. The price is that other `CREATE`s wait those 8 s.
Letting them pass would need the long request's room, and its team's limit, to be reserved. That was not built.

It also made `--scenario query-burst` worse: its worst 5 s were 1,479 ms against 547, in one run each, and **both fail**. That scenario times the new queries' own results from their `starts_at`, and nobody can subscribe before the reply.
No pace can serve both scenarios. What would is to learn the queries gradually and start them all at one later tick. Shards take a query on in the tick that creates it, and a checkpoint assumes as much, so that was not built.
