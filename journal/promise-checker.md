# A second, black-box checker

## The problem

The simulator and the storm were written beside the product, and the simulator has no real sockets, disks or clocks. A mistake that
they share with the product would pass both.

## The design

The checker knows only the documented API. It records first and judges afterwards, so a history from a set of machines that no longer
exists can be judged again. Its serial run reads the rows as they were sent, in the log's order, so a value that ingest changes is
caught too. Each check reports its number of cases, because several had none in a 5 s run and would otherwise have looked as if they
had passed.

## What it found

No acknowledged record was lost and no window had a wrong value, on local clusters or on five separate machines. One promise was broken:
**a dropped query came back to life.** A numbered CREATE timed out on a stalled node, was sent to another, and got 409 because the name was
taken. The client later dropped the query. When the stalled node woke, its copy of the CREATE succeeded, because the sequencer remembered
only numbers that had succeeded. It now remembers refusals too. The conformance runs and the simulator had not shown it.

Other faults came from trying the operator's procedures and reading how `ingest` cuts its input:

| Fault | Cause | Fix |
|---|---|---|
| `status` said ready, with no nodes, just after founding | "Every node is up" is true of none | It needs a node |
| `ingest` failed on large CSV files that worked when small: with a title (after accepting 179,391 records), with semicolons and a quoted line break, or with CR line ends | The cutter had its own idea of CSV: first line, commas, LF | It asks the parser for the layout |

Of 192 respelt copies of three small files, one was misread in silence: a spreadsheet's day number `46389` in a TIMESTAMP column. That
is also valid epoch milliseconds, which the API must accept, so it is documented and not refused.

## Checks that were wrong

`a_cut_off_node_says_so` first took 4 s without an ack as proof that ticks had stopped, and wanted an error line. It reported 1 violation
in a local run and 7 on separate machines, all after a restart of every node. The histories showed ticks flowing: every node was
answering 429, "queries are behind the log", and sending unchanged `progress` lines while its windows were computed again. The API
allows that. The check now counts a 429 as a sign of ticks, its time limits are unchanged, and the same histories pass.

`number_of_queries` once waited for ever for a result. It had ignored the reply to its own record, which the log showed was never
accepted: the leader had changed on a starved machine. Such records are now numbered and retried, and their replies are checked.

A later review found that both replacements are looser than the originals:

- **The cut-off check** has the same time limits, and still catches a node that others leave behind. But a 429 does not prove that ticks
  flow: a node refuses from its last view, even when it is cut off. So a stall of the whole cluster that began in overload would pass with
  no error line. The simulator's `NeverSilentlyStale` checks cut-off nodes separately. The first version was never committed, so this
  comparison rests on the account above.
- **The limit checks** have the same limits and expected values, and now check more replies. But every call now repeats any retryable
  error for up to 120 s, where it once repeated only 429. A request at a limit that costs the cluster its leader for a while would pass.

Both were then made strict again. The limit checks repeat only a 429. The cut-off check takes as proof of ticks an ack, as it first did,
or a rise in the log's time between two status calls, which the checker now records. A node that has had no tick for 2 s also answers
503 before admission can say 429.

## Runs on other machines

None of these found a violation. `check.py` is the outside conformance checker. Each run had a virtual machine of 4 or 8 cores to itself.

| Run | 9886fca | 58d7872 |
|---|---|---|
| `check.py` with all five faults for 90 s, seeds 1 to 10, on 3 nodes and on 5 | 20 of 20 | 20 of 20 |
| `check.py --faults kill kill-all --seconds 40` | Passed | Passed |
| `check.py --max-p99-ms 300` on 1, 3 and 8 nodes: p99 of windows | 42, 39 and 46 ms | 28, 41 and 90 ms |
| `check.py --nodes 100`: p99 of windows | 160 ms | 145 ms |
| `promises local`, seeds 1 and 2: checks kept | 33 and 33 | 31 and 33. Two had no cases, one of them the cut-off check |
| `promises limits`: checks kept | 19 | 19 |
| `promises remote` for 210 s, on five machines of 2 cores: checks kept | 33 | Not run |

The remote run had a power cut on one node and later on all, a partition of two from three, a disk capped at 20 operations a second, a
clock an hour fast, and a machine destroyed and replaced.

## Left as it is

- Once, on 6 cores shared with a build and other clusters, a node that rejoined with an empty disk answered nothing for about 45 s. The
  other two served throughout. Nine more such rejoins showed three silences of 2 s or more, with the loop busy copying. The cause of the long one is not known, and it has not been reproduced.
- With two of five nodes able to send but not hear, results stood still for all 8 s. The likely cause is a batch that was synced on only
  those two. Waiting for a third sync would cure that, but one slow disk would then delay acks. It was not tried.

