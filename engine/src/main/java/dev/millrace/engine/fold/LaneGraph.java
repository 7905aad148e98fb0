package dev.millrace.engine.fold;

import dev.millrace.engine.Lane;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.PredicateIndex;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.engine.sharing.FoldIdentity;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.engine.table.Joins;
import dev.millrace.records.Limits;
import dev.millrace.sql.plan.Expr;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The folds of one stream and lane. */
final class LaneGraph {
    private final Lane lane;
    private final PredicateIndex index;
    private final Slots<Template> templates = new Slots<>();
    private final Map<FoldShape, Template> templatesByShape = new HashMap<>();

    /** For each column of the record row, how many expressions read it. */
    private final int[] columnUses = new int[Limits.COLUMNS + 1];

    private int statesThatNeedOrder;
    private int matchingCount;

    LaneGraph(Lane lane) {
        this.lane = lane;
        // An alert writes each of its rows anyway, so a ladder would save it nothing.
        index = new PredicateIndex(lane.hasWindows());
    }

    SharedFold add(FoldIdentity identity, Expr filter, FoldShape shape) {
        Template template = templatesByShape.get(shape);
        if (template == null) {
            template = new Template(templates.next(), lane, shape);
            templates.add(template);
            templatesByShape.put(shape, template);
            countUses(shape, 1);
        }
        countUses(filter, 1);
        int slot = template.folds.next();
        SharedFold fold = new SharedFold(identity, template, slot);
        template.folds.add(fold);
        resume(fold, filter);
        return fold;
    }

    /** Takes the filter that the fold was added with. */
    void remove(SharedFold fold, Expr filter) {
        Template template = fold.template;
        if (fold.isMatching) {
            suspend(fold);
        }
        countUses(filter, -1);
        template.folds.remove(fold.slot);
        if (template.folds.isEmpty()) {
            templates.remove(template.id);
            templatesByShape.remove(template.shape);
            countUses(template.shape, -1);
        }
    }

    void resume(SharedFold fold, Expr filter) {
        fold.terms = index.add(filter, fold.template.id, fold.slot);
        fold.isMatching = true;
        matchingCount++;
    }

    void suspend(SharedFold fold) {
        index.remove(Objects.requireNonNull(fold.terms));
        fold.template.takeOffLadder(fold.slot);
        fold.terms = null;
        fold.isMatching = false;
        matchingCount--;
    }

    boolean isMatching() {
        return matchingCount > 0;
    }

    boolean isEmpty() {
        return templates.isEmpty();
    }

    boolean needsOrder() {
        return statesThatNeedOrder > 0;
    }

    void markColumnsRead(boolean[] wanted) {
        for (int column = 0; column < wanted.length; column++) {
            wanted[column] |= columnUses[column] > 0;
        }
    }

    void fold(RowBlock block, Destination into, FoldWorkspace work) {
        index.match(block.batch, block.rows, block.count, work.matching, new MatchSink() {
            @Override
            public void matched(int template, int[] rows, int[] slots, int count) {
                into.add(templates.get(template), block, rows, slots, count);
            }

            @Override
            public void putOnLadder(int template, int slot, int looserSlot) {
                templates.get(template).putOnLadder(slot, looserSlot);
            }

            @Override
            public void takeOffLadder(int template, int slot) {
                templates.get(template).takeOffLadder(slot);
            }

            @Override
            public void faulted(int template, int slot, long faults) {
                into.addFaults(templates.get(template), slot, block.acceptedAt, faults);
            }

            @Override
            public void charge(int template, int slot, long units) {
                work.workBlame.charge(templates.get(template), slot, units);
            }
        });
    }

    private void countUses(FoldShape shape, int change) {
        shape.expressions().forEach(expr -> countUses(expr, change));
        shape.states().forEach(state -> statesThatNeedOrder += state.kind().dependsOnOrder() ? change : 0);
    }

    private void countUses(Expr expr, int change) {
        Exprs.forEachInput(expr, column -> {
            if (!Joins.isJoined(column)) {
                columnUses[column] += change;
            }
        });
    }
}
