package dev.millrace.cluster.view;

import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.Condition.Derived.Mark;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.Derivation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Where a derived stream's rows come from, and how far they have come.
 *
 * @param lives the {@link QueryInfo#startsAt} of each input, which tells it from other queries under its name
 * @param completeFrom a window that starts before this holds a partial window of an input, or lacks one
 * @param depth how many layers of queries lie under its readers
 */
public record DerivedStream(int streamId, Derivation plan, long[] lives, long completeFrom, int depth) {
    /** A longer mark is left whole. */
    private static final int MOST_WINDOWS_APART = 128;

    /**
     * What changes as it goes on.
     *
     * @param marks those that the watermark has yet to pass
     * @param failure why no more rows will come. Its readers stop once the watermark has reached the place
     */
    public record State(Place place, Marks marks, @Nullable String failure) {}

    /** For a reader that starts with the stream at this place. */
    public long completeFrom(Place place) {
        long begunThrough = place.through() + (place.rows() > 0 ? 1 : 0);
        return plan.inputs().stream()
                .mapToLong(input -> WindowGrid.of(input.cadence().asRead()).lastEndAtOrBefore(begunThrough))
                .reduce(completeFrom, Math::max);
    }

    /** Narrows a mark that is for some of an input's windows to their own stamps, if another input's windows may end between them. */
    public List<Mark> byWindow(int input, Mark whole) {
        Cadence own = plan.inputs().get(input).cadence().asRead();
        if (plan.inputs().stream()
                        .allMatch(
                                other -> other.cadence().asRead().overResults().equals(own.overResults()))
                || own.isOfRecords()
                || whole.to() - whole.from() > MOST_WINDOWS_APART * own.slideMs()) {
            return List.of(whole);
        }
        WindowGrid grid = WindowGrid.of(own);
        return LongStream.iterate(grid.firstEndAfter(whole.from()), end -> end <= whole.to(), grid::firstEndAfter)
                .mapToObj(end -> new Mark(end - 1, end, whole.lost()))
                .toList();
    }

    /** The input's newest registration. Null only if it has been dropped, and has expired. */
    public @Nullable QueryInfo input(int input, Catalog catalog) {
        List<QueryInfo> all = registrations(input, catalog);
        return all.isEmpty() ? null : all.get(all.size() - 1);
    }

    /** All of the input's that the catalog has, with its replacements', oldest first. One that was backfilled may have started before the others. */
    public List<QueryInfo> registrations(int input, Catalog catalog) {
        List<QueryInfo> all = catalog.lives(plan.inputs().get(input).query());
        boolean hasExpired = all.stream().noneMatch(life -> life.startsAt() == lives[input]);
        List<QueryInfo> own = new ArrayList<>(1);
        boolean followsOwn = hasExpired;
        for (QueryInfo life : all) {
            followsOwn = life.startsAt() == lives[input]
                    || (followsOwn && life.registration().takesOver());
            if (followsOwn) {
                own.add(life);
            }
        }
        return own;
    }
}
