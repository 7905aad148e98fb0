# G46: a paused sink ran again when it was given another query

**Found by** a model testing `apply` (`t6-apply-unpauses-paused-sink.py`).

**How it showed.** The files said `ALTER SINK page PAUSE`, and its alarm was renamed. After `apply` the sink was running, and paged.

**Cause.** A sink with another query or format began anew, unpaused. `apply` left the order out, since the old sink was paused.

**Fix.** `apply` sends the order whenever it sends the sink. From level 8, a replacement also stays paused by itself.

**Test.** `RulesAsCodeTest.aPausedSinkStaysPausedOnAnotherQuery`.
