# Packaging, and pages that are tested

## One launcher

The JVM flags are tuned often, and a second start script would drift. The archive ships the tree's own launcher, which skips its build
when `millrace.jar` is beside it. A single shaded jar was not tried: it would still need the script for its flags, and would merge the
libraries' notices.

The list of libraries is made from the poms at each build, and a library with no licence fails it. The jars of ANTLR, JLine and zstd-jni carry no
licence text, so the template has theirs. The module is built only with `-Parchive`, so the first `./millrace` fetches no more plugins.

## The cookbook

Its test reads the statements, the data, the command and the output from the page, and runs them with `millrace run`. Nine recipes take
about a second, where a cluster would have needed real minutes for the holds and silences.

## Two tests of reported faults that were wrong at first

- **Rows older than their query.** To force a replay, the first version deleted every node's checkpoints. That is the loss of every copy,
  and the cluster rightly stopped and said so. It now cuts the power before a checkpoint has the rows.
- **The slowest receiver.** The sender is made slow, so that it has to route, and one receiver ten times slower. Of 200 requests, 28 were
  refused. The receiver was not being waited for: it had been given one job. After about 5 s its shards were moved, four of them to the slow
  sender, whose own queue then grew to 1.7 s. The test now ends when the sender gains a shard. That shards can move from one slow node
  to another is a real weakness.
