# A quicker check

The check took 24 minutes on 32 cores. It compiled with lint, then tested on 8 JVMs for the simulator, then ran each marked test, and then the faults.

**What it costs.** Beside other load, the simulator's, the engine's and the cluster's tests took 205 minutes of CPU, and those of `cli` 80. `SimulationTest` alone took over 25. So order and packing decide the time, and ten minutes need nearly every core all the time.

| Change | Why |
|---|---|
| Lint compiles a copy, beside the tests | It took 2 minutes before any test began |
| The simulator has 20 JVMs and the parallel collector, and any of `SimulationTest`'s cases run side by side | That class was the longest by far, and began at a random place |
| The longest classes go first, from `.ci/seconds.txt` | Surefire's `balanced` order puts classes that it does not know first, so the check lists every class |
| Simulated tests run at the idle priority, on three quarters of the cores until the real ones have ended | Real processes always have cores, and the last parts need not wait for the simulator |
| Marked tests run with their modules, except those of `server` and `cli` | Those load real nodes, and would disturb the others |

No change was timed alone. Together, at 95300164, they gave 15 minutes, with 377 minutes of CPU. That is 12 minutes of all 32 cores, so ten minutes need less work and not a better order.
In that run a case of `SimulationTest` took 557 s of its 600, mostly waiting for a core. So each JVM now runs fewer cases at once, and a test at the idle priority has 20 minutes before it counts as hung.

**A hole.** `-Donly=connectors` looked for a package of that name, and the package is `connector`. So that module's 17 test classes had been passed over, and the part counted as passed. They passed when run. A whole check now fails if any test class did not run.

**What failed.**

- `FullHeapTest`'s cases were run at once, each in its own JVM. Under load three passed their limit of 300 s, so they run in turn again.
- The idle priority starves the simulated tests if other work fills the machine: one class ended in 15 minutes. The check needs a machine of its own.
- Two cases of `KafkaOutTest` failed in two runs of three. The first guess, that load had timed out a transaction, was wrong: the tests fence the writer on purpose. They read the topic after the connector has rightly exited,
  and if the first poll of 50 ms came back empty, the wait demanded that every connector be alive. It now passes over one whose exit the test has already checked.
- At a load of about 190, one case of `CrowdTest` passed its bound on delay. It still assumes a machine that is not starved.

## Less work

By 0.6.0 the check took 18 to 22 minutes. Profiles of 20 seeds and of two classes were flat: no method had over 7% of the samples. But most of the CPU was not in the tests' threads. Each of the simulator's 20 JVMs,
and each JVM of a marked test, compiled the whole cluster with Java's own inlining. `AlarmsTest` took 84 s of CPU in a new JVM, and 10 s in a warm one.

These are CPU seconds for `AlarmsTest`, `StalledInputsTest` and `TablesTest` in one new JVM on one core, beside other such runs. Each is one run, and repeats differed by up to 6%.

| Options | First class | All three | The first again |
|---|---|---|---|
| Java's own | 84, 86 | over 230 | |
| Java's own, with the two mends below | 82, 82 | 213, 222 | |
| Huge pages | 84 | over 230 | |
| `-Xmn64m` | 78 | 204 | |
| Six times the thresholds of the optimising compiler | 63 | 180 | |
| No uncommon traps | 78 | 179 | |
| `MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=1000` | 54 | 161 | |
| With the mends from here on: the quick compiler alone | 41 | 168 | 18 |
| `InlineSmallCode=500` | 60 | 148 | 11 |
| That and `FreqInlineSize=100` | 47 | 129 | 10 |
| That and `FreqInlineSize=50` | 42 | 137 | 14 |

The nodes' own `compiler.options` have much the same limits, so every module's tests now use that file, and no second list is kept. With it the first class took 55 s against 83, on busy cores.

| Smaller change | Gain |
|---|---|
| Two mends: a founding shard no longer looks itself up among the forks, and a fake disk with no limit no longer adds up its files for each append | 9 to 12% of the samples, and 5 to 8% of the CPU of the first two classes |
| Two tests of `SimulationTest` share the runs of the quick set, and it runs half as many cases at once as it has cores, not a third | Not timed |

**Tried and left.** The lint took 186 s of CPU up to `cluster/view` with the optimising compiler and little inlining, against 162 s with the quick compiler alone. Fewer JVMs with more threads would compile less still.
But Surefire hands a JVM one class at a time, so each class with one long case would leave its JVM's other cores idle.

**Not done.** Scenes that assume a quick machine have not moved to the simulator, and regressions that depend on a seed have no scenes of their own.
