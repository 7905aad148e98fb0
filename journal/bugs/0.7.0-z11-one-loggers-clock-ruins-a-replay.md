# Z11. One logger's fast clock made a whole replay late

**Who found it.** A model that forced the manual's caveats.

**How it showed.** A logger uploaded 120 rows that were 6 hours fast, in the middle of a replay. 49,500 sound rows were then late, and 9 of 12 windows were short or missing.

**Cause.** Any jump was believed once 100 rows had made it.

**Options.** A higher count only moves the limit. To wait after every jump would delay each hole in a lone producer's history.

**Fix.** From level 10, no jump is believed while another producer goes on with current rows. The voters keep the last eight such producers of each stream (`CurrentProducers`). The jump is believed when they follow, finish or pause, and is refuted when they take the stream forward.

**What is left (XZ11).** Rows with a fast clock that come through the same producer, in a request of their own, still look like a hole. Only the next request can tell, so a fix has to wait for that after every jump. It was not tried.

**Test.** `ContradictedJumpsTest`.
