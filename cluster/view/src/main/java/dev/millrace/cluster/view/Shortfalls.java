package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.Watermark;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The stalls and losses that subscribers are told of, from {@link Edition#SEVENTH} on. Nothing in the log depends on them. */
public final class Shortfalls implements ViewPart {
    /** For each stream. Past this the two oldest become one, which tells of more than it must. */
    static final int KEPT_DELAYS = 256;

    private record Moment(int streamId, long time) {}

    private final ClusterView view;

    /** By stream, in order. No two touch. */
    private final Map<Integer, List<Gap>> delays = new TreeMap<>();

    /** The same by table. See {@link Change.JoinsDelayed}. */
    private final Map<Integer, List<Gap>> joinDelays = new TreeMap<>();

    private final List<Change.LossNamed> losses = new ArrayList<>();
    /** A {@link WatermarkTrail} forgets these as it is thinned. */
    private final Map<Moment, Change.WatermarkMoved> watermarks = new LinkedHashMap<>();

    private long version;

    Shortfalls(ClusterView view) {
        this.view = view;
    }

    /** By stream, the stretches of {@code accepted_at} in which its rows were held up, oldest first. To be read only. */
    public Map<Integer, List<Gap>> delays() {
        return Collections.unmodifiableMap(delays);
    }

    /** By table, the stretches in which rows may have joined the wrong version of it, oldest first. To be read only. */
    public Map<Integer, List<Gap>> joinDelays() {
        return Collections.unmodifiableMap(joinDelays);
    }

    /**
     * For rows that have waited at their writer since this time: since when the stream's last delay may have held them up, if they are its backlog.
     * Each such request lengthens that delay, so without a bound a writer that is always behind would keep it going for good. None moves its start.
     */
    public OptionalLong backlogFrom(int streamId, long waitingSince) {
        List<Gap> spans = delays.getOrDefault(streamId, List.of());
        Gap last = spans.isEmpty() ? new Gap(0, 0) : spans.get(spans.size() - 1);
        return !spans.isEmpty() && waitingSince < Math.min(last.to(), last.from() + Patience.LONGEST_BACKLOG_MS)
                ? OptionalLong.of(Math.max(waitingSince, last.from() + Patience.STALL_MS))
                : OptionalLong.empty();
    }

    /** Oldest first, and without their batches. */
    public List<Change.LossNamed> losses() {
        return Collections.unmodifiableList(losses);
    }

    /** Whether a query, or one under it, has gone on without lost records. The test is for one state of the catalog. */
    public Predicate<QueryInfo> lackRecords() {
        Spread spread = new Spread(
                view,
                query -> losses.stream()
                        .filter(loss -> lacks(query, loss))
                        .findFirst()
                        .map(this::acceptedIn)
                        .orElse(null));
        return query -> !losses.isEmpty() && spread.in(query) != null;
    }

    /** Whether any stream had a stall or a loss between these times. */
    boolean hasAnyIn(long from, long to) {
        return from < to
                && Stream.concat(
                                delays.values().stream().flatMap(List::stream),
                                losses.stream().map(this::acceptedIn))
                        .anyMatch(span -> span.from() < to && from < span.to());
    }

    /** Whether the query itself would have read the lost records. */
    public boolean lacks(QueryInfo query, Change.LossNamed loss) {
        ShardId shard = loss.shard();
        return Lives.countsFrom(query) < loss.at()
                && acceptedIn(loss).from() < query.endsAt()
                && (shard == null
                        ? !view.catalog().isReader(query)
                        : view.shardMap().hasHad(shard, query));
    }

    public Gap acceptedIn(Change.LossNamed loss) {
        return new Gap(view.losses().toldFrom(loss), loss.at());
    }

    /** As {@link WindowClock#endAt}, for the time from which a loss is told. The answer stays the same as that time recedes. */
    public long endAtLoss(WindowClock clock, long time) {
        Change.WatermarkMoved kept =
                clock instanceof WindowClock.OfData data ? watermarks.get(new Moment(data.streamId(), time)) : null;
        return kept == null ? clock.endAt(time, view) : kept.watermark();
    }

    /** Those that a row which was accepted then, and was not late, could have had. */
    public Gap stampsOf(QueryInfo query, Gap accepted) {
        Watermark rule =
                view.catalog().stream(query.registration().streamId()).schema().watermark();
        WindowClock clock = query.clock();
        return query.measured() == null || rule == null
                ? accepted
                : new Gap(
                        Math.max(endAtLoss(clock, accepted.from()), query.completeFrom()),
                        accepted.to() + (view.catalog().isReader(query) ? 0 : rule.maxAheadMs()));
    }

    /** Changes whenever they may have. It is not the same on every node. */
    public long version() {
        return version;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.RowsDelayed.class, delayed -> add(delayed.streamId(), delayed.span()));
        changes.on(Change.EarlierDelay.class, this::addIfLive);
        changes.on(Change.JoinsDelayed.class, joins -> add(joinDelays, joins.tableId(), joins.span()));
        changes.on(Change.TimeSkipped.class, skipped -> addToAll(skipped.gap()));
        changes.on(Change.TimeBent.class, bent -> addToAll(bent.span()));
        changes.on(Change.LossNamed.class, this::add);
        changes.on(Change.LossToldFrom.class, told -> keepWatermarksAt(told.from()));
        changes.on(Change.WatermarksAtLosses.class, kept -> {
            watermarks.clear();
            kept.all().forEach(mark -> watermarks.put(new Moment(mark.streamId(), mark.time()), mark));
        });
        changes.on(Change.EditionBegun.class, this::forgetEarlier);
        changes.on(Change.DelaysKept.class, kept -> {
            delays.clear();
            kept.all().forEach(delayed -> add(delayed.streamId(), delayed.span()));
        });
    }

    /** Time may be bent in every tick, and a stream has at most one notice a second. */
    private void addToAll(Gap span) {
        Gap rounded = new Gap(span.from(), Lane.WHOLE_SECONDS.epochEnd(span.to() - 1));
        view.catalog().liveStreams().stream()
                .filter(stream -> !stream.schema().isDerived())
                .forEach(stream -> add(stream.id(), rounded));
    }

    private void addIfLive(Change.EarlierDelay earlier) {
        if (delays.containsKey(earlier.streamId())) {
            add(earlier.streamId(), earlier.span());
        }
    }

    private void add(int streamId, Gap span) {
        add(delays, streamId, span);
    }

    private void add(Map<Integer, List<Gap>> kind, int streamId, Gap span) {
        List<Gap> spans = kind.computeIfAbsent(streamId, id -> new ArrayList<>());
        Gap last = spans.isEmpty() ? null : spans.get(spans.size() - 1);
        if (last != null && last.from() <= span.from() && span.to() <= last.to()) {
            return;
        }
        Gap joined = span;
        while (!spans.isEmpty() && spans.get(spans.size() - 1).to() >= joined.from()) {
            joined = joined.joinedWith(spans.remove(spans.size() - 1));
        }
        spans.add(joined);
        if (spans.size() > KEPT_DELAYS) {
            spans.set(0, spans.remove(0).joinedWith(spans.get(0)));
        }
        version++;
    }

    private void add(Change.LossNamed loss) {
        if (!view.follows(Level7.SNAPSHOTS_KEEP_SHORTFALLS)
                || loss.at() >= view.rulesChangedAt(Level7.SNAPSHOTS_KEEP_SHORTFALLS)) {
            losses.add(new Change.LossNamed(loss.shard(), loss.after(), loss.at(), loss.tickIndex(), new long[0]));
            keepWatermarksAt(loss.after());
            version++;
        }
    }

    private void keepWatermarksAt(long time) {
        for (StreamInfo stream : view.catalog().liveStreams()) {
            Watermark rule = stream.schema().watermark();
            if (rule != null && rule.followsData() && view.follows(Level8.WATERMARKS_ARE_KEPT_AT_LOSSES)) {
                watermarks.putIfAbsent(
                        new Moment(stream.id(), time),
                        new Change.WatermarkMoved(
                                stream.id(), time, view.watermarks(stream.id()).at(time)));
            }
        }
    }

    /** An older snapshot lacks them, so nodes would tell of different ones. The stall of the upgrade itself stays. */
    private void forgetEarlier(Change.EditionBegun begun) {
        if (begun.edition() == Level7.SNAPSHOTS_KEEP_SHORTFALLS.edition()) {
            delays.values().forEach(spans -> spans.removeIf(span -> span.to() < begun.time()));
            delays.values().removeIf(List::isEmpty);
            losses.removeIf(loss -> loss.at() < begun.time());
        }
    }

    void forget(int streamId) {
        delays.remove(streamId);
        joinDelays.remove(streamId);
        watermarks.keySet().removeIf(moment -> moment.streamId == streamId);
    }

    /** The losses come back with those of the {@link LossPart}. */
    @Override
    public void snapshot(List<Change> changes) {
        List<Change.RowsDelayed> all = new ArrayList<>();
        delays.forEach((streamId, spans) -> spans.forEach(span -> all.add(new Change.RowsDelayed(streamId, span))));
        changes.add(new Change.DelaysKept(all));
        joinDelays.forEach(
                (tableId, spans) -> spans.forEach(span -> changes.add(new Change.JoinsDelayed(tableId, span))));
        if (view.follows(Level8.WATERMARKS_ARE_KEPT_AT_LOSSES) && !losses.isEmpty()) {
            changes.add(new Change.WatermarksAtLosses(List.copyOf(watermarks.values())));
        }
    }

    @Override
    public void clear() {
        delays.clear();
        joinDelays.clear();
        losses.clear();
        watermarks.clear();
        version++;
    }
}
