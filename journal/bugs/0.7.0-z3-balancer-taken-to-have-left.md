# Z3. A producer behind a balancer was taken to have left a frozen node

**Who found it.** A model that tested time and marks in 0.6.0.

**How it showed.** Every third request went to a frozen node, and timed out after 3 s. After 10 s the marks ended, and 20 of 29 windows were wrong with no mark or notice. A producer that numbered its requests by the clock was not even seen to take turns.

**Cause.** A producer that took turns had to stay away for twice as long as it used to. But a frozen node cannot see who comes, so one timeout used that stay up. And only small steps in the numbers counted as turns.

**Options.**

| Option | Why not |
|---|---|
| Treat it as a producer with no id | One dead node behind a balancer with health checks would mark a busy stream until an operator acted |
| Excuse it while it keeps its usual pace | That is a guess. An early request can go to the frozen node |
| Learn turns from sightings at other nodes | A raced copy looks the same |

**Fix.** Only numbers that all come to one node prove that a producer takes no turns (`Turns`). Any other stays listed at a silent node. Its streams are as overdue as its last proof, so they cost nothing while it gets through within their patience, and wait and are marked again whenever it does not.
Windows on `accepted_at` stay open from that proof, so the onset is marked too. It is struck off after 5 minutes in which no request of its own was held up. A producer that sends `Follows-Next-Node` chooses its nodes itself and goes round a silent one, so its turns do not count.

**The first fix went too far.** A model that tested it slowed a producer down after its node was killed. Each longer gap was taken for a request that had been held up, so the marks never ended. A gap now counts only if the next is under half as long, and for at most 5 minutes if the node refuses connections (`norForLongIfItOnlySlowsDown`).

**Cost.** A slow producer behind a balancer has no such proof. A frozen node marks its stream for 5 minutes, which is as long as the node serves it. A killed one does so for twice the producer's stay away.

**Tests.** `StuckRequestsTest.aProducerBehindABalancerHasNotLeftAFrozenNode`, and the three after it.
