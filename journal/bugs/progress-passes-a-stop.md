# Progress passed the window at which a reader stopped

A stop's line waits for the query's last late notices, which can take a second. A stopped reader's progress goes by the clocks under it from the stop's tick on. So in 7 of 8
tries on real nodes, `progress` passed the windows that the stop left out before the stop was told. A subscriber took them for empty, and `kafka out` stored that cursor and
then told of too short a stretch. `KafkaOutLossTest` showed it once.

The same had been fixed for a `DROP`, by holding progress at its `ends_at`. A stop has no such time, so progress now stands still while its line waits. Storing an earlier cursor in
`kafka out` would have hidden it from one client only.
