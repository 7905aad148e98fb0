# The exceptions to the promises about inputs

Each exception was judged by one question: can it lose data or give a wrong answer with nobody told?

| Promise | Exception | Verdict |
|---|---|---|
| P62 | A stream from before 0.4.0 took a point with no stamp each time | It could. [Fixed](bugs/e8-dates-and-points-misread.md) from level 8 |
| P62 | A correction of a point from before 0.4.0 counts beside it | It can, and has no fix, since nothing was stored that could show it. It is the known issue E8 |
| P62 | A point may be rejected though the reply is 204 | No. It is kept in `_rejected`, and the reply's header, `status` and a metric count it. A 400 would make these clients drop the whole batch |
| P75 | 100 rows past `max_jump` move the watermark | No. They are just what the data after a long hole looks like, which must move it. Every row that is then late is kept, and told in a notice |
| P75 | An alarm may tell of a reading that is out of order, and not judge it | No. Its changes are final, so the notice is all that is left |
| P76 | A file's last windows wait for a later record | No. They are late and not wrong, and `progress` shows that they are open. Closing them would make them short if the next file went on in them |
| P78 | A Kafka partition with nothing unread is awaited for only 45 s | No. It looks like one that has finished, and each row that then comes late is kept and told in a notice |
| P89 | A producer is not awaited if it is silent for 15 s, behind for 10 minutes, slower than the delay, or takes a new id | No, though the word comes after the window. Until its rows come it looks like one that has finished, and then each is told in a notice. A producer that states its progress is awaited or marked, which [G35](bugs/g35-silent-source-is-passed-in-parts.md) had broken |
| P95 | A copy under another name was known only by a message that both had | It could. Every further topic is now refused until the operator says what it is |
| P105 | A request that was given up may enter after later ones | No. Its sender chose not to name it, or got `OUTCOME_UNKNOWN` for it. [Refusing lower numbers](ordered-pipelining.md) would shut out a rerun that fills a gap |
| P121 | A message that cannot be decoded may be rejected twice | No. Both rows of `_rejected` name the same offset, and none reaches the stream |
| P122 | A kill or a lost connection repeated messages | It did. [Fixed](bugs/g3-mqtt-messages-count-twice.md) |
| P122 | A broker's queue drops messages | It did so untold. [Told now](bugs/g4-brokers-drop-is-untold.md), except where [no subscriber can know](bugs/g33-brokers-loss-that-no-id-shows.md) |
| P122 | Messages of QoS 0 are lost | It can. The connector's own absence is [told now](bugs/g45-more-mqtt-losses-untold.md). What a broker drops during a connection has no id, so nothing can show it |
| P122 | A device publishes a message again, or a shared subscription hands it to another session | It can, and has no fix. The copy has a new id and no flag, like a new reading with the same values, and to drop those would lose pulses. A `SELECT DISTINCT` on the meter and time removes it |
| P122 | A message counts twice in the instant at which its topic is widened | It can, and has no fix. MQTT cannot change two subscriptions at once, and the other order would lose the message |
