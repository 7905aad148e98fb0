package dev.millrace.server.http;

import dev.millrace.cluster.runtime.Histogram;
import dev.millrace.cluster.runtime.Timings;
import dev.millrace.cluster.sinks.SinkHost;
import dev.millrace.cluster.status.DelayMeter;
import dev.millrace.cluster.status.Vitals;
import dev.millrace.cluster.status.Waiting;
import dev.millrace.cluster.ticks.Accounts;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.StepCounts;
import dev.millrace.server.runtime.Pools;
import dev.millrace.server.runtime.TaskCpu;
import dev.millrace.server.runtime.ThreadCpu;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.DoubleStream;

/**
 * One node's figures in Prometheus's text format. No label holds the name of a query, stream, user or other node, so the
 * page is the same size in any cluster. A node that is never scraped never loads the library.
 */
final class MetricsPage {
    /** A page is too rare to be compiled, and takes milliseconds, for which an HTTP thread would read no records. Failures go to its future. */
    static final Executor WRITER = Pools.newComputePool("metrics", 1, failure -> {});

    private static final double MS_PER_SECOND = 1000;
    private static final double NANOS_PER_SECOND = 1e9;

    private final MetricSnapshots.Builder page = MetricSnapshots.builder();

    private MetricsPage() {}

    static Reply of(Vitals vitals, Site site) {
        MetricsPage metrics = new MetricsPage();
        metrics.addResults(vitals);
        metrics.addIngest(vitals.health());
        metrics.counter(
                "millrace_records_late",
                "Records that entered here too late for windows on measured time.",
                vitals.recordsLate());
        metrics.counter(
                "millrace_records_rejected",
                "Points and messages that entered a stream of rejected rows here.",
                vitals.recordsRejected());
        metrics.addNode(vitals);
        metrics.addAccounts(vitals.health().accounts());
        metrics.addTimings(vitals.timings());
        metrics.addCluster(vitals);
        metrics.addWaiting(vitals.waiting());
        metrics.addSinks(vitals.sinks());
        metrics.addHttp(site);
        metrics.addProcess(vitals.health());
        metrics.addCpu();
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, metrics.page.build());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Reply.Whole(200, PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray(), Map.of());
    }

    private void addResults(Vitals vitals) {
        histograms(
                "millrace_result_delay_seconds",
                "From a window's end until it is handed to a subscriber of this node that is keeping up.",
                DelayMeter.BOUNDS_MS,
                Map.of(
                        Labels.EMPTY,
                        new Histogram.Counts(
                                vitals.resultDelays().byBucket(),
                                vitals.resultDelays().sumMs() * 1000)));
        Map<Labels, Double> lags = new TreeMap<>();
        for (NodeReport.ShardProgress shard : vitals.health().shards()) {
            // Forks may be late by design, so alerts must be able to leave them out.
            String lane = labelOf(
                    shard.shard().isForked()
                            ? shard.shard().lane().heavyTwin()
                            : shard.shard().lane());
            lags.merge(Labels.of("lane", lane), shard.lagMs() / MS_PER_SECOND, Math::max);
        }
        gauges("millrace_shard_lag_seconds", "How far this node's slowest shard of a lane is behind its ticks.", lags);
    }

    private void addTimings(Timings timings) {
        Map<Labels, Histogram.Counts> stages = new TreeMap<>();
        timings.stages()
                .forEach(each -> stages.put(
                        Labels.of("stage", labelOf(each.stage()), "lane", labelOf(each.lane())), each.counts()));
        histograms(
                "millrace_stage_age_seconds",
                "How long after its end an epoch passed each stage on this node.",
                Histogram.BOUNDS_MS,
                stages);
        Map<Labels, Histogram.Counts> queues = new TreeMap<>();
        timings.queues().forEach(each -> queues.put(Labels.of("queue", labelOf(each.queue())), each.counts()));
        histograms("millrace_queue_wait_seconds", "How long tasks waited for a thread.", Histogram.BOUNDS_MS, queues);
    }

    private void addAccounts(Accounts accounts) {
        Map<Labels, Long> used = new TreeMap<>();
        Map<Labels, Long> limits = new TreeMap<>();
        for (Accounts.Share share : accounts.memory()) {
            used.put(Labels.of("use", share.use()), share.usedBytes());
            limits.put(Labels.of("use", share.use()), share.limitBytes());
        }
        gauges("millrace_memory_used_bytes", "What each use has taken of the memory account.", used);
        gauges("millrace_memory_limit_bytes", "What each use may take.", limits);
        Map<Labels, Long> stored = new TreeMap<>();
        accounts.disk().uses().forEach(folder -> stored.put(Labels.of("use", folder.use()), folder.usedBytes()));
        gauges("millrace_disk_used_bytes", "What each use has on the disk.", stored);
        gauge("millrace_disk_free_bytes", "Free space on the disk.", accounts.diskFree());
        gauge("millrace_disk_reserve_bytes", "With less free, this node takes no records.", accounts.diskReserve());
    }

    private void addIngest(NodeReport.Health health) {
        counter("millrace_records_entered", "Records that entered the log through this node.", health.recordsEntered());
        counter("millrace_requests_refused", "Ingest requests refused for overload or disk.", health.requestsRefused());
        gauge("millrace_backlog_seconds", "How long new work would wait here.", health.backlogMs() / MS_PER_SECOND);
        gauge(
                "millrace_copies_short",
                "Batches that this node should hold and has yet to fetch.",
                health.copiesShort());
        Map<Labels, Long> work = new TreeMap<>();
        for (StepCounts step : health.steps()) {
            work.put(Labels.of("step", step.step(), "where", "here"), step.ranHere());
            work.put(Labels.of("step", step.step(), "where", "routed_on"), step.routedOn());
            work.put(Labels.of("step", step.step(), "where", "for_others"), step.ranForOthers());
        }
        counters("millrace_step_work", "The work of each step that ran here, was sent on, or ran for others.", work);
    }

    private void addNode(Vitals vitals) {
        NodeReport.Health health = vitals.health();
        gauge("millrace_ready", "1 if this node has caught up and holds all its copies.", health.ready() ? 1 : 0);
        gauge("millrace_leader", "1 if this node leads the voters.", vitals.isLeader() ? 1 : 0);
        gauge(
                "millrace_problems",
                "This node's entries among the problems in status.",
                health.problems().size());
        counter("millrace_messages_sent", "Messages sent to other nodes.", health.messagesSent());
    }

    private void addCluster(Vitals vitals) {
        gauge("millrace_overloaded", "1 if late windows make all nodes refuse ingest.", vitals.overloaded() ? 1 : 0);
        gauge("millrace_tick_age_seconds", "Time since this node had a tick.", vitals.tickSilenceMs() / MS_PER_SECOND);
        gauge("millrace_nodes_active", "Active nodes, up or down, as this node knows.", vitals.activeNodes());
        gauge("millrace_nodes_down", "Active nodes that the leader has not heard from lately.", vitals.nodesDown());
        gauge("millrace_streams", "Streams in the cluster.", vitals.streams());
        gauge("millrace_queries", "Live queries in the cluster.", vitals.queries());
        gauge(
                "millrace_queries_stopped",
                "Queries that have stopped and not been started again.",
                vitals.stoppedQueries());
    }

    private void addWaiting(Waiting waiting) {
        gauge("millrace_streams_held", "Streams whose watermarks are in a hold.", waiting.streamsHeld());
        gauge("millrace_streams_marked", "Streams whose windows are being marked.", waiting.streamsMarked());
        gauge("millrace_producers_served", "Producers that this node serves.", waiting.producersServed());
        gauge("millrace_producers_awaited", "Producers that wait for a node that is away.", waiting.producersAwaited());
        gauge(
                "millrace_alarms_holding_back",
                "Alarms here that a gap keeps from changing.",
                waiting.alarmsHoldingBack());
        counter("millrace_pauses", "Times that this node has stood still for over 0.35 s.", waiting.pauses());
    }

    private void addSinks(SinkHost.Counts counts) {
        Map<Labels, Long> sinks = new TreeMap<>();
        counts.sinks().forEach((state, count) -> sinks.put(Labels.of("state", state.word()), count));
        gauges("millrace_sinks", "Sinks in the cluster, by state.", sinks);
        counters(
                "millrace_sink_posts",
                "Posts that this node has made for sinks, by outcome.",
                Map.of(
                        Labels.of("outcome", "received"),
                        counts.received(),
                        Labels.of("outcome", "failed"),
                        counts.failed()));
    }

    private void addHttp(Site site) {
        Map<Labels, Long> replies = new TreeMap<>();
        site.replies().forEach((status, count) -> replies.put(Labels.of("code", status.toString()), count));
        counters("millrace_http_replies", "Replies to clients, by status.", replies);
        gauge(
                "millrace_http_connections",
                "Open connections from clients.",
                site.connections().count());
        Instant expiry = site.certificateExpiresAt();
        if (expiry != null) {
            gauge("millrace_certificate_expiry_timestamp_seconds", "When this node's certificate expires.", (double)
                    expiry.getEpochSecond());
        }
    }

    private void addProcess(NodeReport.Health health) {
        Runtime jvm = Runtime.getRuntime();
        long collectingMs = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        counter("process_cpu_seconds", "CPU time used by the process.", health.cpuMs() / MS_PER_SECOND);
        counter("millrace_gc_seconds", "Time spent collecting garbage.", collectingMs / MS_PER_SECOND);
        gauge("millrace_heap_used_bytes", "Heap in use, garbage included.", jvm.totalMemory() - jvm.freeMemory());
        gauge("millrace_heap_max_bytes", "The most that the heap may grow to.", jvm.maxMemory());
    }

    private void addCpu() {
        Map<Labels, Double> threads = new TreeMap<>();
        ThreadCpu.OF_PROCESS
                .readMs()
                .forEach((kind, ms) -> threads.put(Labels.of("threads", labelOf(kind)), ms / MS_PER_SECOND));
        counters("millrace_thread_cpu_seconds", "CPU time used by each kind of thread.", threads);
        Map<Labels, Double> tasks = new TreeMap<>();
        for (TaskCpu.Total total : TaskCpu.OF_PROCESS.totals()) {
            tasks.put(
                    Labels.of("threads", labelOf(total.threads()), "cause", labelOf(total.cause())),
                    total.nanos() / NANOS_PER_SECOND);
        }
        counters("millrace_task_cpu_seconds", "The part of the threads' CPU time that tasks used, by cause.", tasks);
    }

    private static String labelOf(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT);
    }

    private void histograms(String name, String help, List<Long> boundsMs, Map<Labels, Histogram.Counts> values) {
        double[] bounds = DoubleStream.concat(
                        boundsMs.stream().mapToDouble(ms -> ms / MS_PER_SECOND),
                        DoubleStream.of(Double.POSITIVE_INFINITY))
                .toArray();
        HistogramSnapshot.Builder family =
                HistogramSnapshot.builder().name(name).help(help);
        values.forEach((labels, counts) -> family.dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, counts.byBucket()))
                .sum(counts.sumMicros() / MS_PER_SECOND / 1000)
                .build()));
        page.metricSnapshot(family.build());
    }

    private void gauge(String name, String help, Number value) {
        gauges(name, help, Map.of(Labels.EMPTY, value));
    }

    private void counter(String name, String help, Number value) {
        counters(name, help, Map.of(Labels.EMPTY, value));
    }

    private void gauges(String name, String help, Map<Labels, ? extends Number> values) {
        GaugeSnapshot.Builder family = GaugeSnapshot.builder().name(name).help(help);
        values.forEach((labels, value) -> family.dataPoint(GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        page.metricSnapshot(family.build());
    }

    /** The library adds {@code _total} to the name. */
    private void counters(String name, String help, Map<Labels, ? extends Number> values) {
        CounterSnapshot.Builder family = CounterSnapshot.builder().name(name).help(help);
        values.forEach((labels, value) -> family.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        page.metricSnapshot(family.build());
    }
}
