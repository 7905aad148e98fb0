# The vote gate, seats and founding

## The problem

Raft assumes that a disk keeps what it synced. A voter that comes back with an empty, old or corrupt disk can elect a leader that
lacks a committed entry, and an old disk cannot detect itself. The starting design had a gate for this, checked in a model that left
out snapshots, changes of voters, founding and the library.

## What was built

- **The gate**, as designed. `VoteGate` states its rules.
- **A vote names the starts that its caster knows.** A candidate discards a vote from a start that anybody knows to be superseded.
  This came from reasoning about a vote that outlives its caster's disk, and not from a failed run.
- **Seats.** A node is a new Raft member each time it is added. It learns its seat, and that it has lost it, from greetings.
- **Founding.** Every node stores the cluster's random id. The first founder draws one only when [all that it was told of](bugs/k35-second-founding.md) have listened for
  0.5 s and heard of no cluster, and the founders have given the same list. A leader keeps greeting founders that have left.

Rejoining as a new learner after every restart was the other option. It was not built: after a kill of all nodes there is no leader
to add anybody.

## What the storms found

`RaftStormTest` runs 7 nodes through 60 random faults and changes of voters. The first 6,000 seeds passed, and I took the design to
be sound. Longer searches then failed between 1 and 3 seeds in several thousand, all with two founders:

| What happened | The fix |
|---|---|
| A third voter and the leader committed its promotion without the second. The leader was wiped, and the first two went on alone | `ThirdVoter`. My first try only withheld the promotion, and failed: the newcomer's acks still committed the entries before it |
| A damaged node offered a wiped former founder its first seat back | A node refuses a seat that it knows to be gone |
| Both founders were wiped, and one agreed to found again just after it started | Every founder listens, and not only the first |
| One founder was wiped and the other's log corrupt, so they looked like a new cluster | A voter that knows of no entry listens first, and waits if it is damaged |

| With these fixes | Seeds | Failed | By a forked history |
|---|---|---|---|
| The product | 5,000 | 0 | 0 |
| Gate off | 300 | 144 | 109 |
| Syncs skipped | 300 | 290 | 138 |

The earlier rate of failure was so low that 5,000 seeds cannot rule out another such case.

## What remains

- The gate survives one damaged disk at a time. [more-than-one-loss.md](more-than-one-loss.md) says what happens past that, and why a lone
  founder can no longer be joined.
- Of three voters, if one restarts while another is down, the group waits until that one returns or is declared lost. A declaration
  gives up the protection: if the restarted disk is damaged too, commits can be lost.
- Listening is a timeout. If every node in the founders' list has lost its log, and none hears from the cluster for 0.5 s after it starts, they begin a
  second history. For a lone founder that takes one wiped disk. The histories cannot mix, since every frame carries the cluster's id and
  a mismatch is dropped. `ClusterStamp` decides who stops. Stopping on any stranger would let one wiped node take down a healthy
  cluster, so a node stops only if most of its own voters are strangers, or if the other cluster claims them and can go on without
  them. A node that meets neither test gets no ticks from the strangers, and logs them.
- A lone founder that returns with a disk from when it was alone, and hears nobody for 0.5 s, also goes on alone. It stops when it
  meets its cluster, unless it has changed its own voters meanwhile.
- A lone voter cannot tell that its disk is old. If it finds the disk corrupt, it logs an error and waits.
