# One admission rule, by credit

## The problem

Twelve rules refused requests, and all watched folding, parsing or the shards. None saw the queues before those: 128 MiB could wait for
acks and as much again on each link, with votes and ticks behind it. Copies were resent after 300 ms. So a full link collapsed the cluster
while its cores idled: three machines that held 7 to 9M records/s fell 7 to 12 s behind just above that.

## What was built

- **Two connections.** Bulk frames have their own connection and thread. A copy is sent again only when an inquiry, which follows it down
  the same connection, finds that it never came. That needs no knowledge of connections, so it works on the simulator's lossy network too.
- **Credit** is a window in bytes, held until a request is acknowledged and folded, and steered towards a target finishing time.
- **A line** in front of it. Whoever finds no credit waits, and patience is counted on a clock that runs only while requests finish.

## Options

| Option | Why not, or what it showed |
|---|---|
| Recent rate × (least time + 25 ms), refusing at once | Worked through on paper only. A node that is not saturated does not know its capacity, so a fivefold step, a burst from idle and a 100 ms pause would all be refused. Each needed its own exemption, which is how there came to be twelve rules. The line replaces them all |
| Shares by thresholds on what each producer holds | With 1,000 producers that each have one request out, all hit the ceiling together. Turns in the line need no table of rates |
| The least time as a minimum over a window | Under lasting overload it creeps up by one queue in each window |
| The least time raised by any request that ran alone | Tried. With three nodes queueing for the same disks, one was starved down to a single request, took the others' queue for its own floor, and the target ratcheted from 120 to 380 ms. It now rises only while the ticks show the cluster at under half its recent rate |

## What went wrong

Figures are from `OverloadTest`: three simulated one-core nodes, 25 ms ticks, five times capacity offered.

| Fault | Seen as | Fix |
|---|---|---|
| All credit came back at one tick, and left as one batch | The link idled while that batch waited for its tick: 438 of 600 requests a second | A batch leaves once it holds a fifth of the credit: 588 |
| A slow request cut credit by its share of the load that it met | A burst from empty summed to a harmonic series, and one stall cut 2.7 MB to 0.15 | Its share of the credit |
| Busy nodes passed requests to busy nodes, behind their copies | Windows 1.4 s late | Copy receipts feed the judge of slow peers, and a spill starts with a few requests |
| Every parse was a task of its own, and the folder's queue got one turn among them | Folds starved behind parses | One work queue of parses for each core |

The worst fault showed only on real machines. With three cold nodes and the driver on one slow 8-core VM, folds waited for the compiler
and for closing windows. Credit took that for its own queue and fell to 8 KiB, and 30,000 of 400,000 records a second got in. Refusing a
small request costs about as much as taking it, so retries kept the CPU full, and acks were 10 s late. Any control by delay fails this way when the
delay is not its own doing. The old rate limit had a guard for it, which I had read as clutter. Now:

- A wait for CPU counts only up to three times the measured CPU time of the requests under way.
- Late shards halve the credit every 200 ms, and not every 60.
- The client halves how many requests a producer has out at each refusal.

The floor was at first the least time of a whole request. With queries that cost 30 ms a request, it rose to that cost plus a queue, and the target
to 200 ms. It is now the least time of a copy.

Counting only explained waits was not enough. Cold folds cost about a microsecond a row, so on a starved machine credit still held each node to
an estimated 6% of a core, and 65,000 to 150,000 of 2M records a second got in during the first seconds. The blame for a CPU wait now also falls with the square of
the share of a core that the requests use, below a half. That did not rescue the case. On two such VMs, given a 10M/s storm from cold on five cores,
this build and release 0.1.0 were both over 20 s late by the records' due times. Over the storm 0.1.0 took in about twice as many records, with results 360 to 940 ms
after their windows' ends, where this build mostly had 140 to 280. So a starved, cold cluster still gives up throughput for delay, and perhaps more than it needs to.

| Real processes, costly queries, delay from the window's end | p50 | p99 |
|---|---|---|
| Floor from whole requests, least credit 64 KiB | 167 ms | 340 ms |
| The same with 32 KiB, and waits explained three times over | 183 ms | 398 ms |
| Floor from copies | 87 ms | 227 ms |
| And less blame for a small share of a core | 91 ms | 241 ms |

The second row was a wrong guess: a trace of the target showed the floor at once, where tuning constants had shown nothing. The four runs accepted 508,000, 486,000,
475,000 and 372,000 records a second. The last change should not bind at that load, and the host was shared, but the drop was not explained.

## The target was too short

It was two tick periods and 40 ms. On busy cores a request waits for its turn at each step, and took 100 ms whatever the load. So credit settled below the
offered rate with cores to spare, and the backlog grew for ever. These are the storm's worst 5 s at 10M records a second, with three nodes on six Zen 5 cores.

| Target | ms | Cost |
|---|---|---|
| 50 ms | 3,455 | |
| **115 ms** | 515, and 224 with 10 ms ticks | The line's patience fell from 200 to 120 ms to make room |
| 160 ms | 195; 196 | An overload would sit at 300 ms before anything else is added |

## Real links, disks and cores

`experiments/overload.py` offers five times capacity, open loop, to three two-core VMs. It found what the simulator had not. Each figure is one run.

| Seen | Cause | Change |
|---|---|---|
| With links full, results were 1 to 4 s late. With the longer target there were elections, and 10 s | The simulator's small frames pass bulk ones. A real link has one queue, and a tick meets it at each hop | Where a copy takes longer than a fold, its queue counts four times. The median is about 290 ms |
| Costly queries met a credit that had been learnt from cheap ones | It shrinks only as requests finish | No more is lent than all cores could work off within the target |
| Refusals took too long, and so did the requests that got in | Patience ran on a clock that stops between clumps of finishes | In an overload it runs on the wall clock |

| Also tried | Outcome |
|---|---|
| Counting every copy's queue four times, and blaming requests for CPU waits sooner | A cold start was 11 to 16 s late. Reverted |
| Slower growth while refusing | The median with slow disks fell from 269 to 221 ms, but a cold start was slower. Dropped |
| Send buffers of 100 KB between nodes, to keep the queue out of the link | 48 to 79% of capacity accepted, and medians of 281 to 332 ms. No clear gain |
| Keeping 10 ms ticks, where slow messages make them 25 | A median of 256 ms against 294, in one run each. Not kept, since the longer period spares busy cores |

**Why full links take only 45 to 65% of their capacity.** We guessed at lost packets, but TCP counted no timeout. A trace showed copies taking 25 to 45 ms, and the tick
another 100. The leader's requests have two hops fewer, so it gets the most credit and fills its link, which delays every tick. The others are then at
the target with their links a third to a half full. These VMs' tunnels add to each hop too, since the refused bytes cross them on the same two cores.

**Why 300 ms is missed.** In an overload's first second a request may wait 130 ms in the line, and credit overshoots, since it grows as quickly as a storm's
fivefold step needs. The two cannot be told apart until a queue has formed. On one-core nodes that are kept full, a request takes 50 ms between the
seconds and 300 while windows close, and the close shares the core with it. A lower target while refusing would bring back the 3,455 ms above whenever producers retry.

Nor would it be enough. `bench storm --scenario overload` offered 16M records a second to three one-core nodes with 5,000 queries, on a machine with other load:

| Credit | Accepted | Acks' p99 | Results' median | Worst 5 s |
|---|---|---|---|---|
| As it is | 11.5M/s | 269 ms | 605 ms | 983 ms |
| Blamed for nearly every wait for CPU | 11.3M/s | 234 | 531 | 843 |
| And a target of 60 ms, and 40 ms in the line | 9.8M/s | 153 | 478 | 807 |

The cores stayed 97% busy in all three. The loop takes half of each, for results, copies and requests, and a refused request has been read all the same. In another run results
followed their windows' ends within 330 ms. The rest of the measure is the slowest request of each slide, which took up to 770 ms, mostly at its first try. A cure
would have to refuse a request before its body is sent, which needs a round trip more, or credit that producers hold. Neither was built.

## What it does not do

- The shards' lateness reaches the nodes through reports, 0.6 s late and blunted, so an overload of the window step alone is held only to
  about a second. Splitting shards is the remedy for that.
- A request is judged after its body has been read. The bytes must leave the socket either way.
- Only two of three holders hold credit. The third may lag until its frames are dropped, and repair then catches it up.
