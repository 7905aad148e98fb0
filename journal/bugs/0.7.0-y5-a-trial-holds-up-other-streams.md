# Y5: the trial of one request made its node refuse every other stream

**Found by** a model testing the leads of a design review of 0.6.0.

**How it showed.** One stream had a query with 150 regular expressions. While 10 MB of its history were tried, a request of one row to another stream got 429 for 100 s and more.

**Cause.** The entry node folded the request with no limit on work, and the request kept its credit meanwhile.

**Options.** A trial with a limit on work must still guess when the limit is met. Freeing the credit leaves the trial's memory uncounted. [A divisible step](../divisible-steps.md) needs no trial.

**Fix.** From level 10 no request is tried. Until an upgrade is finalized, the trial of 0.6.0 stays.

**Test.** `DivisibleStepTest.oneRequestOfHistory` has requests taken at once that the trial refused.
