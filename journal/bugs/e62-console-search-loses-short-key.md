# E62: the console's search could not find a raised key with a short id

**Found by** the independent promise check (P80). With 60,000 keys raised, a search for meter 7 listed 10,000 newer keys that contain a 7, and no narrower search exists.

**Cause.** When rows are let go, those that contain the words were kept, newest first. The key that equals a word came first only among those that had been kept.

**Fix.** It is also the last to be let go.

**Test.** "a key is found though a flood of newer ones contain its text" in `figures.test.js` fails without the fix. It cost nothing.
