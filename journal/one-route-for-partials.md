# One route for partials, and shadows

## The problem

On [300 real machines](where-the-time-goes.md), replicas had their last partial 108 to 156 ms after the second, and 300 at worst. All eight shards waited for the hands of the hot query per meter,
and every epoch for the slowest of 24 folders, which was nearly always losing time to another guest. The aim was 70 ms from the closing tick in the worst second. **That is met for windows of 200 ms in the simulator, and missed elsewhere.**

The figures below run from the closing tick's first arrival at any replica until every shard of the lane has one replica that is covered. A line of logging in `ShardRun` gave them, and the load's first 2 s are left out.
Simulated runs are `simulator/storm --noisy --nodes 48 --cores 2 --rate 10e6 --delay-us 1000 --warmup 4 --seconds 12`, with 2,000 queries. A seed meets the same stolen time in every build. No run had a wrong or missing window.

**The limit** for a small shard is the last tick's fold and one hop, or about 4 ms. The hot shard adds finishing and dealing 400 kB, a hop, and the merge of a sixteenth of 24 such partials: about 25 ms at the simulator's prices.
A host is frozen 7.5% of the time, and for over 50 ms more in a sixth of those moments. So one of 24 folders is that late in 27% of epochs, and both nodes of one of 24 pairs in 0.4%.

## The route

| Option | Hops | A small shard waits for | Verdict |
|---|---|---|---|
| Always direct | 1 | The folders | The hot shard would merge about 20 MB a second on one thread, and alerts would cost 576 messages a tick |
| The three routes of 0.5.0 | 1 to 3 | Also a pair of reducers for every hand, or single combiners | Replaced |
| Each folder sends its small pieces directly, and deals its large ones | 1 or 2 | The folders | A reducer could not tell which partials to expect without a message from every folder. Not built |
| Split the large query into forks by key, before it is hot | 1 | The folders | It would also free the small queries in the hot shard. But forks fold in the background, in a pass of their own, and move state. Not built |
| **A way for each shard** | 1 or 2 | The folders | Built. Direct is the case with no hands, and one hand for all small shards replaces the tree |

Alone, on seeds 1 to 3, it took the middle shard of whole seconds from 81 ms to 48 in the median second, and from 149 to 106 at p90. The slowest shard gained nothing (82 and 150 became 90 and 169), since folders were still waited for.
The small queries that share a shard with the large one still wait for it.

**Origins are gone.** Hands were joined only if they came from the same partials, because a small entry went whole to one hand and a large one was dealt by key. With two runs of every batch, each reducer takes whichever comes first, so that rule
would fail in most seconds. Every group is now dealt by its key alone, and all that has no key goes to the first hand. `RandomRun` joins hands from two graphs with different histories.
It failed at once in 10 of 24 cases: some groups were counted twice and others lost, since a key may be written without the zeros at its end. The hash now ignores those.

**A replica asks about every hand that it lacks.** It used to ask about one. A node that began with a hand whose reducers lived found out 150 ms later that both of another's were dead, and had the batches folded once more.

**During a roll** this build sends directly, passes on what an old node gives it to combine, and says that it cannot reduce. As the leader it takes away the old nodes' reducers.

## A stalled folder

Each row is 8fad9934 with that remedy alone, on seeds 1 and 2. The cells are the median, p90 and worst, in ms. There are only 30 whole seconds in each.

| | Whole seconds | Panes of 200 ms | Alerts | Cores |
|---|---|---|---|---|
| No remedy | 54; 101; 144 | 40; 88; 265 | 10; 66; 258 | 8.0 |
| Routing: the first holder that the leader does not find slow folds | 57; 143; 167 | 31; 69; 211 | 9; 62; 151 | 7.9 |
| Hedging: reruns are asked for after 10 ms | 65; 91; 108 | 41; 64; 154 | 13; 57; 148 | 9.4 |
| **Racing: shadows** | **40; 72; 77** | **5; 14; 55** | **6; 11; 77** | 8.8 |

Routing learns of a thief about when it leaves, and cannot help with the stall that is under way. A hedge must first notice, and then fold the epoch from its start, so it cost more than shadows and gained less.
Both are in `experiments/folding-without-shadows.patch`. Shadows add about a fifth to the messages.

A shadow's partial helps only if it is cut where the folder's is. Both cut a whole second 100 ms before its end, which lets the bulk outlast one stall, and spares the shadow nine tenths of the query per meter. No other length was measured.
In the nine simulated seconds over 55 ms, three waited for a bulk that was stalled for longer. In the others both reducers of a hand, or a folder and its shadow, were late together.

## Real processes

These are single runs of 12 one-core nodes on a busy machine, with 20,000 queries, 10 s of calm and 15 s of storm. Before is fe51dd87. After has the new route, and shadows wherever eight nodes fold.

| | Whole seconds: slowest shard | Middle shard | Panes of 200 ms | The storm's worst 5 s | The calm's | Cores, without the compilers |
|---|---|---|---|---|---|---|
| `stolen-time`, 2.5M/s, before | 62; 172; 259 | 59; 170; 258 | 9; 31; 187 | 423 | 307 | 4.7 |
| After | 55; 117; 133 | 22; 41; 132 | 7; 14; 180 | 224, with marks | 305 | 5.0 |
| Plain, 5M/s, before | 41; 83; 84 | 40; 72; 84 | 9; 24; 116 | 265 | 275 | 4.4 |
| After | 89; 117; 180 | 24; 55; 150 | 8; 15; 80 | 289 | 435 | 5.6 |

So on one core and quiet hosts, shadows lose. Folding took 1.6 cores for 1.0, and a second index was built in the load's first seconds. I had expected the limit of 60% of the cores to keep them off, but the nodes were under it.
Nodes with one core therefore have shadows only while some host keeps stalling. With that rule, and a later build in other ways too, the plain run passed: 173 ms in the storm and 189 in the calm, on 4.2 cores.
Its slowest shard had 45; 73; 82, and its middle one 13; 30; 40. `stolen-time` has not been run to its end with the rule.

## Lateness adds no work

While its cores are full, a node calls on no worker for a backlog, sends no partial early, and gives a folder that is at work eight times as long before it asks another. A prototype of the first two, which also stopped spills, saved about 0.3 of 5.5 cores on three nodes.
These were not timed again.

## Next

- Deal while a partial is written. It is now parsed and written a second time, on the hot shard's path.
- Try a tail of 150 ms, and a third reducer for each hand where nodes are idle.
- Give a large query a shard of its own.
