# F1: an alert with 30 exceptions ended every node, at every start

**Found by** a model testing the planner of 0.6.0.

**How it showed.** `WHERE kw > 90 AND NOT (feeder = 0 AND kw * pf < 100) AND ...` was acknowledged, and all three nodes then ran out of heap as they learnt it, again after each restart.
With `feeder = 17 AND` in front it ran until enough rows had it planned again. A thousand smaller ones did the same together.

**Cause.** `Hulls.of` multiplied its boxes by each condition's cover, and allowed each product eight times the size of the boxes so far. So n exceptions made 2^n terms.

**Fix.** [One budget](../planning-has-one-budget.md), which has the options. `Cover.isAffordableWith` and two other local bounds are gone.

**Tests.** `BudgetTest` bounds the steps and words of written and generated filters, also when they are planned again, and checks their rows and faults against plain evaluation.
`SprawlingStatementsTest` puts generated conditions in every clause, and bounds what is allocated.
