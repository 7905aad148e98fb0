# U2: Python gave one column for `SELECT max(kw), max(voltage)`

**Found by** a model testing the clients.

**Cause.** Rows are dicts, and the node names both columns `max`, as PostgreSQL does.

**Fix.** A name that came before gets the first number that no other column has. Refusing the reply would have failed a statement that is legal. `Result` also has the reply's other fields, which it had dropped.

**Tests.** `test_fields.py`: `test_columns_of_one_name_are_told_apart` and `test_a_result_has_each_field_of_a_statements_reply`.
