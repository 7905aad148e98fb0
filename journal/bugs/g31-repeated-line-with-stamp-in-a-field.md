# G31: a repeated line counted towards believing a stamp that was in a field

**Found by** the model that fixed [G9](g9-sound-messages-rejected-or-late.md), by reading.

**How it showed.** One wrong point that was in every body moved the watermark an hour ahead, and 180 of 400 sound rows were late.

**Cause.** The sequencer took the lines that it left out from a body's summary of stamps, by their own timestamps. If the watermark was on a field, it could not tell which stamps were theirs.

**Fix.** From level 8, the node that reads a body sends each row's measured time with it, as `Condition.StampedPoints`. The sequencer goes by those alone, and no longer guesses which column the timestamps are.

**Cost.** 8 more bytes for each point go through consensus, beside about 25. That is only on streams whose watermark follows the data.

**Test.** `RepeatedPointsTest`.
