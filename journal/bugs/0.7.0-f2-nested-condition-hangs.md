# F2: a condition that was nested 40 deep in a CASE stopped all results

**Found by** a model testing the planner of 0.6.0.

**How it showed.** After the `CREATE`, no query on any stream gave results. Neither a `DROP` nor a restart helped.

**Cause.** `Conditionals.isNull` asked each operand of an `AND` or `OR` twice whether it was NULL, and looked at the size only afterwards. The time doubled with each level.

**Fix.** It looks at the size first. That alone would leave 2^12 copies of a small nest of boolean columns, so it also goes only three connectives deep. What it makes is charged to the [filter's budget](../planning-has-one-budget.md).

**Tests.** `BudgetTest.aFilterThatCouldBeMultipliedOutIsNot`, and the generated nests of that class and of `SprawlingStatementsTest`.
