# A name that came back was not told of a stall

**How it showed.** Seed 920010 failed `ToldOfStalls` at d5332880. A name was created again in the last seconds of a stall, and `progress` passed its start before the notice came.

**Cause.** A subscription keeps the newest delay that it has told for each stream, and follows only the streams of its present lives. For a new life it looked again only if it had never told of that stream.
Here the name had been on that stream, then on another, and now came back. So the stretches since then waited for the next change to any delay. The seed had one 100 ms later. With none, the notice never came, and an empty window in the stall looked like a quiet one.

**Fix.** It looks again whenever the new life's stream has a stretch that it has not told. Release 0.5.0 was not tried.

**Test.** `StallNoticesTest.aNameThatComesBackInTheLastOfALaterStallIsToldOfIt`.
