# B6: a join of two sizes of window dropped rows, and `ANTI` was an alias

**Found by** two models that used the product.

**How it showed.** Four quarter hours of 1 kWh at an hourly price of 2 cost 2. The refusal of the right range join advised that very statement. An alarm on the
same join never raised with the quarters written first, and was right with the hours first. `s ANTI JOIN t` gave the inner join.

**Causes.** A join pairs equal ends, and nothing asked whether the other windows mattered. Its reader took the first side's slide. Any name may be an alias.

**Fix.** A query is refused if the pairs leave some of a side's time out, and both refusals name the forms that work. An alarm judges the ends that all sides
share. `ForeignJoins` refuses 21 words before `JOIN`, unless the statement shows that it means one as an alias.

**What was weighed.**

| Option | Why not |
|---|---|
| Pair each quarter with the hour that holds it | It gives 8, but is not what `USING (window_end)` says. It would change the answers of the alarm that was right |
| Refuse any two slides | An hour that slides by the minute, joined to whole hours, loses nothing, and 0.5.0 answers it rightly |
| Give a query's join the common slide too | It would move `window_start` in results that were right. Only an alarm needs it |
| Reserve the words | A stream or a column may be named `any` or `window` |
| Refuse any alias before `JOIN` that is never used | `FROM s x JOIN t USING (k)` is right |

**More of the kind.** Rereading the manual found two. `ts + 5 MINUTES` added 5 ms and named the column `MINUTES`, and is now refused. `SELECT DISTINCT k, ts` over a subquery
that filters a stream removed only the repeats of one millisecond of arrival. That subquery is now merged.

**Cost.** The simulator's layers joined any two slides. Each side of such a join is now added up to one slide first.

**Tests.** `MeaningSqlTest`, and the joins of `GeneratedAlarmsTest`.
