package dev.millrace.simulator.storm;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.routing.Routers;
import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.cluster.runtime.Work;
import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.world.Cellar;
import dev.millrace.simulator.world.CpuCosts;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Three nodes of two cores, on which a row costs as much as hundreds of real ones, so that few rows keep them busy. */
final class BusyCluster {
    /** Rows cost least on arrival time, so they are made dearer there. Each first rate is a little under what fills 60% of the cores. */
    enum Time {
        ARRIVAL("accepted_at", "", 3, 2400),
        CLOCK("ts", ", WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND", 1, 3400),
        DATA("ts", ", WATERMARK FOR ts AS ts - INTERVAL '2' SECOND", 1, 800);

        private final String column;
        private final String watermark;
        private final long costFactor;
        private final double firstRate;

        Time(String column, String watermark, long costFactor, double firstRate) {
            this.costFactor = costFactor;
            this.firstRate = firstRate;
            this.column = column;
            this.watermark = watermark;
        }
    }

    enum Queries {
        MANY(Gateways.FEEDERS, "feeder = ", 1000),
        FEW(4, "watts >= ", 250);

        private final int count;
        private final String filter;
        private final long rowsInOne;

        Queries(int count, String filter, long rowsInOne) {
            this.rowsInOne = rowsInOne;
            this.count = count;
            this.filter = filter;
        }
    }

    private static final Hardware HARDWARE = new Hardware(3, 3, 2, 256, 1, 1000, 1000, 500, 1000, 0, 0, false);
    private static final long DELAY_MS = 2000;
    private static final long ROUND_MS = 10_000;

    /** A window lasts a second, and a watermark on the data moves only with the next request. */
    private static final long CURRENT_MS = 1500;

    private static final long STAYS_CURRENT_MS = 5000;

    final World world;
    final StormCluster cluster;
    final Gateways gateways;
    private final Time time;

    BusyCluster(long seed, Time time, Queries queries, Cellar cellar) {
        this.time = time;
        world = new World(seed);
        cluster = new StormCluster(
                world,
                HARDWARE,
                Routers.DEFAULT,
                new CostlyRows(new CostTable(1), time.costFactor * queries.rowsInOne),
                cellar);
        String windows = "TUMBLE(s, " + time.column + ", INTERVAL '1' SECOND)";
        List<String> statements = new ArrayList<>();
        statements.add("CREATE STREAM s (" + Gateways.COLUMNS + time.watermark + ")");
        statements.add("CREATE QUERY counted AS SELECT COUNT(*) AS n FROM " + windows + " GROUP BY window_end");
        IntStream.range(0, queries.count)
                .mapToObj(n -> "CREATE QUERY q" + n + " AS SELECT meter, AVG(watts) AS mean FROM " + windows + " WHERE "
                        + queries.filter + n + " GROUP BY window_end, meter HAVING mean > 990")
                .forEach(statements::add);
        cluster.sql(statements);
        world.runFor(2000);
        gateways = new Gateways(world, cluster.nodes(), time.firstRate);
    }

    /** Gives the share that it has reached, which may be a little more. Work grows faster than the rate, so the steps are careful. */
    double raiseLoadTo(double share) {
        double busy = busyShare();
        for (; busy < share; busy = busyShare()) {
            gateways.scaleRate(Math.max(1.05, Math.sqrt(share / busy)));
        }
        assertThat(behindMs()).as("behind before any disturbance").isLessThan(CURRENT_MS);
        return busy;
    }

    /** Of all the cores, once the watermark has reached the present rate, and over one round of checkpoints. */
    double busyShare() {
        world.runFor(DELAY_MS);
        long before = cpuNanos();
        world.runFor(ROUND_MS);
        return (cpuNanos() - before) / 1e6 / ROUND_MS / HARDWARE.nodes() / HARDWARE.cores();
    }

    /** Runs until results have stayed current for a while, or for a little past the limit. */
    long msUntilCurrent(long limitMs) {
        long beganMs = world.nowMs();
        long lateAtMs = beganMs;
        while (world.nowMs() - lateAtMs < STAYS_CURRENT_MS && lateAtMs - beganMs <= limitMs) {
            world.runFor(100);
            lateAtMs = behindMs() > CURRENT_MS ? world.nowMs() : lateAtMs;
        }
        return lateAtMs - beganMs;
    }

    /** The gateways' backlog counts too, since on arrival time it makes no window late. */
    long behindMs() {
        ClusterStatus status = cluster.status();
        long shardsMs = status.shards().stream()
                .mapToLong(ClusterStatus.ShardStatus::lagMs)
                .max()
                .orElseThrow();
        Node node = cluster.node(status.node()).running();
        long clock = node == null ? 0 : clockOf(node.view());
        return Math.max(shardsMs, world.wallMs() - Math.min(clock, gateways.answeredBefore()));
    }

    /** The rows in all the windows that the counting query has given. */
    long countedRows() {
        List<ResultLine> lines = new ArrayList<>();
        Subscriber subscriber = (more, sent) -> {
            lines.addAll(more);
            sent.run();
        };
        CompletableFuture<Subscription> begun = Objects.requireNonNull(
                        cluster.nodes().get(0).running())
                .subscribe(List.of(new Cursor("counted", 0L)), subscriber);
        cluster.await("the subscription", begun::isDone);
        begun.join().start();
        world.runFor(2000);
        assertThat(lines).noneMatch(line -> line instanceof ResultLine.Failed || line instanceof ResultLine.Stopped);
        return lines.stream()
                .mapToLong(line -> line instanceof ResultLine.Window window && window.rowCount() > 0
                        ? (Long) Objects.requireNonNull(ResultValues.read(new ByteReader(window.rows())))
                        : 0)
                .sum();
    }

    private long clockOf(ClusterView view) {
        return switch (time) {
            case ARRIVAL -> view.time();
            case CLOCK -> view.spells(0).holds().clockAt(view.time());
            case DATA -> view.watermarks(0).at(view.time()) + DELAY_MS;
        };
    }

    private long cpuNanos() {
        return cluster.nodes().stream()
                .mapToLong(node -> node.machine().cpuNanosUsed())
                .sum();
    }

    private record CostlyRows(CostTable usual, long rowsInOne) implements CpuCosts {
        @Override
        public long ofTask() {
            return usual.ofTask();
        }

        @Override
        public long of(Work work, long amount) {
            return usual.of(work, rowsInOne * amount);
        }

        @Override
        public long ofSending(int frameBytes) {
            return usual.ofSending(frameBytes);
        }

        @Override
        public long ofReceiving(int frameBytes, Traffic traffic) {
            return usual.ofReceiving(frameBytes, traffic);
        }
    }
}
