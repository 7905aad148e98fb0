# The launcher of 0.6.0, and the tests that changed with it

This is an independent reading by a model, which wrote none of the changes that it judges. It compared them with release 0.5.0. The fixes in the second part are its own, and nobody else has read those.

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| `LateFinalizeTest` | It opens 0.5.0's folders, and expects levels 8 and 9 in place of 7 and 8 | As strict. This build leaves level 7 at once, so the old form could not hold. The seed, the faults and the times are the same. Its first case failed when run for this reading: the newer search for outdated queries takes three turns in the background, which the test starves. The next row has the change that followed |
| `LateFinalizeTest`, the paused node | Background work is starved only until the node wakes | As strict. The request is still under way when the node stops, the third node still stops before it wakes, and the refusal and the level are asserted as before |
| Simulated tests in `./check` | They count as hung after 20 minutes, not 10 | **Looser** only in how soon a hang is found. They run on a simulated clock, so no verdict can change, and Maven alone keeps 10 |
| `LauncherHeapTest` | The jar is real, the folder's name has a space, and cores come from `-XX:ActiveProcessorCount` in place of `nproc`. One case is new | The cases and sizes are the same, and the real jar and the space are stricter. It is a little **looser** in that a flag's first value is taken, where there had to be exactly one. Neither form tests a real affinity mask, which was tried by hand |
| `ArgumentTextTest` | A file named `.build` keeps the launcher from making an archive | As strict. The fake Java could never make one, and the locales and the assertion are the same |
| `SubscriberTest` | It also expects one `rejected_notice` | As strict. It sends one notice of each cause, there is a new cause, and the comparison is still exact |
| `SimulationTest` | The whole class runs concurrently, in place of seven of its methods | As strict. No seed or assertion changed, and the runs are on a simulated clock |

## The launcher

Both launchers were run from a read-only folder whose name has a space and an accent, and the heap sizes, the metaspace size and the collector that Java reported were compared.
They agreed by default, on one core, with `-XX:+UseZGC`, with `-Xmx` in `JAVA_TOOL_OPTIONS`, in the C locale and on Temurin 25. `cluster start --cpus` works on Java 17 and 25. These differed, and are fixed:

| Setting | What happened | Fix |
|---|---|---|
| A collector in `JAVA_TOOL_OPTIONS` | The JVM that chooses the profile named a second collector, and failed unseen. The node ran with no profile: about half the heap, and no goal for pauses | That JVM names no collector |
| `-XX:ActiveProcessorCount=-1` | The value was cut off, with the same result | The sign is kept |
| Any other failure of that JVM | The same, by reading | The launcher stops, and shows Java's message |
| `-XX:+PrintCommandLineFlags` in `JAVA_TOOL_OPTIONS` | Its line was taken for a flag, so the node did not start. An agent's banner could do the same | The profile's lines have a prefix |

That JVM again gets `-XX:-AlwaysPreTouch`, as in 0.5.0. Short commands now also yield to a collector in Java's own variables, which they did not in 0.5.0.
`LauncherHeapTest` has cases for the first, third and fourth rows.

**Left as it is.** The launcher now needs `deploy/` beside it, as the archive has it. The nodes of `cluster start` yield only to a collector in `MILLRACE_NODE_OPTS`, as in 0.5.0.
