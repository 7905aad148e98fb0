package dev.millrace.server.postgres.read;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.Twin;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.Instants;
import dev.millrace.records.Notice;
import dev.millrace.server.postgres.wire.Values;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The notices that concern a range of windows, joined into one for each cause. Late ones come outside the order of windows, and a
 * {@code LIMIT} may end a scan at any row. So they are gathered first, by a subscription whose windows are passed over.
 */
final class RangeNotices implements Subscriber {
    private final KeptResults kept;
    private final WindowRange range;
    private final CompletableFuture<Void> gathered = new CompletableFuture<>();
    private final Map<Notice.Cause, Notice> untold = new EnumMap<>(Notice.Cause.class);
    private final Set<Notice.Cause> told = EnumSet.noneOf(Notice.Cause.class);
    /** By id, since a plan is costly to decode. */
    private final Map<Long, WindowGrid> grids = new HashMap<>();

    private boolean lossesReachBack;

    RangeNotices(KeptResults kept, WindowRange range) {
        this.kept = kept;
        this.range = range;
    }

    /** A replacement's deleted notices are told as a loss from its own start, but may have been about the windows before it. */
    static RangeNotices pastDeletedResults(KeptResults kept, WindowRange range) {
        RangeNotices notices = new RangeNotices(kept, range);
        notices.lossesReachBack = kept.lives().stream().skip(1).anyMatch(QueryInfo::isReplacement);
        return notices;
    }

    boolean mayHaveLateRows() {
        return kept.lives().stream().anyMatch(QueryInfo::hasTwin);
    }

    /** Completes once it has the notices of each whole second before the statement began. */
    CompletableFuture<Void> gathered() {
        return gathered;
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        for (ResultLine line : lines) {
            if (line instanceof ResultLine.QueryNotice own) {
                add(own.notice(), life -> areOneQuery(own.query(), life));
            } else if (line instanceof ResultLine.StreamNotice shared) {
                Notice notice = shared.notice();
                add(
                        lossesReachBack && notice.cause() == Notice.Cause.LOST
                                ? new Notice(
                                        notice.cause(),
                                        Math.min(notice.from(), range.after()),
                                        notice.to(),
                                        0,
                                        0,
                                        notice.onward())
                                : notice);
            } else if (line instanceof ResultLine.Failed failed) {
                gathered.completeExceptionally(failed.error());
            } else if (line instanceof ResultLine.Progress progress
                    && (progress.notices() == null || progress.notices().time() >= lastWholeSecond())) {
                gathered.complete(null);
            }
        }
        sent.run();
    }

    void add(Notice notice) {
        add(notice, life -> true);
    }

    private synchronized void add(Notice notice, Predicate<QueryInfo> concerns) {
        if (!told.contains(notice.cause())
                && IntStream.range(0, kept.lives().size())
                        .anyMatch(
                                index -> concerns.test(kept.lives().get(index)) && overlapsWindowsOf(index, notice))) {
            untold.merge(notice.cause(), notice, Notice::joinedWith);
        }
    }

    /** Each life has its own part of the range, and its own windows there. */
    private boolean overlapsWindowsOf(int index, Notice notice) {
        QueryInfo life = kept.lives().get(index);
        WindowRange own = range.within(new WindowRange(
                life.givesEndsAfter(),
                index + 1 < kept.lives().size() ? kept.lives().get(index + 1).givesEndsAfter() : Long.MAX_VALUE));
        if (notice.cause() == Notice.Cause.LATE && life.measured() == null) {
            // An alarm on records gives its changes when the rows are accepted, whatever their stamps.
            return !own.isEmpty()
                    && notice.at() > own.after()
                    && Math.min(notice.from(), notice.at() - Twin.WINDOW_MS) < own.through();
        }
        WindowGrid grid = grids.computeIfAbsent(
                life.id(), id -> WindowGrid.of(life.registration().plan()));
        return !own.isEmpty()
                && (notice.onward() || notice.to() > grid.startOf(grid.firstEndAfter(own.after())))
                && notice.from() < grid.lastEndAtOrBefore(own.through());
    }

    /** Each cause is told once. */
    synchronized void tell(Consumer<String> out) {
        for (Notice notice : untold.values()) {
            out.accept(notice.reason() + ", so results of "
                    + kept.query().name().written()
                    + " may be short or missing between " + Values.time(Instants.nearest(notice.from())) + " and "
                    + Values.time(Instants.nearest(notice.to())) + notice.beyondSpan());
        }
        told.addAll(untold.keySet());
        untold.clear();
    }

    private long lastWholeSecond() {
        return kept.time() - kept.time() % Twin.WINDOW_MS;
    }

    /** Whether no DROP lies between them. One definition may tell of the rows that another lacks. */
    private boolean areOneQuery(QueryInfo teller, QueryInfo life) {
        return Stream.concat(kept.lives().stream(), Stream.of(teller))
                .filter(each ->
                        each.id() > Math.min(teller.id(), life.id()) && each.id() <= Math.max(teller.id(), life.id()))
                .allMatch(each -> each.registration().takesOver());
    }
}
