package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.group.Grids;
import dev.millrace.engine.group.Sections;
import dev.millrace.engine.group.SlidingGroups;
import dev.millrace.engine.group.ValueGroups;
import dev.millrace.engine.group.WindowGroups;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a fold keeps for those of its queries that have a {@link Rollup}. Its <em>fine</em> groups, one for each value, can serve any
 * query, and are all that an earlier release can read from a checkpoint. From {@link Edition#NINTH} it keeps {@link ValueGroups}, and the
 * fine groups go once no window needs them.
 *
 * <p>One query's key may be another's argument, so a fold has a <em>form</em> for each number of keys that its queries have.
 */
final class KeptValues {
    private static final class Form {
        final ValueGroups.Shape shape;

        @Nullable
        ValueGroups groups;

        /** Only the fine groups have the panes through this time. */
        long lacksThrough = Long.MAX_VALUE;

        Form(ValueGroups.Shape shape) {
            this.shape = shape;
        }
    }

    private final PaneState fold;
    private final PaneCommons commons;
    private final List<Form> forms = new ArrayList<>(1);

    /** Whether a query has all the fold's keys for its own. */
    private boolean hasPlainQuery;

    private KeptValues(PaneState fold) {
        this.fold = fold;
        commons = fold.commons;
    }

    /** What the fold needs for the queries that it has now, or null if none keeps values. */
    static @Nullable KeptValues review(PaneState fold, @Nullable KeptValues before) {
        KeptValues kept = before;
        IntSet keyCounts = new IntOpenHashSet(1);
        boolean hasPlainQuery = false;
        for (StandingQuery query : fold.queries) {
            Rollup rollup = Objects.requireNonNull(query.projection).rollup;
            hasPlainQuery |= rollup == null && !query.shed;
            if (rollup != null && !query.shed && keyCounts.add(rollup.shape.keyCount())) {
                kept = kept == null ? new KeptValues(fold) : kept;
                if (kept.findForm(rollup.shape.keyCount()) == null) {
                    kept.forms.add(new Form(rollup.shape.ofValues()));
                }
            }
        }
        if (kept == null || keyCounts.isEmpty()) {
            return null;
        }
        kept.hasPlainQuery = hasPlainQuery;
        kept.forms.removeIf(form -> !keyCounts.contains(form.shape.keyCount()));
        return kept;
    }

    /** Merges a body from just after its layout, before the fine groups take it. Returns whether those are still needed. */
    boolean merge(Bytes body, long time, long queryStart, @Nullable SlidingGroups fine) {
        if (!commons.results.rules.appliesToRecord(Level9.VALUES_ARE_KEPT_BY_GROUP, time) && all().isEmpty()) {
            return true;
        }
        Grids.Edges edges = fold.grids().at(time);
        boolean needsFine = hasPlainQuery;
        for (Form form : forms) {
            if (form.groups == null) {
                form.groups = new ValueGroups(fold.layout, fold, form.shape);
                form.lacksThrough = fine == null ? Long.MIN_VALUE : fine.newestTime();
            }
            form.lacksThrough = form.lacksThrough < edges.neededFrom() ? Long.MIN_VALUE : form.lacksThrough;
            boolean isWhole = form.lacksThrough == Long.MIN_VALUE;
            needsFine |= !isWhole;
            if (isWhole || fold.stateBytes < commons.results.room.mostStateBytes() / 2) {
                form.groups.merge(new ByteReader(body), edges, queryStart, commons.scratch);
            } else {
                // Keeping the rows twice must not be what stops a query.
                form.groups = null;
                form.lacksThrough = Long.MAX_VALUE;
            }
        }
        return needsFine;
    }

    /** Those that give the query's window from this start, or null if only the fine groups can. */
    @Nullable
    ValueGroups groupsFor(StandingQuery query, long start) {
        Rollup rollup = Objects.requireNonNull(query.projection).rollup;
        Form form = rollup == null ? null : findForm(rollup.shape.keyCount());
        return form != null && form.lacksThrough < start ? form.groups : null;
    }

    List<ValueGroups> all() {
        List<ValueGroups> all = new ArrayList<>(forms.size());
        for (Form form : forms) {
            if (form.groups != null) {
                all.add(form.groups);
            }
        }
        return all;
    }

    long retainedBytes() {
        long bytes = 0;
        for (Form form : forms) {
            bytes += form.groups == null ? 0 : form.groups.retainedBytes();
        }
        return bytes;
    }

    /** For each form that has groups: its number of keys, what it lacks, and the groups behind their length. */
    void write(ByteWriter out) {
        for (Form form : forms) {
            ValueGroups groups = form.groups;
            if (groups != null) {
                out.putUnsigned(form.shape.keyCount()).putSigned(form.lacksThrough);
                Sections.write(out, section -> groups.write(section, commons.scratch));
            }
        }
    }

    void read(ByteReader in, KeyRange keys) {
        while (in.remaining() > 0) {
            Form form = findForm((int) in.getUnsigned());
            long lacksThrough = in.getSigned();
            Bytes saved = in.getBytes();
            if (form != null) {
                form.lacksThrough = lacksThrough;
                form.groups = new ValueGroups(fold.layout, fold, form.shape);
                form.groups.read(saved, keys, commons.scratch);
            }
        }
    }

    /** What another of the fold's queries has made of the window, which spares this one the work. */
    Rollup.@Nullable Rolled findRolled(StandingQuery query, SlidingGroups groups, long start) {
        return fold.scheduledCount == 1 ? null : commons.rolled.find(spanOf(query, groups, start));
    }

    Rollup.Rolled rollUp(
            StandingQuery query, SlidingGroups groups, long start, WindowGroups window, int @Nullable [] order) {
        Projection projection = Objects.requireNonNull(query.projection);
        Rollup rollup = Objects.requireNonNull(projection.rollup);
        Rollup.Rolled rolled = groups instanceof ValueGroups compact
                ? rollup.of(
                        window,
                        order,
                        compact.valuesSince(start, query.nextEnd, window, order),
                        projection.groupRows.layout)
                : rollup.of(window, order, projection.groupRows.layout, query, projection.rowsInBlock(window));
        if (fold.scheduledCount > 1) {
            commons.rolled.keep(spanOf(query, groups, start), rolled);
        }
        return rolled;
    }

    private static RolledWindows.Span spanOf(StandingQuery query, SlidingGroups groups, long start) {
        return new RolledWindows.Span(
                groups,
                groups.arrangement(),
                Objects.requireNonNull(query.projection).groupRows.keyCount(),
                start,
                query.nextEnd);
    }

    private @Nullable Form findForm(int keyCount) {
        for (Form form : forms) {
            if (form.shape.keyCount() == keyCount) {
                return form;
            }
        }
        return null;
    }
}
