# A soak for containment, and the promises checked again

## The problem

Promise 8 says that no query, request or subscriber can stop a node or hold up others. The simulator checks the memory account's own
figures, and the reported faults each had one script. Neither can see memory that the account does not know of, or time spent on
the node's loop. The promise checker's load was also too light to split a shard, and it knew nothing of `PURGE` or of the new marks.

## The soak

| Option | Why not, or why |
|---|---|
| A grammar alone, drawing each statement and body by itself | Random SQL rarely meets input that makes it costly. It is kept as one episode, `any_queries`, and found the least |
| Fixed scripts | They pass once their one size has been fixed |
| Episodes: a kind of greed, with sizes and SQL drawn from its own seed | Chosen. An episode's name is its seed, so `--only` repeats it in under a minute |

The bystander is timed in a process apart from the users, since making 16 MiB of CSV holds Python's lock for a second. It is followed on every
node, and its acks are timed too: a refused record has no late result, so results alone would reward refusing.

A class histogram says only `byte[]` and `long[]`. What found each cause was to walk a heap dump from the node's root, and to charge
each array to the path of product classes that first reached it.

## What it found

All on three nodes with 1 GiB heaps on one 8-core VM, unless said. Of the eleven episodes, six killed nodes in their first minute.

| Episode | Seen | Cause |
|---|---|---|
| `long_text`, `windows_by_meter`, `alarms` | Out of memory, again after each restart | Scratch space for each thread and query, which grows to the largest job so far and was neither counted nor trimmed: 180 to 240 MB in idle folders |
| `many_statements` | The same | A definition costs about 5 kB at the peak, not what the catalog keeps: a graph for each folder, two catalogs, the Raft log and snapshot, and the decoded request |
| `huge_statements`, `big_table` | The same, with only 510 MB live | A snapshot or a saved table was built in one doubling buffer, and then copied |
| `alarms` | The bystander's queries were stopped for good, one of them "for taking 0 bytes" | "Alarms last" was a sort order, so every other query went first, however small |
| `outage` beside `many_statements`, on 6 GiB | Four minutes after a `DROP`, 402 of 1,000 alerts still ran, and the loops were busy | A fork that had not yet run was never given up, and each fork read the whole catalog's ticks |
| Any with 16 MiB bodies | The bystander's acks took 1.5 s | It waited 1 s for credit, got 429, and waited again |

A dropped fork that is never given up also holds the log back, so no result expires: on 8 GiB heaps that filled 21 GB of disk in eight minutes.

Wrong guess: that G1's 8 MiB regions explained the deaths at half of the heap. With regions of 1 MiB, three of those four episodes still died.

## Where it stands

The soak does not pass. Two users, seed 1:

| Commit | Heap | Ran | Episodes | Exits | The bystander |
|---|---|---|---|---|---|
| `3fab6b63` | 1 GiB | 26 of 30 minutes | 87 | 21, all out of memory, ending in a crash loop with the disk full | Not judged: the verdict raced with senders that had not yet given up, which is fixed |
| `fcb022be` | 8 GiB | 10 minutes | 52 | 0 | Right. Results: median 534 ms, worst 64 s. Acks: median 7 s, worst 138 s. Raft reached term 146 |
| `872f0cca` | 1 GiB | 7 minutes, and 3 more for its last episodes | 49 | 8, all out of memory | Not judged: it was ended by hand |

The worst spell on 8 GiB began with 500 random queries over 16 MiB bodies. Its cause was not found.

## The promise checker

Windows of 150,000 rows would swamp the history, so the client that splits shards keeps only a digest of each window's text, and the
check makes the same text. A query counts as split only if `status` names it, so a run in which nothing splits says `not exercised`.
The first run did say so: splitting had not yet been switched on.

Three kinds of mark looked like violations. Each is allowed now only where clients saw its cause.

| Mark | Allowed | Required |
|---|---|---|
| On a timer's line | In a hold that the cluster lists | Throughout such a hold |
| On `accepted_at`, with no gap of 1 s | In over 100 ms without a known tick, where `status` showed the leader change | No |
| On measured time | Past a hold's bound and within 8.5 s of trouble that a client saw, or while `status` says that time is ahead. It used to be allowed for ever after one long hold | No |

The second was also a fault: every election gave that mark, because the new leader timed the jump from a tick that it had applied late.

`tail_keeps_trying` had failed once, when `tail` began 300 ms before every node was killed. It gives up at once if no node has ever
answered, so it lived for less than the 300 ms that may lie between two pulses, and some node had no pulse in its life. The next pulse
counts now. This comes from reading the code; that run's history was not kept.

The simulator compared rows and never marks. `Marked` now requires each line's mark to be exactly what the ticks call for.

## The upgrade

Of nine runs of `promises upgrade` with splitting on, eight passed. In one, a clean stop at `cda5560d` on a VM shared with three other
clusters, `whole_seconds-0` stood at the instant of the upgrade on every replica. Its query had been split into forks, which stayed
`moving`. No node became ready, a restart changed nothing, and `status` listed no problem. The inboxes and windows were empty, so it did not
lack memory. The cause was not found.

## Checks that are looser than they look

As they stood then. [A review](../stricter-checks.md#an-independent-review) has since tightened several.

| Check | Lets through |
|---|---|
| Holds, in both checkers, and spells in `Marked` | The cluster's own list is believed. Only `HeldUpRowsTest` shows that a hold comes when it should |
| `Final` | A dropped query may give up its last windows whether or not it was behind |
| `Prompt`, `BarelyFlinches` | Any delay of a greedy query, 1.5 s after any other's split, and 1.5 s for every fork where memory is short. The calm begins only once forks have caught up |
| `Accounted` | Four pieces over each limit, and a quarter more for windows; that slack was widened after seeds failed. It looks at five of the fifteen shares, and only at what the account was told |
| `began_in_gap` | Where a stall may have covered a window's start, the alarm's own silence is taken as the answer |
| `splits_change_no_result` | It counts splits, not moves of a fork to another node, and has no alarms |
| The soak | A greedy query may stop for any reason, and its rows are not checked |
