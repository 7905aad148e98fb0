# Y1: `status` says ready, and nothing is refused, while most queries fall ever further behind

**Found by** a model testing 0.6.0 at its limits.

**How it showed.** A node with 2,000 rules in forks was 118 s behind, and losing a second each second. `status` said ready, every record was taken, and the log could not expire.

**Cause.** Readiness and admission both ignored forks, so that one costly query could not disturb the others. Neither asked how many of a stream's queries were in them.

**Fix.** The leader counts the rows that most of a stream's queries have yet to read. While those are over 5 s of reading and grow, the stream takes only as many rows as they read, and `status` is not ready and names it.
[The design](../forks-that-lose-ground.md) has the options and the cost.

**Test.** `ForksThatLoseGroundTest`.
