# The rival routers

The manual had these figures. The first table and the herding are of builds before 0.6.0.

These are 24 one-core nodes on one 32-core AMD EPYC VM, with 40,000 queries and no wrong or missing answer. Each row is one run.

```sh
./millrace bench storm --nodes 24 --core-each --cpus 0-23 --rate 1e7 --shuffle --warmup 25 --seconds 15 --router greedy:200
```

| Router | The storm's worst 5 s, p99 | Acks, p99 | Messages a second, a node | What happened |
|---|---|---|---|---|
| The default | 321 ms | 79 ms | 1,131 | The mean node used 0.58 of its core, and the busiest 0.67 |
| `greedy:200` | 3,519 ms | 2,044 ms | 3,018 | The delay grew through the storm |
| `static` | 24,319 ms | 43,871 ms | 487 | One core was full while the mean node used 0.21, and only 2 to 3M records a second got in |

Shuffled input is the worst case for `static`, since it all has one tag. The three rows are of one build from before the present warm-up, and none passed the verdict. [Performance](../../docs/performance.md) has the default's current figures.

`slow-nodes`, `pausing-nodes` and `stolen-time` have not passed the verdict on 24 such nodes, and the rivals have not been measured in them.

On 12 such nodes in `stolen-time`, the slowest request of the median second was accepted after 78 and 87 ms in two runs, and after 160 to 280 ms when the leader was the one that lost time. [Scaling](../../docs/scaling.md#measurements) has the runs on real machines.
One producer of 54 MB/s had its slowest after 61 ms with four stripes. The journal has the commands and the other runs, for [races](../racing-the-entry.md) and for [stripes](../stripes.md).

## Herding

`simulator/herding --nodes 300 --router greedy:200` runs real nodes on the fake clock, one seed each.

| Nodes | `stale:200`: longest delay, refused | `greedy:200` |
|---|---|---|
| 300 | 366 ms, none | 673 ms, 89% |
| 1,000 | 144 ms, none | 648 ms, 74% |
