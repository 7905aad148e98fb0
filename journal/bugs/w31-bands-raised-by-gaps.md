# W31: the cluster's own outage raised an alarm on a band

**How it showed.** An independent tester of the core paused a cluster for 4 s under a steady load. `SUM(kw) < 80` and `SUM(kw) > 130` each held back, but `SUM(kw) NOT BETWEEN 80 AND 130` raised, with a mark.

**Cause.** The verdict was tried only on the furthest that a gap could have bent the values, and both ends are outside any band. Sums and extremes were also bent only one at a time.

**Fix.** From the fifth edition, `Turns` judges each comparison by itself at both ends, and a key changes only if those that stay the same decide its verdict. An equality, or a difference under `ABS` and the like,
counts as turning if it crosses its bound or zero. Sums and extremes are also bent together. The tests are the table in `WindowAlarmTest`, and its test of the work.

**The first fix searched between the ends,** by halving, and an independent tester found two faults in it. A count was rounded and a sum was not, so `COUNT(*) >= 10 AND SUM(v) / COUNT(*) < 207` missed a real sag.
And it took 0.8 ms for each key, so `MIN(v) < 207 OR MAX(v) > 253` fell minutes behind with 20,000 meters. No value between the ends is tried now.

**Ways not taken.** A ladder of factors misses a narrow band, such as `COUNT(*) <> 5`. Trying the rule's constants misses `ABS(SUM(kw) / 7 - 100) > 0.01`.

**Cost.** In a window with a gap, a key that would change takes up to eight evaluations for each comparison. Halves that overlap, as in `SUM(kw) < 80 OR SUM(kw) > 70`, are held back like a band.

**Conditions inside conditions.** The next tester found that a band in `CASE` or `GREATEST` missed a real sag, since any inner crossing counted, and that one in `COALESCE` was still raised. An inner condition is now judged like an outer one, and only the branches that can be reached count.

## The values between the ends

**How it showed.** An independent tester of the core killed one of two gateways' nodes. Alarms written with `CASE` or `GREATEST` then missed a real sag, unless it was their first branch. And a gap still raised
`ABS(LN(SUM(kw) / 40)) > 0.3`, `GREATEST(SUM(kw) - 40, 40 - SUM(kw)) > 10` and `NULLIF(COUNT(*), 40) IS NOT NULL`.

**Cause.** `Turns` asks only whether some part turns, and not what values follow from that.

**Fix,** from the sixth edition. `BentValues` works out the values that each part can take, as spans, and the key changes only if the condition has no value but TRUE. A part that goes one way is evaluated whole at both ends,
so `SUM(v) / COUNT(*)` loses nothing. Comparisons of one thing are tried together in each stretch between their bounds, so a ladder of severities counts, and so do halves that overlap.

**Tests.** The table in `WindowAlarmTest`, and `theFifthEditionKeepsItsVerdicts`, which shows both faults under the old rule. `GapVerdictFuzzTest` judges random conditions of every type. It found that a sum near the greatest double was bent to infinity, on which `ROUND` threw. Bent values now stay finite.

**Faults at the far end.** The next tester found that `CAST(MAX(v) AS INT) > 253` and `LOG10(MIN(v) / 230) < -0.05` were held back, since the bent value overflowed or left the function's domain. The bend now goes only
as far as the condition has no fault. `MAX(v) / MIN(v) > 1.1` is still held back, with `lost` lines, since a missing reading below 0 would undo it. So is a sum that is compared with a count times a `CASE` that the gap could turn.

**Ways not taken.** Plain interval arithmetic forgets that a sum and a count grow together, so it would hold back every mean and power factor.

**Cost.** In a window with a gap, a key that would change took 9 µs for a plain `OR`, where it was 7, and 20 to 30 µs for a band, a ladder or `GREATEST`, where it was 2 to 9. That is with 20,000 keys, on one busy core.

## Terms that go opposite ways

**How it showed.** A gap raised `SUM(kw) + 10000 / SUM(kw) > 210`, with a mark. Every part that was not known to turn was taken to go one way, and so were a sine and a remainder.

**Fix,** from the seventh edition. A part counts as going one way only if `Trends` can prove it: its terms move together, or it is linear, or a ratio of linear parts, or a power of the factor by which sums grow.
Any other is bounded by its operands' spans. A remainder, a sine, bits, text and a division through zero can take any value. A condition that is too large to work out is held back too.

Holding back was first rejected, since a marked raise seemed better than a missed one. But a window that is held back gives a `lost` line, so nothing is missed in silence.
The fear was for `SUM(bought) - SUM(sold) > 10`. That is linear, so it still counts, as do a mean and a variance that are written with sums.

**Tests.** Nineteen more rows in the table of `WindowAlarmTest`, and `theSixthEditionTakesOpposedTermsToGoOneWay`.
