# N20: two nodes' posts overlap if a sink's node fails

**Who found it.** A model testing the outputs, as part of [N6](n6-sink-repeats-notices-and-overlaps-posts.md).

**How it shows.** A receiver takes 9 s over a post, and the sink's node is paused meanwhile. About 2 s later another node sends the same post, under the same key.

**Cause.** Only the failed node's connection could tell when the receiver is done.

**Why it stays.** No wait is exact, since a receiver may go on with a post after its connection has closed, as it may after a time-out. Waiting out the time-out would make the overlap rare.
But a busy sink nearly always has a post under way, so each dead node would hold up its pages for 10 to 26 s. A late page is the worse fault. A drain, and a change of members, are exact.

It is a stated limit, with this proof.

**The first argument** was that a node may die just before its post arrives or just after, the next node sees the same in both cases, and so it must repeat the post. That proves that repeats cannot be avoided. It does not prove that they must overlap, since the next node could first wait out the post's timeout of 10 s.

**Waiting does not end the overlap either.** Suppose that the next node waits for any time T. In one history the first post never left, so the repeat must be sent at T, or a result is lost. In another the post arrived, and the receiver takes longer than T over it, or the network delays it by T. The cluster sees the same in both, because the only answer goes to the dead node. So it sends the repeat at T in the second history too, and the two overlap. A timeout binds only the sender: closing the connection does not stop the receiver.

**A planned stop.** A model found 10 overlaps in 9 restarts of a rolling upgrade, with posts of 0.3 s. On SIGTERM a node now waits until its posts are answered or time out. Each further post fails unsent, and a failure passes a sink to the next node at once.
An earlier fix held further posts back instead. Those pages waited, so it gave up after 2 s and posted again, and the node's end cut those posts off. At first it waited after it had closed its port. A model found that a gateway's rows were then kept out of their windows with no mark.

**That broke P187.** A model that read the fix against the promises saw that everything else waited for the posts too. With a receiver that hung, subscribers stayed for 10 s, and a leader that was killed after a shorter grace had not handed over.
A node with a post under way now sends its subscribers away, refuses new ones and hands over, and only then waits. Its port stays open for rows meanwhile, but it says that it is not ready, so that a load balancer sends it no subscribers.

**Cost.** A receiver that hangs holds up a stop for its time-out, so `cluster stop` then kills the node after its 5 s. A sink that is passed on shows as `failing` until its next post is answered.

**Tests.** `SinksTest.thePostOfANodeThatStandsStill...` checks that the repeat has the same key and body. `HttpReceiversTest.aStoppingNode...` and `StreamingTest.oneThatWaitsForAReceiver...` have the planned stop.
