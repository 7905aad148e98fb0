package dev.millrace.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.check.Marks;
import dev.millrace.bench.driver.Share;
import dev.millrace.bench.measure.NodeSamples;
import dev.millrace.bench.measure.Percentiles;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Workload;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run that several drivers share. They never talk: they agree on a seed and a start, and are merged afterwards. */
public final class Shares {
    /** The first share must have registered the queries this long before the start. */
    static final long SUBSCRIBE_BEFORE_MS = 10_000;

    /** A share reads results this far past its own last record, so as to cover the others' too. */
    static final long OVERRUN_MS = 4000;

    /** The first share leaves the queries standing this long for the others. */
    static final long LINGER_MS = 5000;

    private static final int CLOCK_SAMPLES = 60;
    private static final Bytes ONE_RECORD = Bytes.of("{\"n\": 0}".getBytes(StandardCharsets.UTF_8));
    private static final String FILE = "share.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    /** {@code wrong} is the first few broken promises that were seen on arrival. */
    record Saved(
            Report.Run run,
            int index,
            int count,
            long startsAt,
            Drive drive,
            List<Span> queries,
            List<String> wrong,
            Marks.Summary marks,
            List<NodeSamples.Sample> statuses) {}

    /** When a query stood. The seed gives the rest of it. */
    record Span(int id, long startsAt, long endsAt) {}

    private Shares() {}

    /**
     * How far this machine's clock is ahead of the cluster's, judged by the quickest of some acks. That is too high by
     * the few milliseconds that a tick takes to get here, which is alike for all shares and cancels in a delay.
     */
    static long clockErrorMs(MillraceClient client, Share share) {
        String stream = "clock_" + share.startsAt() + "_" + share.index();
        client.sql("CREATE STREAM " + stream + " (n INT)");
        long leastMs = Long.MAX_VALUE;
        try (Producer producer = client.producer(stream)) {
            for (int sample = 0; sample < CLOCK_SAMPLES; sample++) {
                Ack ack = producer.send(ONE_RECORD, RecordFormat.NDJSON).join();
                leastMs = Math.min(leastMs, System.currentTimeMillis() - ack.acceptedAt());
            }
        }
        client.sql("DROP STREAM " + stream);
        return leastMs;
    }

    static void save(Path folder, Settings settings, Share share, Drive drive, Ledger ledger, NodeSamples statuses) {
        ledger.flush();
        Saved saved = new Saved(
                Report.Run.of(settings, 0),
                share.index(),
                share.count(),
                share.startsAt(),
                drive,
                ledger.queries().stream()
                        .map(live -> new Span(live.query().id(), live.startsAt(), live.endsAt()))
                        .toList(),
                ledger.findings().examples(),
                ledger.marks().summary(),
                statuses.all());
        try {
            JSON.writeValue(folder.resolve(FILE).toFile(), saved);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Checks all the shares' folders as one run. The scratch folder must exist, and the caller deletes it. */
    public static Report merge(Settings settings, List<Path> folders, Path scratch) {
        Workload workload = settings.workload();
        Subject subject = settings.subject(workload);
        Map<Integer, Query> planned = new HashMap<>();
        subject.standing(settings.queries()).forEach(query -> planned.put(query.id(), query));
        settings.scenario().lateQueries(workload.schedule(), subject).values().stream()
                .flatMap(List::stream)
                .forEach(query -> planned.put(query.id(), query));
        Ledger ledger = new Ledger(workload.schedule(), scratch);
        List<Saved> shares = new ArrayList<>();
        for (Path folder : folders) {
            Saved share = load(folder, settings);
            ledger.addAllFrom(folder, share.drive().startedAt() - share.startsAt());
            for (Span span : share.queries()) {
                ledger.addQuery(new LiveQuery(
                        planned.computeIfAbsent(span.id(), subject::passing), span.startsAt(), span.endsAt()));
            }
            share.wrong().forEach(ledger.findings()::addWrong);
            ledger.marks().addAll(share.marks());
            shares.add(share);
        }
        shares.sort(Comparator.comparingInt(Saved::index));
        boolean complete = IntStream.range(0, shares.size())
                .allMatch(index -> shares.get(index).index() == index
                        && shares.get(index).count() == shares.size()
                        && shares.get(index).startsAt() == shares.get(0).startsAt());
        if (!complete) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, "the folders are not the shares of one run, once each");
        }
        Drive drive = together(
                shares.stream().map(Saved::drive).toList(), shares.get(0).startsAt(), ledger);
        return Verdict.of(
                settings,
                workload,
                subject,
                ledger,
                drive,
                NodeSamples.of(shares.get(0).statuses()));
    }

    private static Saved load(Path folder, Settings settings) {
        Saved share;
        try {
            share = JSON.readValue(folder.resolve(FILE).toFile(), Saved.class);
        } catch (IOException e) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, folder + " does not hold a finished share");
        }
        if (!share.run().equals(Report.Run.of(settings, 0))) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, folder + " was run with other flags: " + share.run());
        }
        return share;
    }

    private static Drive together(List<Drive> drives, long startsAt, Ledger ledger) {
        long horizon = drives.stream().mapToLong(Drive::horizon).min().orElseThrow();
        List<String> failures = new ArrayList<>();
        drives.forEach(drive -> failures.addAll(drive.failures()));
        if (ledger.latestAcceptedAt() >= horizon) {
            failures.add("a share stopped reading results before the last records were accepted");
        }
        Drive first = drives.get(0);
        return new Drive(
                startsAt,
                horizon,
                failures,
                first.nodes(),
                first.registration(),
                first.nodeUsage(),
                worst(drives.stream().map(Drive::lagMs)),
                drives.stream().mapToDouble(Drive::cores).sum(),
                worst(drives.stream().map(Drive::calmLagMs)),
                drives.stream().mapToDouble(Drive::calmCores).sum(),
                List.of(),
                first.fleet(),
                first.holds(),
                first.accounts(),
                first.slowSeconds());
    }

    private static Percentiles worst(Stream<Percentiles> spreads) {
        return spreads.max(Comparator.comparingLong(Percentiles::p99)).orElseThrow();
    }
}
