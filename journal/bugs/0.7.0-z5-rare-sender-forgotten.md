# Z5. A node forgot a rare sender, or never learnt it

**Who found it.** A model that reviewed the design of 0.6.0 predicted two of the three ways, and models that tested it showed all three.

**How it showed.** A meter's report lay at a frozen node and came late, with no mark, and its silence alarm raised. The meter reported every 320 s and its node had restarted, or it took a new id each time. Or an old report had lain in a paused relay, and struck the meter off its node.

**Cause.** Pauses were only in the node's memory, and went by the id. A report was believed whenever it arrived.

**Options.** The voters' table of numbers has each named producer's last times, but nothing for one with no id, and not which node it used. So the node logs what it has learnt.

**Fix.** From level 10 a rare sender's pause is in its `Expectation`, which the node's next start inherits. A new id takes over the pause since the stream's last new id, if that has sent nothing since and its own run is short.
The leader drops a report that a later one has overtaken, and no report strikes off a producer that was listed after it was made.

**Tests.** `ExpectedSendersTest.aRareSenderIsAwaitedAfterARestart`, and `neitherAnElectionNorARestartForgetsThatAProducerTakesTurns`.
