package dev.millrace.engine.window;

import dev.millrace.sql.plan.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a windowed query makes result rows of its groups. */
record Projection(GroupRows groupRows, @Nullable Expr having, List<Expr> outputs) {}
