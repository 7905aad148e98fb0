package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.group.KeyBounds;
import dev.millrace.engine.group.SavedGroups;
import dev.millrace.engine.group.Sliding;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The groups of a windowed fold, with a pane wherever one of the fold's queries starts a window. */
final class PaneState extends FoldState implements Sliding {
    private static final long WINDOW_WORK = 1500;
    private static final long GROUP_WORK = 20;

    private final CellLayout layout;
    private final WindowWriter writer;
    private final WindowLimits limits;
    private final boolean keyless;
    private @Nullable SlidingGroups groups;
    private int tally = Tallies.NONE;

    /** Where rows of this time belong, worked out once for all of an epoch's partials. */
    private long mergedTime = Long.MIN_VALUE;

    private long mergedPaneStart;
    private long mergedNeededFrom;

    /** The end of the windows that it was last tidied for, and the earliest start that was open then. */
    private long tidiedAt = Long.MIN_VALUE;

    private long tidiedFrom;

    /** Entries that name a query which started inside the epoch. Earlier rows may yet come, so they wait for its end. */
    private @Nullable List<Waiting> waiting;

    private long waitingBytes;

    /** No query can pass a limit before this many more panes are made, since each adds at most one to any count. */
    private long headroom;

    private record Waiting(PartialEntry entry, long time) {}

    PaneState(FoldIdentity identity, GroupRows rows, WindowWriter writer, WindowLimits limits) {
        super(identity);
        layout = rows.layout;
        keyless = rows.keyCount() == 0;
        this.writer = writer;
        this.limits = limits;
        headroom = fullHeadroom();
    }

    @Override
    boolean merge(PartialEntry entry, long time, long epochStart) {
        if (time == epochStart) {
            mergeInOrder(entry, time);
            return headroom < 0;
        }
        waiting = waiting == null ? new ArrayList<>() : waiting;
        waiting.add(new Waiting(
                new PartialEntry(entry.queryId(), 0, Bytes.of(entry.body().toArray())), time));
        waitingBytes += entry.body().length();
        return true;
    }

    @Override
    void endEpoch(Results results, boolean hasFixedLimits) {
        if (waiting != null) {
            waiting.sort(Comparator.comparingLong(Waiting::time));
            waiting.forEach(next -> mergeInOrder(next.entry, next.time));
            waiting = null;
            waitingBytes = 0;
        }
        if (!hasFixedLimits) {
            headroom = Long.MAX_VALUE;
        } else if (headroom < 0) {
            settleTally();
            headroom = fullHeadroom();
            for (StandingQuery query : queries) {
                if (query.isScheduled() && query.nextEnd <= query.endsAt) {
                    enforceLimits(query, results);
                }
            }
        }
    }

    @Override
    long retainedBytes() {
        return waitingBytes + (groups == null ? 0 : groups.retainedBytes());
    }

    @Override
    void sampleKeys(KeyBounds into) {
        if (groups != null) {
            into.add(groups);
        }
        queries.stream()
                .filter(query -> !query.shed)
                .forEach(query -> into.keepTo(
                        Objects.requireNonNull(query.projection).groupRows.keyCount()));
    }

    @Override
    void prepareWindow(StandingQuery query, long now, Results results) {
        if (tidiedAt != query.nextEnd) {
            settleTally();
            tidyFor(query, results);
            groups().moveTo(now, paneStart(now), tidiedFrom, writer.scratch);
            // A tally wakes no query, and counts towards no limit.
            if (tally != Tallies.NONE && scheduledCount == queries.size() && !results.hasFixedLimits(now)) {
                writer.tallies.open(tally, paneEnd(now));
            }
        }
        groups().prepareSince(query.seesFrom(), writer.scratch);
    }

    /** A window with no rows makes the query idle. */
    @Override
    boolean closeWindow(StandingQuery query, Results results) {
        settleTally();
        tidyFor(query, results);
        if (query.isRehearsing()) {
            return true;
        }
        return writer.attempt(query, results, () -> giveWindow(query, results));
    }

    private boolean giveWindow(StandingQuery query, Results results) {
        SlidingGroups all = groups();
        work += all.size();
        long reading = WINDOW_WORK + GROUP_WORK * all.size();
        // The fold's cost has this already, as the groups that were read.
        effort -= reading;
        results.room.work().effort.spend(reading);
        results.room.addGroupsRead(query.id, all.size());
        int[] order = Objects.requireNonNull(query.projection).readsInOrder() ? all.sort() : null;
        long seesFrom = query.seesFrom();
        WindowGroups window = all.since(seesFrom, writer.scratch);
        boolean anyGroup = writer.write(query, window, order, results);
        if (seesFrom <= tidiedFrom && !keyless) {
            all.keepOnly(window, writer.scratch);
        }
        return anyGroup;
    }

    @Override
    void clear() {
        destroyTally();
        groups = null;
        waiting = null;
        waitingBytes = 0;
        headroom = fullHeadroom();
    }

    @Override
    long warmForMerge(int step, long time) {
        if (groups == null || step == 0) {
            return wokenFor + headroom;
        }
        // Where one window ends, another usually starts, and so does a pane. Preparing has moved the old one already.
        boolean beginsPane = time != mergedTime && time == tidiedAt;
        return (time != mergedTime ? warmQueries(step) : 0) + groups.warm(step - 1, beginsPane);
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
        return (prepared ? 0 : warmQueries(step)) + groups.warm(step - 1, !prepared);
    }

    @Override
    void write(ByteWriter out) {
        settleTally();
        SavedGroups.write(groups(), out, writer.scratch);
    }

    @Override
    void read(Bytes state, KeyRange keys) {
        SavedGroups.read(state, keys, groups(), writer.scratch);
        headroom = 0;
    }

    @Override
    public long paneStart(long time) {
        long latest = Long.MIN_VALUE;
        for (int i = 0; i < queries.size(); i++) {
            latest = Math.max(latest, queries.get(i).paneStart(time));
        }
        return latest;
    }

    @Override
    public int firstSegment(int tile, int most) {
        StandingQuery query = queries.get(0);
        long slides = Math.max(1, Math.min(most, query.grid.sizeMs() / query.grid.slideMs()));
        return 1 + (int) Math.floorMod(HashCommon.mix(query.id) + tile, slides);
    }

    private void mergeInOrder(PartialEntry entry, long time) {
        settleTally();
        if (time != mergedTime) {
            mergedTime = time;
            mergedPaneStart = paneStart(time);
            mergedNeededFrom = neededFrom();
        }
        groups().moveTo(time, mergedPaneStart, mergedNeededFrom, writer.scratch);
        headroom -= writer.merger.merge(PartialEntry.afterLayout(entry.body(), layout), groups());
        if (keyless) {
            if (tally == Tallies.NONE || writer.tallies.queryOf(tally) != entry.queryId()) {
                destroyTally();
                tally = writer.tallies.create(entry.queryId(), layout);
            }
            writer.tallies.open(tally, paneEnd(time));
        }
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

    private void tidyFor(StandingQuery query, Results results) {
        if (tidiedAt != query.nextEnd) {
            tidiedAt = query.nextEnd;
            tidiedFrom = neededFrom();
            groups().tidy(tidiedFrom, !results.hasFixedLimits(tidiedAt), writer.scratch);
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

    private SlidingGroups groups() {
        if (groups == null) {
            groups = new SlidingGroups(layout, this);
        }
        return groups;
    }

    private long paneEnd(long time) {
        long earliest = Long.MAX_VALUE;
        for (int i = 0; i < queries.size(); i++) {
            earliest = Math.min(earliest, queries.get(i).paneEnd(time));
        }
        return earliest;
    }

    private long neededFrom() {
        long needed = Long.MAX_VALUE;
        for (int i = 0; i < queries.size(); i++) {
            StandingQuery query = queries.get(i);
            needed = query.isScheduled() ? Math.min(needed, query.seesFrom()) : needed;
        }
        return needed;
    }

    private void enforceLimits(StandingQuery query, Results results) {
        SlidingGroups.Counts counts = groups().countSince(query.seesFrom(), query.nextStart(), query.grid.slideMs());
        if (counts.groups() > limits.groups()) {
            results.stop(query, query.nextEnd, limits.tooManyGroups());
        } else if (counts.groupSlides() > limits.groupSlides()) {
            results.stop(query, query.nextEnd, limits.tooManyGroupSlides());
        } else {
            headroom = Math.min(
                    headroom, Math.min(limits.groups() - counts.groups(), limits.groupSlides() - counts.groupSlides()));
        }
    }

    private long fullHeadroom() {
        return Math.min(limits.groups(), limits.groupSlides());
    }
}
