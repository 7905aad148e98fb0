# H53: repeating `accept-loss` kept a stuck fork from ending

**Found by** a model testing memory and heavy queries. Release 0.4.0 has it too.

**How it showed.** `status` went on advising `accept-loss` after it had been run, so a script ran it every 10 s. The fork still held the log 80 s later.

**Cause.** A fork gets 20 s more after the consent, and those were counted from the latest one.

**Fix.** They count from the first consent since `status` named the fork. The advice now says how long it takes.

**Test.** `LeaseTest.repeatingThatWordDoesNotPutTheEndOff`.
