# The planning of a filter has one budget

**The problem.** 0.6.0 bounded each kind of growth by itself: the product of an `AND` of `OR`s, a nest of them, a cover against the boxes so far, and the implications. Two of those bounds were
relative to what had already grown, so they compounded ([F1](bugs/0.7.0-f1-exceptions-end-every-node.md), [F2](bugs/0.7.0-f2-nested-condition-hangs.md)).

**The rule.** `Budget` gives a filter of n parts 512 n + 32,768 steps and 8 n + 192 words. Four characters of a literal count as a part. Every walk, interval judgement, implication and copy of a term is charged in steps.
The terms, and the dimensions and texts that they hold, are charged in words. A product is made only if its words are known to fit. Once either is spent, an `OR` is left whole, a formula says only whether it may fault, and no hull is sought.
The residual then evaluates what is left, as it always does for what no box settles. So answers and counts of faults are the same however much is planned, and nodes of 0.6.0 can run beside these.

- **Many queries.** The budgets are linear in the plans' sizes, which the catalog charges for, so their sum is bounded with the catalog.
- **Planning again.** A filter is planned again when rows show that its checks are costly, or when another filter earns a dimension that it asked for. It is now planned again only while all its plannings together have taken under three budgets.
- **Residuals.** A filter had a copy of its residual for each set of conditions that some term settled. It now has at most three.

| Also considered | Against it |
|---|---|
| Compare a cover with the filter's first size, and change nothing else | It mends F1 alone. The generated test then still found work that grew with size times depth |
| Throw when the budget is spent, and plan again plainly | All that was found by then is lost, such as the box of the first conditions |
| One pool of words for a whole index | A filter's plan would depend on which others came before it, and one wide filter could make thousands of plain ones slow |
| Refuse such statements | They are legal, and 0.5.0 ran them |

**The numbers.** They come from the workloads and spellings of `PredicateIndexTest`. With a walk charged at one step a part, the costliest ordinary spelling took 37,527 steps of its 46,592, and the largest took 175 words of its 320.
All others took under a quarter of their steps. That test's bounds on the work for a row hold unchanged.

**Wrong guesses.** A walk was first charged at one step a part. Deciding on a dimension takes about eight walks, so a statement with a plan of 95 kB still allocated 1 GB, in three copies. And a product was at first refused only for
want of words, so a deep nest went on copying its terms at every level after its steps were spent, and took twice its budget.

**Cost.** A filter with many exceptions has only its first few in the index. It is evaluated for the rows that those let through, as in 0.5.0.
