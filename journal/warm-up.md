# A node that says it is ready is warm

## The problem

A new cluster's first 20 s had a p99 of 1.7 to 4.5 s, and a returning node stalled results for up to 1.6 s. Java interprets code until it has run
often, then runs a slow profiling form of it while the optimising compiler works through a queue. Under a load that needs half the cores when warm,
that is an overload.

0.1.0 gave a returning node less work for 20 s. That needed a state in the view and another in the client, and did nothing for a new cluster.

## Options

| Option | Outcome |
|---|---|
| Less work for a cold node | No help when all are cold |
| A newer JDK's cache of profiles | Needs 25, and was measured to add little to that JDK alone |
| Calling the engine on made-up rows | Leaves out sockets, HTTP, Raft and delivery, which are over half of the CPU at 2M records/s |
| A made-up stream in the real cluster | It would be in the log, on other nodes, and in `status` |
| **Three throwaway nodes in the node's own process, driven through the client library** | Every path is the real one. Chosen |

The real node starts first, and only its readiness waits. Warming up before starting would keep a voter away for 8 s more at every restart, and add
that to the outage after a power cut.

The throwaway nodes of a secure node use its certificate and a random token. Plain listeners on loopback would have been a way in for any local user.

## Figures

Three nodes on five cores of an 8-core VM with the driver on the other three, 40,000 queries, a calm of 400,000 records/s. The figure is the p99 of the calm's
worst 5 s, in single runs. VMs of the same type differed almost twofold in CPU for the same storm, so only rows of one VM compare.

| VM | Nodes | Driver | p99, ms |
|---|---|---|---|
| A | Cold | Cold | 4,127 |
| A | 8 s warm-up | Cold | 1,239 |
| A | Had just run a whole storm | Cold | 583 |
| B, JDK 25 | Cold; 8 s warm-up | Cold | 4,671; 1,687 |
| B | 30 s warm-up | Cold | 1,791 |
| C, the quickest | 8 s warm-up | Warm | 299 |

## Wrong guesses

We took all of the first seconds' delay for the nodes'. The third row shows that a cold driver alone misses the bound, since it decodes 135,000 rows a
second. It now runs a small storm on throwaway nodes of its own first. The cluster under test gets none of that.

We expected a longer warm-up to close the rest of the gap. It did not. Our reading is that what remains is code which is thrown away and compiled
again when real queries take a branch that the made-up ones did not, but we did not confirm that from the compiler's log.

Forbidding the compiler to leave out unseen branches, lowering its thresholds and lowering its threads' priority were each tried on six VMs. The
differences between the VMs hid any effect, except that all three together cost 40% more CPU in the storm on the quickest.
