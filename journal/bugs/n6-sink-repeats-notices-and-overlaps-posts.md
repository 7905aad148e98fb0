# N6: a sink told of old stalls again, and had two posts under way

**Who found it.** A model testing the outputs.

**How it showed.** After a refused post, a stall came again under a new key, and after 36 stalls all 36 did (`sink-repeats-old-notices.py`). A change of secret sent a post again while its receiver was still handling it (`sink-has-two-posts-under-way.py`).

**Cause.** A sink knew a notice by its checksum, and kept 32, though a new subscription cuts a stall differently. `kafka out` had its own, better memory. And a new attempt began without regard to the last one's post.

**Fix.** Both now use `ToldStretches`, which a sink keeps in the log from level 8. A node begins no attempt while its last post is open. When sinks are shared out afresh because some other member has come or gone, a sound node keeps its sink until its post is answered (`Runners`).

At first that left out a draining node, and the pieces of a refresh. Now any sound node keeps its sink until its next move in the log, and makes one as soon as it has no post under way. It is not `drained` before that.
A node that fails is [N20](n20-posts-overlap-at-a-failure.md).

**Tests.** `SinksTest.noStretchOfAStallIsToldTwice...` and `aNewSecretWaitsForThePostThatIsUnderWay` both failed without it. `aPostThatIsUnderWayIsNotSentAgain...` covers the members, and `aDrainedNodeFinishes...` a drain.

**Cost.** Up to 256 stretches for each sink in the view.
