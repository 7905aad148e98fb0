# The baseline

Commit `ef3217d`, "Baseline: run the storm end to end", is the first that does the whole job. Later versions are measured
against it, and [docs/performance.md](../../docs/performance.md) has that comparison.

```
./millrace bench storm --nodes 3 --cpus 0-7 --rate 2000000 --queries 40000 --seconds 30
```

Its first run was on 8 cores of a 32-core AMD EPYC VM with JDK 17.0.15, while other work kept the remaining cores busy.

| Figure | Value |
|---|---|
| Records | 84,029,438 offered and accepted |
| Windows | 2,287,169 checked, 0 wrong, 0 missing |
| p99, ms | hot 329, cold 345, alerts 174, worst 5 s 365, ack 92 |
| Nodes' cores in the storm | 4.72 |
| Registering 40,000 queries | 3.4 s |

So that run was right, and missed the 300 ms bound. The conformance checker found no violation with 3 and 8 nodes, or with kills.
