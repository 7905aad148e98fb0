package dev.millrace.server.postgres.read;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ReadPlan;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an answer takes from some rows, through any subqueries in between.
 *
 * @param columns those that it is made of
 * @param conditions a row that fails one of these cannot change it
 */
record Wanted(BitSet columns, List<Expr> conditions) {
    private static final int FIRST_KEY = Relation.WINDOW_END.index() + 1;

    /** A condition can double with each subquery that it is taken through. To leave one out only spares fewer notices. */
    private static final int MOST_NODES = 200;

    static Wanted allOf(ReadPlan plan) {
        BitSet all = new BitSet();
        all.set(0, plan.outputs().size());
        return new Wanted(all, List.of());
    }

    /** If this is of the plan's outputs, the same of the rows that it reads. */
    Wanted under(ReadPlan plan) {
        Wanted ranked =
                madeOf(plan.outputs().stream().map(ReadPlan.Named::value).toList());
        // A row that is left out above may still have taken another's place.
        boolean isCut = plan.offset() > 0 || plan.ranking().limit() != Long.MAX_VALUE;
        Wanted filtered = (isCut ? new Wanted(ranked.columns, List.of()) : ranked).and(plan.filter());
        return plan.groups() == null ? filtered : filtered.under(plan.groups().plan());
    }

    /** A group's row has two bounds, which stand for nothing here, then its keys and its aggregates. */
    private Wanted under(QueryPlan.Windowed groups) {
        int firstAggregate = FIRST_KEY + groups.keys().size();
        List<Expr> onKeys = conditions.stream()
                .filter(condition -> !Exprs.hasLeaf(
                        condition,
                        leaf -> leaf instanceof Expr.Input input
                                && (input.index() < FIRST_KEY || input.index() >= firstAggregate)))
                .toList();
        Stream<Expr> bounds = Stream.<Expr>generate(() -> new Expr.NullLiteral(Relation.WINDOW_END.type()))
                .limit(FIRST_KEY);
        Stream<Expr> rest = Stream.concat(
                groups.keys().stream(), groups.aggregates().stream().map(Aggregate::argument));
        return new Wanted(columns, onKeys)
                .madeOf(Stream.concat(bounds, rest).toList())
                .and(groups.filter());
    }

    private Wanted madeOf(List<Expr> values) {
        BitSet inputs = new BitSet();
        columns.stream().forEach(column -> Exprs.forEachInput(values.get(column), inputs::set));
        return new Wanted(
                inputs,
                conditions.stream()
                        .map(condition -> over(values, condition))
                        .filter(condition -> sizeOf(condition, MOST_NODES) <= MOST_NODES)
                        .toList());
    }

    private Wanted and(Expr filter) {
        return new Wanted(
                columns, Stream.concat(conditions.stream(), conjunctsOf(filter)).toList());
    }

    private static Expr over(List<Expr> values, Expr expr) {
        if (expr instanceof Expr.Call call) {
            return new Expr.Call(
                    call.operator(),
                    call.operands().stream()
                            .map(operand -> over(values, operand))
                            .toList(),
                    call.type());
        }
        return expr instanceof Expr.Input input ? values.get(input.index()) : expr;
    }

    /** It stops counting once it is past the most. */
    private static int sizeOf(Expr expr, int most) {
        int size = 1;
        List<Expr> operands = expr instanceof Expr.Call call ? call.operands() : List.of();
        for (int at = 0; at < operands.size() && size <= most; at++) {
            size += sizeOf(operands.get(at), most - size);
        }
        return size;
    }

    private static Stream<Expr> conjunctsOf(Expr filter) {
        return filter instanceof Expr.Call call && call.operator() == Operator.AND
                ? call.operands().stream().flatMap(Wanted::conjunctsOf)
                : Stream.of(filter);
    }
}
