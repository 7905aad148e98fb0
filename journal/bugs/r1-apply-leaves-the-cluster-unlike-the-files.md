# R1: `apply` left the cluster unlike its files

A model testing statements found these. `RulesAsCodeTest` shows each.

| What happened | Cause | Fix |
|---|---|---|
| A `SELECT *` did not get a new column | Only texts were compared | It is compiled, and its columns are compared, if the files give its stream more than it knows. A column that only an existing `ALTER` names does not count, so an export still changes nothing |
| A `SELECT DISTINCT *` in a subquery did not get it either, so it took different rows for one | Only the results' columns were compared | Where a rule has a `DISTINCT`, so are its subqueries'. Other subqueries' unread columns change no result, so they restart nothing |
| The case of a column named `hour` was missed | Only identifiers were taken for names | Any word may be one, and compiling decides. Counting every keyword would have restarted an alarm for the case of a unit |
| A column in the middle was added at the end | Only the order of the first columns was checked | It is refused, with the order to use |
| A longer retention made an alarm forget its raised keys | It started afresh | It is refused. A first fix missed alarms on subqueries, whose inputs are named by their retention. Changing it in place was considered, but reads find the first kept result from the retention, and would have asked for deleted ones |
| A dry run gave no notices | It ended as a refusal | From level 8 it gives the statements' results. A request so long that it is checked in instalments still gives only its report |
