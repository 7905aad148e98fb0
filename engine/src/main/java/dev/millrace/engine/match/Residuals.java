package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Residuals, one for each shape. */
public final class Residuals {
    /** A use's notes: its fold; where a row that passes goes, as {@link Pages} has it; how often it was tested. */
    static final int OWNER = 0;

    static final int OUTCOME = 1;
    static final int COUNT = 2;
    private static final int NOTES = 3;
    private static final int LONGEST_CHAIN = 4;

    private final Slots<Residual> all = new Slots<>();
    private final Map<Residual.Shape, Residual> byShape = new LinkedHashMap<>();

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
                shape -> all.get(all.add(new Residual(all.next(), shape, constants.size() + NOTES))));
        if (residual.families.length == 0) {
            residual.families = Filters.operandsOf(Operator.AND, condition).stream()
                    .mapToInt(Exprs::familyOf)
                    .toArray();
        }
        int use = residual.addUse(constants);
        residual.setNote(use, OUTCOME, 0);
        residual.setNote(use, COUNT, 0);
        return (long) residual.id << Integer.SIZE | use;
    }

    /** Chains the conditions of an AND, so that each is tested with all others of its shape. Returns the first use. */
    long acquire(List<Expr> conditions, long owner) {
        int alone = Math.min(conditions.size(), LONGEST_CHAIN) - 1;
        long use = link(Filters.connect(Operator.AND, conditions.subList(alone, conditions.size())), owner, owner);
        for (int at = alone - 1; at >= 0; at--) {
            use = link(conditions.get(at), owner, WordList.word(idOf(use), (int) use) | Pages.DOUBT);
        }
        return use;
    }

    /** How often a use has been tested since the last call. */
    long takeCount(long use) {
        long count = get(idOf(use)).noteOf((int) use, COUNT);
        get(idOf(use)).setNote((int) use, COUNT, 0);
        return count;
    }

    /** Adds how often the conditions of each {@linkplain Exprs#familyOf family} have been tested since the last call. */
    void takeCounts(Int2LongOpenHashMap byFamily) {
        for (Residual residual : byShape.values()) {
            for (int family : residual.families) {
                byFamily.addTo(family, residual.testCount);
            }
            residual.testCount = 0;
        }
    }

    /** With the rest of its chain. */
    public void release(long use) {
        long next = get(idOf(use)).noteOf((int) use, OUTCOME);
        releaseOne(use);
        if ((next & Pages.DOUBT) != 0) {
            release((long) WordList.key(next & ~Pages.DOUBT) << Integer.SIZE | WordList.detail(next));
        }
    }

    private long link(Expr condition, long owner, long outcome) {
        long use = acquire(condition);
        get(idOf(use)).setNote((int) use, OWNER, owner);
        get(idOf(use)).setNote((int) use, OUTCOME, outcome);
        return use;
    }

    private void releaseOne(long use) {
        Residual residual = get(idOf(use));
        if (!residual.removeUse((int) use)) {
            byShape.remove(residual.shape);
            all.remove(residual.id);
        }
    }
}
