# A stale view refused a new column

After `ALTER STREAM ... ADD COLUMN` was acknowledged, another node answered a `CREATE` with "unknown column". `ChangedAlarmsTest` met it when a change of timing left that node a tick behind.

A node checks an error against a fresh tick before giving it. But a `CREATE` that does not plan is no error at first: it may repeat an earlier one, so it goes to the sequencer with its error attached.
That path had no such check. It now waits for a fresh tick and compiles again. Compiling again after the refusal would not do, since a numbered request's refusal is final.
