# Reviews of dropped queries slowed a restart

**Found by** a model testing the operator's tools. After two edits of 40,000 rules, a leader that was killed took 36 s to be ready. Most samples of its stack were in `DroppedWork`.

**Cause, by reading.** For its first 15 s a node reviews every dropped query four times a second. The gap was counted from a review's start, so one that took longer than that was due again at each tick of the replay.
The search among suspects was quadratic too, though only from a third failed start.

**Fix.** The gap is counted from the review's end. A query whose founding shard has already passed its end costs one comparison. Suspects are a set.

**Not shown.** A restart of a follower after two such edits took 14 s before and 12 s after, in one run each, and hardly any of it was in these reviews. So the report was not reproduced, and no test shows the fix: a review takes no time in the simulator.
