# E83: `kafka in` misses some copies of a topic

**The problem.** A topic that is new to a stream is compared with the earlier ones once, at its first start, by the bytes of a few values. So a copy in the same cluster under an unrelated name passes as a
topic of its own if it is still empty, if its values were rewritten, or if it has new timestamps and another beginning. Rows that both topics have then count twice.

**Still open.** `TopicSamplesTest` shows the first two cases, in the comparison alone and with no broker. Asking for `--separate` or `--continues` for every further topic would be exact, at the cost of a
step for each real one. That was not tried. A fix there, in `Succession`, would need these tests to move with it.
