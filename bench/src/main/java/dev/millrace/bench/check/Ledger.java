package dev.millrace.bench.check;

import dev.millrace.bench.measure.Admissions;
import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.reference.Hold;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.records.Ack;
import java.nio.LongBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** All that the cluster told the driver in one run. Safe for any number of threads. */
public final class Ledger {
    /** In place of the time at which a window was decoded, when its subscriber was slow on purpose. */
    public static final long UNTIMED = 0;

    /** In place of a window's rows, in the entry that says up to when a query that stopped had answered. */
    static final int STOPPED = -1;

    record AckEntry(AcceptedRequest accepted, long ackedAt) {}

    record WindowEntry(long end, int queryId, long digest, int rows, boolean marked, long decodedAt) {}

    private final Schedule schedule;
    private final Admissions admissions;
    private final Spool acks;
    private final Spool windows;
    private final Spool refusals;
    private final Findings findings = new Findings();
    private final Marks marks = new Marks();
    private final Map<Integer, LiveQuery> queries = new ConcurrentHashMap<>();
    private final LongAdder acceptedRows = new LongAdder();
    private final LongAdder resultRows = new LongAdder();
    private final LongAccumulator slowestResultMs = new LongAccumulator(Math::max, 0);
    private final LongAccumulator latestAcceptedAt = new LongAccumulator(Math::max, 0);

    private final NavigableMap<Long, Long> holdEndsByStart = new ConcurrentSkipListMap<>();

    /** Keeps its files in an existing folder, which the caller deletes. */
    public Ledger(Schedule schedule, Path dir) {
        this.schedule = schedule;
        admissions = new Admissions(schedule.load());
        acks = new Spool(dir, "acks");
        windows = new Spool(dir, "windows");
        refusals = new Spool(dir, "refusals");
    }

    /** Notes a new query, or replaces the note on one that has been dropped. */
    public void addQuery(LiveQuery live) {
        queries.put(live.query().id(), live);
    }

    public void addAck(Request request, Ack ack, long ackedAt) {
        addAck(request, ack, ackedAt, true);
    }

    public void addAck(Request request, Ack ack, long ackedAt, boolean sentOnTime) {
        if (ack.accepted() != request.rows()) {
            findings.addWrong("a request of " + request.rows() + " records was answered with " + ack);
        }
        int late = Objects.requireNonNullElse(ack.late(), 0);
        long packed = pack(request.producer(), late << 1 | (sentOnTime ? 1 : 0));
        acks.append(request.region(), ack.acceptedAt(), ack.firstOffset(), packed, request.number(), ackedAt);
        admissions.addAccepted(request);
        acceptedRows.add(ack.accepted());
        latestAcceptedAt.accumulate(ack.acceptedAt());
    }

    public void addHold(Hold hold) {
        holdEndsByStart.put(hold.from(), hold.until());
    }

    /** Notes a request that was refused, and then abandoned. */
    public void addRefusal(Request request) {
        refusals.append(request.region(), request.dueMs(), request.producer(), request.number(), 0, 0);
        admissions.addRefused(request);
    }

    public void addWindow(Query query, long end, long digest, int rows, boolean marked, long decodedAt) {
        append(query.region(), new WindowEntry(end, query.id(), digest, rows, marked, decodedAt));
        slowestResultMs.accumulate(decodedAt - end - query.waitMs());
    }

    /** Notes a query that ended in an error, having given every window that ends at or before a time. */
    public void addStop(Query query, long answeredUntil) {
        append(query.region(), new WindowEntry(answeredUntil, query.id(), 0, STOPPED, false, UNTIMED));
    }

    private void append(int region, WindowEntry it) {
        windows.append(region, it.end, it.queryId, it.digest, pack(it.rows, it.marked ? 1 : 0), it.decodedAt);
        resultRows.add(Math.max(0, it.rows));
    }

    private static long pack(int low, int high) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    private static int highOf(long packed) {
        return (int) (packed >>> Integer.SIZE);
    }

    /** Moves what has been added to disk. Calling it every second or so is what bounds the memory. */
    public void flush() {
        acks.flush();
        windows.flush();
        refusals.flush();
    }

    public Admissions admissions() {
        return admissions;
    }

    public Findings findings() {
        return findings;
    }

    public Marks marks() {
        return marks;
    }

    public long acceptedRows() {
        return acceptedRows.sum();
    }

    /** Accepted, or refused and abandoned. */
    public long answeredRows() {
        return acceptedRows() + admissions.summary().refused();
    }

    public long resultRows() {
        return resultRows.sum();
    }

    /** The longest from a window's end to its result since the last call. For showing progress only. */
    public long takeSlowestResultMs() {
        return slowestResultMs.getThenReset();
    }

    public long latestAcceptedAt() {
        return latestAcceptedAt.get();
    }

    /** Adds all that another driver's ledger left in a folder, with its clock's error taken out. */
    public void addAllFrom(Path dir, long clockErrorMs) {
        Ledger other = new Ledger(schedule, dir);
        other.acks.findEpochs();
        other.windows.findEpochs();
        for (long epoch : other.epochs()) {
            for (int region = 0; region <= Grid.WHOLE; region++) {
                for (AckEntry ack : other.acksOfProducersIn(region, epoch, Long.MAX_VALUE)) {
                    AcceptedRequest it = ack.accepted();
                    addAck(
                            it.request(),
                            new Ack(it.request().rows(), it.acceptedAt(), it.firstOffset(), false, it.late()),
                            ack.ackedAt() - clockErrorMs,
                            it.sentOnTime());
                }
                for (WindowEntry it : other.windows(region, epoch)) {
                    long decodedAt = it.decodedAt() == UNTIMED ? UNTIMED : it.decodedAt() - clockErrorMs;
                    append(region, new WindowEntry(it.end, it.queryId, it.digest, it.rows, it.marked, decodedAt));
                }
            }
            flush();
        }
        other.refusals.findEpochs();
        for (long epoch : other.refusals.epochs()) {
            for (int region = 0; region < Grid.REGIONS; region++) {
                other.refusals.read(region, epoch, this::readRefusal).forEach(admissions::addRefused);
            }
        }
    }

    private long clockAt(long time) {
        Map.Entry<Long, Long> hold = holdEndsByStart.floorEntry(time);
        return hold != null && time < hold.getValue() ? hold.getKey() : time;
    }

    private Request readRefusal(LongBuffer in) {
        long[] entry = new long[Spool.ENTRY_LONGS];
        in.get(entry);
        return schedule.request((int) entry[1], entry[2]);
    }

    public Collection<LiveQuery> queries() {
        return queries.values();
    }

    NavigableSet<Long> epochs() {
        NavigableSet<Long> epochs = acks.epochs();
        epochs.addAll(windows.epochs());
        return epochs;
    }

    /** Those accepted before the horizon, in offset order. */
    List<AckEntry> acks(long epoch, long horizon) {
        return IntStream.range(0, Grid.REGIONS)
                .boxed()
                .flatMap(region -> acksOfProducersIn(region, epoch, horizon).stream())
                .sorted(Comparator.comparingLong(ack -> ack.accepted().firstOffset()))
                .toList();
    }

    /** Of those, the ones that may have readings from a region. */
    List<AckEntry> acks(int region, long epoch, long horizon) {
        return schedule.load().shuffled() || region == Grid.WHOLE
                ? acks(epoch, horizon)
                : acksOfProducersIn(region, epoch, horizon);
    }

    private List<AckEntry> acksOfProducersIn(int region, long epoch, long horizon) {
        List<AckEntry> entries = acks.read(region, epoch, in -> {
            long acceptedAt = in.get();
            long firstOffset = in.get();
            long packed = in.get();
            Request request = schedule.request((int) packed, in.get());
            int late = highOf(packed) >>> 1;
            boolean sentOnTime = (highOf(packed) & 1) != 0;
            return new AckEntry(
                    new AcceptedRequest(request, acceptedAt, firstOffset, late, sentOnTime, clockAt(acceptedAt)),
                    in.get());
        });
        entries.removeIf(entry -> entry.accepted.acceptedAt() >= horizon);
        entries.sort(Comparator.comparingLong(entry -> entry.accepted.firstOffset()));
        return entries;
    }

    List<WindowEntry> windows(int region, long epoch) {
        return windows.read(region, epoch, in -> {
            long end = in.get();
            int queryId = (int) in.get();
            long digest = in.get();
            long packed = in.get();
            return new WindowEntry(end, queryId, digest, (int) packed, highOf(packed) != 0, in.get());
        });
    }
}
