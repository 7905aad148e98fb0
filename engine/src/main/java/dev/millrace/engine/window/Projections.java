package dev.millrace.engine.window;

import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.sql.plan.QueryPlan;
import it.unimi.dsi.fastutil.longs.LongList;

/** Lets a shard's queries share whatever is equal in how they make rows, which then stays in the cache. */
final class Projections {
    private final GroupColumns columns;
    private final Interner<GroupRows.Shape, GroupRows> groupRows = new Interner<>();
    private final Interner<Rollup.Shape, Rollup> rollups = new Interner<>();
    private final Interner<Projection.Shape, Projection> projections = new Interner<>();

    Projections(GroupColumns columns) {
        this.columns = columns;
    }

    /** Adds the query's {@link StandingQuery#bounds} to the list. Follow it with one {@link #release}. */
    Projection share(QueryPlan.Windowed plan, FoldShape fold, LongList bounds) {
        return projections.share(
                Projection.Shape.of(plan, fold, bounds),
                shape -> new Projection(
                        shape,
                        shape.rollup() == null
                                ? null
                                : rollups.share(shape.rollup(), rollup -> new Rollup(rollup, share(rollup.fine()))),
                        share(shape.rows()),
                        columns.share(shape.rows().types().size(), shape.boundTypes())));
    }

    void release(Projection projection) {
        Projection.Shape shape = projection.shape;
        if (projections.release(shape)) {
            columns.release(shape.rows().types().size(), shape.boundTypes());
            release(shape.rows());
            if (shape.rollup() != null && rollups.release(shape.rollup())) {
                release(shape.rollup().fine());
            }
        }
    }

    private GroupRows share(GroupRows.Shape shape) {
        return groupRows.share(shape, absent -> new GroupRows(shape, columns.batch, columns.share(0, shape.types())));
    }

    private void release(GroupRows.Shape shape) {
        if (groupRows.release(shape)) {
            columns.release(0, shape.types());
        }
    }
}
