package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.PlanFacts;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.SourceReaders;
import dev.millrace.cluster.view.Spread;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.Notice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells one subscriber of the stalls, losses and rejected rows that the view has, wherever they reach a window that its cursors have yet to pass. A shard
 * gives nothing for a window that they left empty, so nothing else would.
 */
final class StreamNotices {
    /** In a zone, a window may be longer than its size, but not by this factor. */
    private static final int LONGEST_IN_SIZES = 3;

    /** The unit is to weigh one stretch for one life. */
    private static final long WORK_A_TURN = 100_000;

    private static final long WORK_OF_A_PLAN = 20;

    /** A delay reaches about 3 s past its last sign, so this is a stall of about 2 s. A shorter one only makes an alert a little late. */
    private static final long LONG_DELAY_MS = 5_000;

    /** One life of a name. */
    private static final class Audience {
        final Track track;
        final QueryInfo life;
        private final long after;
        private long firstStart = Long.MIN_VALUE;

        Audience(Track track, QueryInfo life) {
            this.track = track;
            this.life = life;
            after = Math.max(track.clientAfter(), life.givesEndsAfter());
        }

        /** As {@link PlanFacts#count}. */
        int factCount() {
            return firstStart == Long.MIN_VALUE ? 0 : 1;
        }

        /** A plan is costly to decode, so its grid is asked last. */
        boolean hasWindowsIn(Gap stamps) {
            if (stamps.to() <= after - LONGEST_IN_SIZES * life.sizeMs()) {
                return false;
            }
            if (stamps.to() <= after && firstStart == Long.MIN_VALUE) {
                WindowGrid grid = WindowGrid.of(life.registration().plan());
                firstStart = grid.startOf(grid.firstEndAfter(after));
            }
            return stamps.to() > after || stamps.to() > firstStart;
        }
    }

    private record Told(int streamId, Gap stamps, boolean onward) {}

    /**
     * One stretch, with the lives that it has yet to be weighed for.
     *
     * @param hits asked again in each turn, since the catalog may have changed
     */
    private record Telling(
            Notice.Cause cause,
            Iterator<Audience> audience,
            Supplier<Function<QueryInfo, Spread.@Nullable Hit>> hits,
            List<Map.Entry<Audience, Told>> due) {}

    private final ClusterView view;
    private final List<Track> tracks;
    private final Consumer<ResultLine> out;

    /** By stream, the newest stretch of delay that has been told. */
    private final Map<Integer, Gap> lastDelays = new HashMap<>();

    /** The same by table. */
    private final Map<Integer, Gap> lastJoinDelays = new HashMap<>();

    /** The lives that have begun since the last line. What has been told already may reach their windows too. */
    private final List<Audience> newcomers = new ArrayList<>(0);

    /** For each life whose notices reach onward, the last stretch of each cause that ends before its windows to come. It stands for the others. */
    private final Map<Notice.Cause, Map<Audience, Told>> passed = new EnumMap<>(Notice.Cause.class);

    /** By stream, where the newest loss at a source ends that has been told. */
    private final Map<Integer, Long> lastSourceLosses = new HashMap<>();

    /** The same for rejected rows. */
    private final Map<Integer, Long> lastRejections = new HashMap<>();

    /** The names whose cursors have each witness. One waits here until the view has come as far. */
    private final NavigableMap<Long, List<Track>> witnesses = new TreeMap<>();

    private final Queue<Telling> tellings = new ArrayDeque<>(0);
    private PlanFacts plans = new PlanFacts();
    private boolean isCatchingUp;
    private long sourceLossVersion = -1;
    private long lastLossAt;
    private long version = -1;

    /** Most lines have the same names, and there may be many of both. */
    private List<String> lastNames = List.of();

    StreamNotices(ClusterView view, List<Track> tracks, Consumer<ResultLine> out) {
        this.view = view;
        this.tracks = tracks;
        this.out = out;
    }

    void noteWitness(Track track, @Nullable Long witness) {
        if (witness != null) {
            witnesses.computeIfAbsent(witness, none -> new ArrayList<>()).add(track);
        }
    }

    /** For the subscriber to keep in place of its own. It has none while one of those is still to be checked. */
    @Nullable
    Long witness() {
        return view.hearsWitnesses() && witnesses.isEmpty() && tellings.isEmpty() ? view.time() - 1 : null;
    }

    void onNewLife(Track track, QueryInfo life) {
        if (!life.registration().takesOver() || life.isReplacement()) {
            newcomers.add(new Audience(track, life));
        }
    }

    /**
     * Does one turn's share of telling a new subscriber of the past, in which there may be hundreds of stretches for each of its names. Until it
     * has returned true, no line may move a cursor.
     */
    boolean catchUp() {
        if (!isCatchingUp) {
            findWhatIsDue();
        }
        isCatchingUp = !work(WORK_A_TURN);
        return !isCatchingUp;
    }

    void tellWhatIsDue() {
        if (!isCatchingUp) {
            findWhatIsDue();
            work(Long.MAX_VALUE);
        }
    }

    private void findWhatIsDue() {
        if (!witnesses.isEmpty()) {
            hearWitnesses();
        }
        if (!newcomers.isEmpty()) {
            tellNewcomers();
        }
        if (version != view.shortfalls().version()) {
            version = view.shortfalls().version();
            tellNews();
        }
        if (sourceLossVersion != view.sourceLosses().version()) {
            sourceLossVersion = view.sourceLosses().version();
            tellNewSourceLosses();
            tellNewRejections();
        }
    }

    /**
     * A reader can choose any witness, so its proof is told to nobody else. A query that began after the break may have been created again in
     * place of the one that the reader followed, so its stretch reaches to its start.
     */
    private void hearWitnesses() {
        Map<Long, List<Track>> due = witnesses.headMap(view.time());
        Map<Gap, List<Audience>> byBreak = new LinkedHashMap<>();
        due.forEach((witness, some) -> {
            Gap lost = view.losses().breakAround(witness);
            if (lost != null) {
                for (Audience each : livesOf(some)) {
                    Gap told = new Gap(lost.from(), Math.max(lost.to(), Lives.countsFrom(each.life) + 1));
                    byBreak.computeIfAbsent(told, none -> new ArrayList<>()).add(each);
                }
            }
        });
        due.clear();
        byBreak.forEach((lost, audience) ->
                tellLoss(new Change.LossNamed(null, lost.from(), lost.to(), 0, new long[0]), audience));
    }

    private void tellNewcomers() {
        List<Audience> audience = List.copyOf(newcomers);
        newcomers.clear();
        byDelayedStream(audience).forEach((streamId, some) -> {
            Gap last = lastDelays.get(streamId);
            // The delays since a life last read this stream are news.
            version = untold(delaysOf(streamId), last).isEmpty() ? version : -1;
            delaysOf(streamId).stream()
                    .filter(span -> last != null && span.from() < last.to())
                    .forEach(span -> tellDelay(streamId, span, some));
        });
        lastJoinDelays.keySet().stream()
                .sorted()
                .forEach(tableId -> view.shortfalls()
                        .joinDelays()
                        .getOrDefault(tableId, List.of())
                        .forEach(span -> tellJoinDelay(tableId, span, audience)));
        view.shortfalls().losses().stream()
                .filter(loss -> loss.at() <= lastLossAt)
                .forEach(loss -> tellLoss(loss, audience));
        tellSourceLosses(view.sourceLosses().all().filter(this::isTold).toList(), List.of(), audience);
        view.sourceLosses()
                .rejections()
                .filter(rows -> rows.span().from() < lastRejections.getOrDefault(rows.streamId(), 0L))
                .forEach(rows -> tellRejection(rows, audience));
    }

    /** Of a stretch that has grown, only the new part is told. */
    private void tellNewRejections() {
        List<Change.SourceLost> news = view.sourceLosses()
                .rejections()
                .filter(rows -> rows.span().to() > lastRejections.getOrDefault(rows.streamId(), 0L))
                .toList();
        List<Audience> audience = news.isEmpty() ? List.of() : everyone();
        for (Change.SourceLost rows : news) {
            long from = Math.max(rows.span().from(), lastRejections.getOrDefault(rows.streamId(), 0L));
            tellRejection(
                    new Change.SourceLost(
                            rows.streamId(), new Gap(from, rows.span().to())),
                    audience);
            lastRejections.put(rows.streamId(), rows.span().to());
        }
    }

    private void tellRejection(Change.SourceLost rows, List<Audience> audience) {
        tell(Notice.Cause.REJECTED, audience, () -> new SourceReaders(view, plans).hitsOf(rows));
    }

    private void tellNewSourceLosses() {
        List<Change.SourceLost> news =
                view.sourceLosses().all().filter(loss -> !isTold(loss)).toList();
        if (!news.isEmpty()) {
            tellSourceLosses(news, leftBehind(), everyone());
            news.forEach(
                    loss -> lastSourceLosses.put(loss.streamId(), loss.span().to()));
        }
    }

    /** A source tells of its loss afterwards, when the subscriber may have left behind some of the lives that lack the rows. */
    private List<Audience> leftBehind() {
        return tracks.stream()
                .flatMap(track -> view.catalog().rememberedLives(track.life().name()).stream()
                        .filter(life -> life.id() < track.life().id() && Start.givesResults(life))
                        .map(life -> new Audience(track, life)))
                .toList();
    }

    private void tellSourceLosses(List<Change.SourceLost> losses, List<Audience> leftBehind, List<Audience> audience) {
        for (Change.SourceLost loss : joiningOverlaps(losses)) {
            List<Audience> endedDuring = leftBehind.stream()
                    .filter(each -> loss.span().from() < each.life.endsAt()
                            && each.life.endsAt() < loss.span().to())
                    .toList();
            tellSourceLoss(
                    loss,
                    endedDuring.isEmpty()
                            ? audience
                            : Stream.concat(endedDuring.stream(), audience.stream())
                                    .toList());
        }
    }

    /** A source that goes on losing rows reports that each second. */
    private static List<Change.SourceLost> joiningOverlaps(List<Change.SourceLost> losses) {
        List<Change.SourceLost> joined = new ArrayList<>();
        for (Change.SourceLost loss : losses) {
            Change.SourceLost last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last != null
                    && last.streamId() == loss.streamId()
                    && loss.span().from() < last.span().to()) {
                joined.set(
                        joined.size() - 1,
                        new Change.SourceLost(loss.streamId(), last.span().joinedWith(loss.span())));
            } else {
                joined.add(loss);
            }
        }
        return joined;
    }

    private boolean isTold(Change.SourceLost loss) {
        return loss.span().to() <= lastSourceLosses.getOrDefault(loss.streamId(), 0L);
    }

    private void tellSourceLoss(Change.SourceLost loss, List<Audience> audience) {
        tell(Notice.Cause.LOST, audience, () -> new SourceReaders(view, plans).hitsOf(loss));
    }

    private List<Audience> everyone() {
        return livesOf(tracks);
    }

    private static List<Audience> livesOf(List<Track> some) {
        List<Audience> lives = new ArrayList<>();
        some.forEach(track -> track.lives().forEach(life -> lives.add(new Audience(track, life))));
        return lives;
    }

    private void tellNews() {
        List<Audience> everyone = view.shortfalls().delays().isEmpty()
                        && view.shortfalls().joinDelays().isEmpty()
                        && view.shortfalls().losses().isEmpty()
                ? List.of()
                : everyone();
        byDelayedStream(everyone).forEach((streamId, audience) -> {
            List<Gap> spans = delaysOf(streamId);
            untold(spans, lastDelays.put(streamId, spans.get(spans.size() - 1)))
                    .forEach(span -> tellDelay(streamId, span, audience));
        });
        view.shortfalls()
                .joinDelays()
                .forEach((tableId, spans) -> untold(spans, lastJoinDelays.put(tableId, spans.get(spans.size() - 1)))
                        .forEach(span -> tellJoinDelay(tableId, span, everyone)));
        for (Change.LossNamed loss : view.shortfalls().losses()) {
            if (loss.at() > lastLossAt) {
                tellLoss(loss, everyone);
            }
        }
        view.shortfalls().losses().forEach(loss -> lastLossAt = Math.max(lastLossAt, loss.at()));
    }

    /** A subscriber looks at no stream that its queries do not rest on, since there may be thousands of both. */
    private Map<Integer, List<Audience>> byDelayedStream(List<Audience> audience) {
        Map<Integer, List<Audience>> byStream = new TreeMap<>();
        Spread spread = new Spread(view, query -> null);
        for (Audience each : audience) {
            spread.streamsOf(each.life).stream()
                    .filter(streamId -> !delaysOf(streamId).isEmpty())
                    .forEach(streamId -> byStream.computeIfAbsent(streamId, id -> new ArrayList<>())
                            .add(each));
        }
        return byStream;
    }

    private List<Gap> delaysOf(int streamId) {
        return view.shortfalls().delays().getOrDefault(streamId, List.of());
    }

    /** A stall grows at its end, and seldom also at its start. */
    private static List<Gap> untold(List<Gap> spans, @Nullable Gap last) {
        if (last == null) {
            return spans;
        }
        return spans.stream()
                .filter(span -> span.to() >= last.to() && !span.equals(last))
                .map(span -> span.from() == last.from() ? new Gap(last.to(), span.to()) : span)
                .toList();
    }

    /** On measured time, each row that a stall made late has a notice of its own, unless the cluster stamped it. */
    private void tellDelay(int streamId, Gap span, List<Audience> audience) {
        Gap whole = delaysOf(streamId).stream()
                .filter(each -> each.from() <= span.from() && span.to() <= each.to())
                .findAny()
                .orElse(span);
        tell(Notice.Cause.DELAYED, audience, () -> hitsOfDelay(streamId, span, whole));
    }

    /** With no window and no timer, a delayed row is only given later. But in a long delay, its subscriber must not think that nothing happens. */
    private Function<QueryInfo, Spread.@Nullable Hit> hitsOfDelay(int streamId, Gap span, Gap whole) {
        boolean tellsAll = view.follows(Level10.ALL_THAT_A_DELAY_MAY_CHANGE_IS_TOLD)
                && whole.to() > view.rulesChangedAt(Level10.ALL_THAT_A_DELAY_MAY_CHANGE_IS_TOLD);
        boolean movesStamps = view.spells(streamId).movesStampsIn(span.from(), span.to());
        Predicate<QueryInfo> isDelayed =
                query -> query.registration().streamId() == streamId && (query.measured() == null || movesStamps);
        Spread spread =
                new Spread(view, plans, query -> isDelayed.test(query) && Lives.ranIn(query, span) ? span : null);
        Spread timed =
                new Spread(view, plans, query -> isDelayed.test(query) && plans.timesArrivals(query) ? span : null);
        boolean isLong = whole.to() - whole.from() > LONG_DELAY_MS;
        Gap untold = span.from() - whole.from() > LONG_DELAY_MS ? span : whole;
        Spread blind =
                new Spread(view, plans, query -> isDelayed.test(query) && Lives.ranIn(query, untold) ? untold : null);
        return life -> {
            Spread.Hit hit = spread.in(life);
            if (hit == null || hit.isWindowed() || (tellsAll && timed.in(life) != null)) {
                return hit;
            }
            return tellsAll && isLong ? blind.in(life) : null;
        };
    }

    private void tellJoinDelay(int tableId, Gap span, List<Audience> audience) {
        tell(
                Notice.Cause.DELAYED,
                audience,
                () -> new SourceReaders(view, plans).hitsOf(new Change.JoinsDelayed(tableId, span)));
    }

    /** When one shard goes on without some batches, only it knows when they were accepted. It tells its own queries exactly, but not what reaches onward. */
    private void tellLoss(Change.LossNamed loss, List<Audience> audience) {
        tell(Notice.Cause.LOST, audience, () -> hitsOfLoss(loss));
    }

    private Function<QueryInfo, Spread.@Nullable Hit> hitsOfLoss(Change.LossNamed loss) {
        ShardId shard = loss.shard();
        Gap accepted = view.shortfalls().acceptedIn(loss);
        Spread spread = new Spread(
                view,
                plans,
                query ->
                        view.shortfalls().lacks(query, loss) ? view.shortfalls().stampsOf(query, accepted) : null);
        return life -> shard == null || plans.doubtOf(life).isOnward() ? spread.in(life) : spread.under(life);
    }

    private void tell(
            Notice.Cause cause, List<Audience> audience, Supplier<Function<QueryInfo, Spread.@Nullable Hit>> hits) {
        tellings.add(new Telling(cause, audience.iterator(), hits, new ArrayList<>()));
    }

    /** Returns whether all has been told. */
    private boolean work(long budget) {
        long left = budget;
        for (Telling first = tellings.peek(); first != null; first = tellings.peek()) {
            Function<QueryInfo, Spread.@Nullable Hit> hits = first.hits.get();
            while (first.audience.hasNext()) {
                if (left <= 0) {
                    return false;
                }
                Audience each = first.audience.next();
                int known = plans.count() + each.factCount();
                consider(each, hits.apply(each.life), first);
                left -= 1 + WORK_OF_A_PLAN * (plans.count() + each.factCount() - known);
            }
            tellings.remove();
            send(first.cause, first.due);
        }
        if (!passed.isEmpty()) {
            passed.forEach((cause, last) -> send(cause, last.entrySet()));
            passed.clear();
        }
        if (plans.count() > 0) {
            plans = new PlanFacts();
        }
        return true;
    }

    private void consider(Audience each, Spread.@Nullable Hit hit, Telling telling) {
        if (hit == null || hit.stamps().from() >= each.life.endsAt()) {
            return;
        }
        Told told = new Told(hit.streamId(), hit.stamps(), hit.onward());
        if (each.hasWindowsIn(hit.stamps())) {
            telling.due.add(Map.entry(each, told));
        } else if (hit.onward() && each.life.id() >= each.track.life().id()) {
            passed.computeIfAbsent(telling.cause, none -> new LinkedHashMap<>())
                    .merge(each, told, (one, other) -> one.stamps.to() > other.stamps.to() ? one : other);
        }
    }

    /** One line for each different stretch. */
    private void send(Notice.Cause cause, Collection<Map.Entry<Audience, Told>> due) {
        Map<Told, List<Audience>> concerned = new LinkedHashMap<>();
        due.forEach(each -> concerned
                .computeIfAbsent(each.getValue(), none -> new ArrayList<>())
                .add(each.getKey()));
        concerned.forEach((told, some) -> out.accept(new ResultLine.StreamNotice(
                view.catalog().stream(told.streamId).name().written(),
                new Notice(cause, told.stamps.from(), told.stamps.to(), 0, 0, told.onward),
                namesOf(some))));
    }

    private List<String> namesOf(List<Audience> some) {
        Map<Track, String> names = new LinkedHashMap<>();
        some.forEach(each -> names.put(each.track, each.track.nameOf(each.life)));
        List<String> listed = names.size() == tracks.size() ? List.of() : List.copyOf(names.values());
        lastNames = listed.equals(lastNames) ? lastNames : listed;
        return lastNames;
    }
}
