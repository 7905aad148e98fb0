# P33: a node that was behind read the log without a column that had been added

The promise check saw it once, as a paused node resumed: `GET /v1/streams/S/records` gave rows without a column whose `ALTER STREAM` had been acknowledged, with 200.

The read waited for a fresh tick, but the stream's columns had been looked up before that. Now they are looked up after one too. The test is
`StreamingTest.aNodeThatIsBehindReadsTheLogWithEveryColumn`. A read of the log takes one tick longer.
