package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.LoggedRows;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.table.Tables;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The folds of one version of a stream's schema, in all lanes. */
final class StreamGraph {
    private final int schemaVersion;
    private final Map<Lane, LaneGraph> lanes = new EnumMap<>(Lane.class);

    private final Joins joins = new Joins();

    /** Made for the first batch, since most nodes never see most streams. */
    private @Nullable RowBlock block;

    StreamGraph(int schemaVersion) {
        this.schemaVersion = schemaVersion;
    }

    SharedFold add(FoldIdentity identity, Expr filter, FoldShape shape) {
        return lanes.computeIfAbsent(identity.example().lane(), LaneGraph::new)
                .add(identity, joins.acquire(filter), shape.map(joins::acquire));
    }

    /** Returns whether any fold is left. */
    boolean remove(SharedFold fold) {
        Lane lane = fold.identity.example().lane();
        LaneGraph graph = Objects.requireNonNull(lanes.get(lane));
        QueryPlan plan = fold.identity.example().plan();
        graph.remove(fold, joins.release(plan.filter()));
        FoldShape.of(plan).expressions().forEach(joins::release);
        if (graph.isEmpty()) {
            lanes.remove(lane);
        }
        return !lanes.isEmpty();
    }

    void fold(LoggedRows batch, Tables tables, List<OpenFold> into, FoldWorkspace work) {
        boolean[] wanted = new boolean[batch.schema().widthAt(schemaVersion) + 1];
        List<Runnable> steps = new ArrayList<>();
        for (OpenFold fold : into) {
            LaneGraph graph = lanes.get(fold.lane());
            if (graph != null) {
                RowBlock rows = blockFor(batch.schema());
                graph.markColumnsRead(wanted);
                steps.add(() -> graph.fold(rows, fold, work));
            }
        }
        if (!steps.isEmpty()) {
            RowBlock rows = blockFor(batch.schema());
            joins.markColumnsRead(wanted);
            rows.forEachOf(batch, wanted, () -> {
                joins.fill(rows.batch, rows.rows, rows.count, tables, rows.acceptedAt);
                steps.forEach(Runnable::run);
            });
        }
    }

    private RowBlock blockFor(Schema schema) {
        if (block == null) {
            block = new RowBlock(schema.asOf(schemaVersion));
        }
        return block;
    }
}
