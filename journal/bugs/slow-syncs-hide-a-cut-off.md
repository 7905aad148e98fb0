# Slow syncs hid a cut-off

**The problem.** fd95b93d4 let a node's time-outs grow with its slowest recent sync, and among them the 2 s after which it says that it is cut off. One sync of 2 s made that 9.4 s, fading over about 10 s.
A pause of the process that falls in a sync counts as a slow one. So a node that had stalled and was then cut off kept its subscribers and requests for several seconds, against P28. It was never released.

**How it was found.** By reading the change, and then in the simulator, for a follower and for the leader.

| Option | Why not |
|---|---|
| Take the allowance out of the cut-off | With every disk slow, ticks are over 2 s apart, and requests would be refused again |
| Leave pauses out of a sync's time | A disk that really was slow would still hide the cut-off |
| **Allow it only while the nodes above are heard** | Chosen. Slow voters go on sending messages, and a node that is cut off gets none |

**What is left.** Nodes that are cut off together hear each other. If one follows the other, and its own syncs were lately slow, it may still say so late. Its `progress` stands still meanwhile.

**Test.** `SlowSyncsTest.aNodeThatIsCutOffSaysSoOnTimeThoughItsSyncsWereSlow`. With the fix, a real node that had just been paused three times said so after 2.1 s, in three tries of three.
