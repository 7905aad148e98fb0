package dev.millrace.cluster.definitions;

import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Footing;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns how far back each of a request's queries goes into when it starts, and reads from the log where its stream stood then. */
final class BackfillStarts {
    /** One that goes back by the stream's whole retention starts so much later, or it would expire on its way to the sequencer. */
    private static final long SLACK_MS = 2_000;

    /** @param name that of a query which reads no record from before its name was free */
    record Wish(Name stream, long backfillMs, @Nullable Name name) {}

    private record Moment(int streamId, long time) {}

    private final Ticks ticks;
    private final ClusterView view;
    private final TickHistory history;
    private final Map<Wish, Definition.OfBackfill> found = new HashMap<>();
    private final Map<Moment, Footing> footings = new HashMap<>();
    private final Deque<Wish> left;
    private final Consumer<Map<Wish, Definition.OfBackfill>> then;
    private final Consumer<MillraceException> otherwise;
    private long askedAt;

    BackfillStarts(
            Ticks ticks,
            TickHistory history,
            Collection<Wish> wishes,
            Consumer<Map<Wish, Definition.OfBackfill>> then,
            Consumer<MillraceException> otherwise) {
        this.ticks = ticks;
        this.history = history;
        this.then = then;
        this.otherwise = otherwise;
        view = ticks.view();
        left = new ArrayDeque<>(new LinkedHashSet<>(wishes));
    }

    void find() {
        ticks.answerAfterFreshTick(
                () -> {
                    askedAt = view.time();
                    findRest();
                },
                otherwise);
    }

    private void findRest() {
        while (!left.isEmpty()) {
            Wish wish = left.element();
            StreamInfo stream = view.catalog().stream(wish.stream());
            long start = stream == null ? askedAt - wish.backfillMs() : startOf(wish, stream);
            Moment moment = new Moment(stream == null ? -1 : stream.id(), Math.max(start, freeAt(wish.name())));
            if (stream != null
                    && moment.time > stream.createdAt()
                    && !footings.containsKey(moment)
                    && !view.footingOf(stream.id()).equals(Footing.NONE)) {
                new Search(moment.streamId, moment.time).goOnFrom(0);
                return;
            }
            found.put(
                    left.remove(),
                    new Definition.OfBackfill(start, moment.streamId, footings.getOrDefault(moment, Footing.NONE)));
        }
        then.accept(found);
    }

    private long freeAt(@Nullable Name name) {
        List<QueryInfo> lives = name == null ? List.of() : view.catalog().rememberedLives(name);
        QueryInfo last = lives.isEmpty() ? null : lives.get(lives.size() - 1);
        return last != null && last.isDropped() ? last.freesNameAt() : 0;
    }

    private long startOf(Wish wish, StreamInfo stream) {
        long start = askedAt - wish.backfillMs();
        long outlivedSoon = view.running().before(askedAt + SLACK_MS, stream.retentionMs());
        return wish.backfillMs() <= stream.retentionMs() && outlivedSoon > stream.createdAt()
                ? Math.min(askedAt, Math.max(start, Backfill.firstStartAfter(outlivedSoon)))
                : start;
    }

    /** The first move after the start tells what it moved from. If there has been none, the footing is still the same. */
    private final class Search {

        private final int streamId;
        private final long start;
        private final long lastTick = view.tickIndex();
        private final Footing present;

        Search(int streamId, long start) {
            this.streamId = streamId;
            this.start = start;
            present = view.footingOf(streamId);
        }

        void goOnFrom(long earliest) {
            history.findFootingMove(streamId, start, earliest, index -> {
                if (index > lastTick) {
                    finish(present);
                } else {
                    history.read(index, this::search);
                }
            });
        }

        private void search(List<Tick> page) {
            if (page.isEmpty()) {
                otherwise.accept(new MillraceException(
                        ErrorCode.UNAVAILABLE, "this node cannot yet read the log that far back; nothing was applied"));
                return;
            }
            page.stream()
                    .filter(tick -> tick.time() > start)
                    .flatMap(tick -> tick.changes().stream())
                    .flatMap(change -> change instanceof Change.FootingMoved moved && moved.streamId() == streamId
                            ? Stream.of(moved.before())
                            : Stream.empty())
                    .findFirst()
                    .ifPresentOrElse(
                            this::finish,
                            () -> goOnFrom(page.get(page.size() - 1).index() + 1));
        }

        private void finish(Footing footing) {
            footings.put(new Moment(streamId, start), footing);
            findRest();
        }
    }
}
