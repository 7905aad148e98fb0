# Striping a heavy producer, in order

## The problem

A producer had one home at a time. At 150M records a second, each of the storm's 25 hot producers sends 32 MB/s, in bursts of up to 15 requests. Those queue at one node and on its links, however large the cluster is.
Spills could not help, since a request that follows another must wait for that one's reply before it takes another way.

## The options

| Option | Verdict |
|---|---|
| Give each stripe a producer id of its own | It needs no change to nodes, and was simulated to take 120M/s from 455 to 259 ms. But it loses order, which producers keep by default. So it would have striped nobody unasked |
| Let a home submit again after `out_of_order` | Each stripe could cost a tick, so four would cost 100 ms |
| Let the leader hold and sort ordinary batches | A batch has many producers' requests, so two can wait for each other, and one late request holds up the rest |
| Take any large request that comes early for a stripe | Built first. But requests on separate connections also pass each other, and the follower could then hold the credit that its predecessor needs. So the client says so, in a header |
| **Give a striped request a batch of its own, and let the leader propose it behind its predecessor** | Chosen |

The leader's holding is outside the replicated state. Order is judged as before, when the proposal is applied, so a mistake here can only cause a refusal. The new submission is never stored.

## What it gains

One producer sent 8M records a second, or 54 MB/s, to 12 one-core nodes on a shared VM. Each figure is one run, with no wrong or missing result. The second build also had a robbed home give no room.

```sh
./millrace bench storm --nodes 12 --core-each --rate 1e7 --producers 40 --queries 8000 --subscribers 100 --warmup 6 --seconds 15
```

| | One home | Four stripes |
|---|---|---|
| The storm's worst 5 s | 6,239 ms | 309 ms |
| The slowest accept of the median second, from when the client had it | 592 ms | 61 ms |
| Marks | Many | None |
| Cores | 9.9 | 9.2 |

Neither passed. It has not been run on 96 machines, and the simulated storm's client does not stripe.

## What it costs

Each striped request is a batch, so 150M/s would put about 4,600 in the ticks each second. More nodes fold the hot keys, and each ships a partial. A producer that is refused has stored its followers in vain, so it stops striping for 3 s.
