package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Residuals, one for each shape. */
public final class Residuals {
    private final Slots<Residual> all = new Slots<>();
    private final Map<Residual.Shape, Residual> byShape = new HashMap<>();

    public static int idOf(long use) {
        return (int) (use >> Integer.SIZE);
    }

    public Residual get(int id) {
        return all.get(id);
    }

    /** Above every id. */
    int limit() {
        return all.limit();
    }

    /** Returns the residual's id (high half) and the use's. */
    public long acquire(Expr condition) {
        List<Expr> constants = new ArrayList<>();
        Residual residual = byShape.computeIfAbsent(
                Residual.shapeOf(condition, constants),
                shape -> all.get(all.add(new Residual(all.next(), shape, constants.size()))));
        return (long) residual.id << Integer.SIZE | residual.addUse(constants);
    }

    public void release(long use) {
        Residual residual = get(idOf(use));
        if (!residual.removeUse((int) use)) {
            byShape.remove(residual.shape);
            all.remove(residual.id);
        }
    }
}
