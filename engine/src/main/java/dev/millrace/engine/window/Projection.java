package dev.millrace.engine.window;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Ranking;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a windowed query makes result rows of its groups. */
record Projection(
        @Nullable Rollup rollup,
        GroupRows groupRows,
        @Nullable Expr having,
        @Nullable Ranking ranking,
        List<Expr> outputs) {

    /** The groups as its fold keeps them. */
    GroupRows foldRows() {
        return rollup == null ? groupRows : rollup.fine;
    }
}
