# Checking every promise again

## The problem

The [checker](../promise-checker.md) knew only plain windows and alerts over HTTP. Since then came measured time, gaps, alarms, tables,
replacing, altering, tokens, line protocol, positions and the PostgreSQL protocol. Each had its own tests, and no run used them all at once
under faults. The checker also took any `gap` mark on trust.

## The design

Everything joins one history and one set of queries, so the checks of order and resuming cover each new kind of line. What `SELECT` and
`tail` give is written down as a subscription.

Marks, timers and handovers depend on ticks, and a client sees only some of those. An endpoint that lists the ticks would make the serial run
exact, but the checker would then rest on the product's word. So it works out **bounds**: a gap may lie only where no known tick does, and
must lie where too few nodes answered at all. Within the bounds it takes the product's choice, and everything that follows must be exact. With no
gap near, a timer's bounds are one millisecond.

## What it found

No acknowledged record was lost, and no value was wrong.

| Fault | Seen as | Cause | Fix |
|---|---|---|---|
| A subscription that mixed measured time with another clock was cut before its first line | The first run, with no faults | The JSON writer knew no maps, and no test had sent that line over HTTP | It writes them |
| A revoked token worked on a node that was coming back from a pause or a partition | 5 requests in two runs, up to 7 s after the revocation | Any tick renewed the 2 s of trust, even an old one | They run from the tick's own time. If ticks seem late, the node asks for a fresh one, since the log's time may be creeping |
| A node that lagged gave a dropped stream's records | 2 reads in eight runs | The name was looked up before the fresh tick, and not after | It looks again |
| After a power cut on five machines of 2 cores, ingest was refused for 94 s | The storm, run beside the checker | See below | 37 s in the last run |
| A table's writes were audited as `other [RowsWritten]` | The kept data folders | No case for them | They name the table |

**The long recovery.** Three quarters of the loop's samples were in chasing reruns, which ran on every tick. Half of those added up a
replica's inbox, of up to 1,000 epochs, for each of 64 chased epochs. The inbox now keeps a bound, and chasing rests four times as long as it
worked. A shorter run with one power cut was still refused after 50 s before the change, and for 25 s after it, with chasing at a quarter of the samples.
What is left was not traced. Lanes with an epoch for each tick rerun one small batch at a time, on code that is not yet compiled, and partitions
whose checkpoints differ do not share those reruns.

## Checks that were wrong

- **Handovers.** The serial run took the first time that the last old window allowed. When an outage hid that tick, and left the old query no rows,
  it wanted windows that were never due: 4 runs of 8. It now chooses among the times that no known tick saw.
- **A hold that ends on a record's instant** is ended by that record, and so is ordered with the records.
- **A gap before a query began** does not mark its partial windows, and **`tail` gives up** if no node has ever answered. Both are deliberate, and the docs now say so.
- **The pace of `progress`** had to have a median gap of at least 50 ms. A starved reader takes lines in bursts: 134 lines in 15 s had a median of 8 ms.
  That bound is now on the mean. The upper one is unchanged.

## Other tests that had changed

| Test | Verdict |
|---|---|
| The simulator's writer of tables | Looser: it excused any refusal of an old attempt. Now only `sequence_too_old` |
| `CodecTest` on the fuzzer | Looser: 1% for 5%, and no check for null. Restored |
| `SequencerStateTest` | Looser: no snapshot held a forgotten query any more. A new case does |
| The cut-off and limit checks, `DamagedBodyTest`, `AgreedClockTest`, `QueryLivesTest`, `SecondFoundingTest`, the damaged lone voter, `Script`, `BadSqlTest` | As strict. Each follows a deliberate change of behaviour, or only of form |
| The frame fuzzer | Sound: the two frames that it allows have their right checksums |
| The simulator's calm | Sound: it waits only for tasks that began before the faults ended |

## The last runs

All are at 2c43a8e, on virtual machines, and none found a violation. One box means 8 cores.

| Run | Where | Examined |
|---|---|---|
| `check.py --faults kill pause empty-disk old-disk kill-all --seconds 90`, seeds 1 to 10, on 3 nodes and on 5 | One box for each seed, with both sizes side by side | 20 runs, of about 1.1 million records each |
| `promises local --seconds 200`, on 3 nodes and on 5, each with and without `--secure` | One box each | 79 faults, 56,596 acknowledged requests and 264,800 windows. 49 checks had cases, or 53 when secure |
| `promises limits` | One box | 19 checks |
| `promises remote --seconds 270`, with TLS and tokens | Five machines of 2 cores | 10,097 requests and 56,439 windows. 53 checks had cases |
| `bench storm --urls --rate 50000 --queries 2000`, beside that run | The same | 12.8 million records, and 310,265 windows: none wrong or missing. The outages put it far past its pass mark for delay |

The five machines had a power cut on one and later on all, partitions of two from three and of one from four, one node that could not hear, a disk capped at
20 operations a second, one clock an hour fast and another an hour slow, and a machine destroyed and replaced.

## Left as it is

- **Recovery from a power cut on every node** refused ingest for 25 to about 40 s in three runs on those machines.
- **One request of 200,000 `CREATE`s** stops the ticks for 2 to 3 s. The work is linear, with no hot spot, but it is all on the loop. `number_of_queries` then
  fails if its next record meets a node that thinks itself cut off, as it did in one run of three.
- **A subscription stood still for 5.6 s** with no error line, once, on a node that was catching up after a partition. That was before the change to chasing, and did not
  recur in the two runs with those faults after it.
- **No `progress` line came for 1.6 s**, once, while a backlog of windows did. Every reader of that run was taking lines in bursts, on a box with two clusters and two checkers. The
  cause is not proved. Readers no longer wait for the history's lock, the last runs had a box each, and the limit is unchanged.
- After its peers were paused for 6 s, a node warned that their clocks had jumped. Its time stayed right.

## A third check

Queries over queries, meter arithmetic, operators' orders to alarms, richer `SELECT`s and instalments had only their authors' tests. A model that had written none of them
listed the manual's promises afresh, and gave each of these a client in the checker.

Each **story** has a stream of its own and up to 20 layered queries, on one of the three clocks. It sends one request at a time, with stamps that all differ, so the acks alone say
what the log holds and which rows were late. That keeps the serial run short, and apart from the main history's bounds on ticks. The price is that ties and racing producers are left to the simulator. Other clients send
enough meters to split `INCREASE`, `SESSION` and a handled alarm off their shards, which the simulator does not draw together with orders.

| Fault | Found by | Outcome |
|---|---|---|
| `DROP` right after an ack lost a reader's closed windows, with an ordinary `ends_at`. A plain `INCREASE` query is a reader too | Hand, with no fault injected | [Fixed](../queries-over-queries.md#a-readers-now). The check that was then added gave 10 violations before the fix |
| `SELECT` left out the same windows | The same | Fixed with it. 15 violations before |
| A 503 from the check of a token, and line protocol's look-ups, made no hold. Rows sent on time came late, unmarked | `rows_sent_on_time_count_or_are_marked`, with `--secure` | Fixed |
| For 4 to 10 s after a restart under load, a node took 2 to 3 s over a request and gave no sign. Rows sent on time came late, unmarked | The same, and `our_delays_mark_every_layer`, in most runs with the new clients | RESTART |
| A node that had just come back gave 404 to an order for an alarm | `everything_finishes` | The simulator had found it minutes before |
| Beside `INCREASE`, `FIRST_VALUE` breaks a tie of stamps by value, and not by offset | Hand | Left, and the manual says so |

The first guess at the restart was that the node's HTTP threads were backed up. Thread dumps showed them idle. The loop runs timers between short turns of one queue of tasks, so
its reports can leave on time while a request waits in that queue, before anything watches it.

Tried once by hand, with nothing found:

- 40,000 `CREATE`s in instalments, with the leader killed, paused, or killed with all others in mid-request. All were there, with the `starts_at` of the repeated reply.
- 19 statements as each of three roles, over both protocols. Eleven attempts to read or write a file through the catalogs' SQL engine.
- Layers restored from one node's backup with `accept-loss`, and an export with layers replayed on an empty cluster.

One check was wrong. `only_gaps_mark_windows` knew an election by a change of the leader's address, and missed one that the same node won. It now goes by the Raft term, up to the next known tick, since a status
shows a term before that term's first tick.
