# L50: an upgrade after a stop of over 45 s put every node in a crash loop

**Found by** an independent tester of the operator's tools, who followed the changelog's steps, backup included. A cluster of 0.1.0 or 0.2.0 had a table, and a stream whose watermark follows its data.
Every node exited with a `NullPointerException` in `CloseTimes.onTick`, at each start. The old release then refused the folders, so nothing opened them. A stream that had been quiet for 45 s did the same with no downtime.

**Cause.** At the upgrade the sequencer repeats each such watermark, unchanged. `CloseTimes` kept the time of the first move to it, then dropped every move older than 45 s, and read the first of none.
Every upgrade test started the new release within seconds.

**Fix.** The newest move is always kept. Only later moves give a window its time, so no result changes. Folders that had crashed start again.

**Test.** `KilledDataTest.whatWasToldStandsAfterALongDowntime` opens each release's folders 20 minutes after the kill. Those of 0.1.0 and 0.2.0 fail without the fix. No other loop reads the first entry of a map that it may have emptied. It cost nothing.
