# A returning replica only ever jumped

**How it showed.** In simulator seed 4000001 at c39f4b75, a node that returned after being declared lost was still not ready 57 s later.

**Cause.** Two of its replicas kept finding an epoch's partials overdue. A returning replica then takes another's checkpoint in place of a rerun, for up to 10 s.
But each jump began a new run, and with it a new 10 s. So they stayed up to 3 s behind, and the node stayed a returning one. Why the partials were overdue was not traced.

**Fix.** The 10 s belong to the replica, and outlast its runs. After them it asks for what it lacks.

**Test.** That seed, in `SimulationTest`. The cluster is now ready 15 s after the node returns.
