# XU9: the Java client never finishes a `SELECT` of over 10 s (open)

**Found by** a model testing the clients.

**How it shows.** Plain HTTP answered a `SELECT` in 18 s. `millrace sql --timeout 90` failed after 90 s, with "no reply in 10010 ms".

**Cause.** `Call.sendTo` ends each attempt after 10 s, and the next begins from nothing. A node allows a `SELECT` 30 s.

**Design.** Give such an attempt the node's 30 s, and meanwhile only probe the node, as `Call.watch` does for long statements. The command's default `--timeout` must allow that too. Nothing has been tried.

**Test.** A marked case of `LongAttemptsTest`, whose node answers after 14 s.
