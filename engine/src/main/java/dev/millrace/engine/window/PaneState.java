package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.Groups;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The groups of a windowed fold, each with a pane wherever one of the fold's queries starts a window. */
final class PaneState extends FoldState {
    private final CellLayout layout;
    private final WindowWriter writer;
    private final WindowLimits limits;
    private final boolean keyless;
    private @Nullable Groups groups;
    private int tally = Tallies.NONE;

    /** The parts of a placement, worked out once for all of an epoch's partials. */
    private long mergedTime = Long.MIN_VALUE;

    private long mergedPaneStart;
    private long mergedNeededFrom;
    private long tidiedAt = Long.MIN_VALUE;

    /** No query can pass a limit before this many more panes are made, since each adds at most one to any count. */
    private long headroom;

    PaneState(FoldIdentity identity, GroupRows rows, WindowWriter writer, WindowLimits limits) {
        super(identity);
        layout = rows.layout;
        keyless = rows.keyCount() == 0;
        this.writer = writer;
        this.limits = limits;
        headroom = fullHeadroom();
    }

    @Override
    boolean merge(PartialEntry entry, long time) {
        settleTally();
        if (time != mergedTime) {
            mergedTime = time;
            mergedPaneStart = paneStart(time);
            mergedNeededFrom = neededFrom();
        }
        ByteReader in = PartialEntry.afterLayout(entry.body(), layout);
        headroom -= writer.merger.merge(in, groups(), new Groups.Placement(time, mergedPaneStart, mergedNeededFrom));
        if (keyless && groups().isLatest(time)) {
            openTally(entry.queryId(), time);
        }
        return headroom < 0;
    }

    @Override
    long retainedBytes() {
        return groups == null ? 0 : groups.retainedBytes();
    }

    @Override
    void sampleKeys(KeyBounds into) {
        if (groups != null) {
            into.add(groups);
        }
        queries.stream()
                .filter(query -> !query.shed)
                .forEach(query -> into.keepTo(
                        Objects.requireNonNull(query.projection).groupRows().keyCount()));
    }

    @Override
    void enforceLimits(Results results) {
        headroom = fullHeadroom();
        for (StandingQuery query : queries) {
            if (query.isScheduled() && query.nextEnd <= query.endsAt) {
                enforceLimits(query, results);
            }
        }
    }

    @Override
    void prepareWindow(StandingQuery query, long now) {
        settleTally();
        tidyFor(query);
        groups().retirePanesBefore(paneStart(now), neededFrom());
        groups().prepareSince(query.seesFrom(), writer.scratch);
    }

    /** A window with no rows makes the query idle. Until then its groups are kept, since they are likely to recur. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        settleTally();
        tidyFor(query);
        if (query.isRehearsing()) {
            return true;
        }
        results.work.charge(query, groups().size());
        return writer.write(query, groups(), results);
    }

    @Override
    void clear() {
        destroyTally();
        groups = null;
        headroom = fullHeadroom();
    }

    @Override
    long warmForMerge(int step, long time) {
        if (groups == null || step == 0) {
            return wokenFor + headroom;
        }
        // Where one window ends, another usually starts, and so does a pane. Preparing has moved the old one already.
        boolean beginsPanes = time != mergedTime && time == tidiedAt;
        return (time != mergedTime ? warmQueries(step) : 0)
                + groups.warm(step - 1, beginsPanes ? Long.MIN_VALUE : Groups.NO_PANES);
    }

    @Override
    long warmForClose(int step, StandingQuery query) {
        if (groups == null || step == 0) {
            return wokenFor + headroom;
        }
        if (step == 1 && tally != Tallies.NONE) {
            writer.warmed = writer.tallies.queryOf(tally);
        }
        boolean prepared = tidiedAt == query.nextEnd;
        return (prepared ? 0 : warmQueries(step)) + groups.warm(step - 1, query.seesFrom());
    }

    @Override
    void write(ByteWriter out) {
        settleTally();
        groups().write(out, writer.scratch);
    }

    @Override
    void read(ByteReader in, KeyRange keys) {
        headroom -= groups().read(in, keys, writer.scratch);
    }

    private void openTally(long queryId, long time) {
        if (tally == Tallies.NONE || writer.tallies.queryOf(tally) != queryId) {
            destroyTally();
            tally = writer.tallies.create(queryId, layout);
        }
        long paneEnd = Long.MAX_VALUE;
        for (StandingQuery query : queries) {
            paneEnd = Math.min(paneEnd, query.paneEnd(time));
        }
        writer.tallies.open(tally, paneEnd);
    }

    private void settleTally() {
        if (tally != Tallies.NONE) {
            writer.tallies.settle(tally, groups());
        }
    }

    private void destroyTally() {
        settleTally();
        if (tally != Tallies.NONE) {
            writer.tallies.destroy(tally);
            tally = Tallies.NONE;
        }
    }

    private void tidyFor(StandingQuery query) {
        if (tidiedAt != query.nextEnd) {
            tidiedAt = query.nextEnd;
            groups().tidy(neededFrom(), this::paneStart, writer.scratch);
        }
    }

    private long warmQueries(int step) {
        return switch (step) {
            case 1 -> queries.size();
            case 2 -> queries.get(0).nextEnd;
            case 3 -> queries.get(queries.size() - 1).nextEnd;
            default -> 0;
        };
    }

    private Groups groups() {
        if (groups == null) {
            groups = new Groups(layout);
        }
        return groups;
    }

    private long paneStart(long time) {
        long latest = Long.MIN_VALUE;
        for (StandingQuery query : queries) {
            latest = Math.max(latest, query.paneStart(time));
        }
        return latest;
    }

    private long neededFrom() {
        long needed = Long.MAX_VALUE;
        for (StandingQuery query : queries) {
            if (query.isScheduled()) {
                needed = Math.min(needed, query.seesFrom());
            }
        }
        return needed;
    }

    private void enforceLimits(StandingQuery query, Results results) {
        long groupCount = 0;
        long groupSlides = 0;
        for (int group = 0; group < groups().size(); group++) {
            int slides = groups().slidesWithRows(group, query.seesFrom(), query.nextStart(), query.grid.slideMs());
            groupCount += Integer.signum(slides);
            groupSlides += slides;
        }
        if (groupCount > limits.groups()) {
            results.stop(query, query.nextEnd, limits.tooManyGroups());
        } else if (groupSlides > limits.groupSlides()) {
            results.stop(query, query.nextEnd, limits.tooManyGroupSlides());
        } else {
            headroom = Math.min(headroom, Math.min(limits.groups() - groupCount, limits.groupSlides() - groupSlides));
        }
    }

    private long fullHeadroom() {
        return Math.min(limits.groups(), limits.groupSlides());
    }
}
