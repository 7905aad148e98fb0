# Tests of real nodes failed when their nodes stood still

**Found by** CI. In `SinksOnAClusterTest.theManualsExamplePages...` a webhook's first post was a `delayed` notice of 6.3 s, and not the raise.

**The notice was true.** A notice ends about 3 s after its last sign, so the nodes had stood still for up to 3.8 s, half a minute into a run in which twelve JVMs were starting clusters and brokers.
The stream had had no producer yet, but a first one may be waiting in a socket. A stall from before a stream's creation is not told, even if the `CREATE` lay waiting through it.
`DelaysToldTest.anAlertOnANewStreamHearsOnlyOfAStallThatItsStreamWasThereFor` tries nine moments, and passed with no change to the product.

**How the others were found.** All tests that start nodes were read. They were then run while a script stopped each cluster's nodes together for 3 to 7 s, after every 0.3 to 14 s of running.

| Cause | Fix |
|---|---|
| A test took the first line, or counted lines, and got a `delayed` notice | `Stalls.leftOutOf` removes those notices and nothing else. `CommandsTest.run` applies it to each command that has a `--url` |
| A test's own HTTP client did not try again after a 503, or took a moment's "not ready" for the answer | `Stalls.outlast` |
| A stall and an election used up a command's 10 s | Tests give commands 120 s, unless they name a timeout |
| Two tests fenced `kafka out` once a dropped query had expired, and took it that the export had noted the end by then | They wait for that note |
| A console test's receiver refused a `delayed` notice before the test had seen its sink running | It begins to refuse later |
| `examples/sags.py` told its reader to try again, and did not itself. `sags.sh` did so for one request of three | Both now do |
| A node woke, and failed its waiting statements with "this node cannot reach the cluster's leader", though it was the leader. PostgreSQL's clients do not try again | The product, as below |

**The needless refusal.** A submission had 4 s to get its receipt, and a pause of the node counted. Now a barrier or a statement does not count the part of a pause that is past 1 s.
A statement is still never sent again after its first 4 s, since its sender may have gone on without it. Batches keep their limit, on which the proof that a producer has left a node rests.
`OwnStallsTest.itAnswersTheStatementsThatItHadBegun` failed before, and `itSendsNoOldStatementAgain` guards the limit.

**What can still fail,** by reading. A PostgreSQL client's statement is in doubt if three nodes stop for over 4 s while it is on its way, and then elect another leader. So is a write of line protocol with no timestamp that is on its way through such a stall.
A few tests keep results for only 1 s, and need their reader to come in that time.
Three of the console's tests wait a minute for a healthy cluster, and failed when stalls were at most 6 s apart throughout. The chart's tests, the marked tests of open bugs and the promise checker's run were not tried with stalls.

**The conformance run's stall of 35 s,** in the same CI run, comes after `kill-all`, and is not new. With three nodes on four cores, 0.6.0 stalled for 16.7 s and this release for 16.6 s. With other tests on those cores they stalled for 22.9 and 27.0 s. Each is one run.
