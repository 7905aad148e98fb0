# B19: the documented install missed its limits, its address and epoll

**How it showed.** Three scripts of an outside review, each on real processes.

| Fault | Seen |
|---|---|
| The launcher read only the root control group's memory limit, and then passed `-Xms1600m` | With 1 GiB allowed, an idle node touched 1,630 MiB |
| Debian gives a host's own name as 127.0.1.1 | The node listened there, no peer reached it, and its log said only `Listening on http://a:7400` |
| Netty unpacks its epoll library into the temporary folder | With that folder unusable, records were refused for 53 s after a partition healed, against 1 s |

**Limits.** The shell and `JvmProfile` each sized heaps, and the shell did it from `nproc` and `/sys/fs/cgroup`. Teaching it control groups would have been a third copy of what the JVM does.
So the launcher asks a small JVM, as it already did for the heap's size, and that JVM now runs `JvmProfile` and prints the flags. The script then measured 180 MiB.
`-XX:+PrintFlagsFinal` was compared between the old and the new launcher for six nodes of 1 to 16 cores and for the driver. On several cores the only difference was in class sharing, which `-version` disturbs. The one-core lists were not compared to their ends, and `LauncherHeapTest` holds their sizes.

**The address.** A node whose own name is a loopback address now refuses to start if `--join` names an address of another host. One that names another address of the same host still starts, since that works. The log gives the address that a name stood for.

**Epoll.** A warning would have left the slow healing. Unpacking into the data folder fails where that is mounted `noexec` too, and would change the times by which a copy is told. The library now ships unpacked, on `java.library.path`, where Netty looks first. The script then measured 1 s.

**Tests.** `LauncherHeapTest`, `JvmProfileTest` and `NodeProcessTest`.
