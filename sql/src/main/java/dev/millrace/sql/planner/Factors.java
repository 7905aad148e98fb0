package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.TableLookup;
import dev.millrace.sql.plan.ValueParts;
import java.util.List;
import java.util.stream.IntStream;

/** The numbers that tables give to a counter, such as a transformer's ratio or a price. Where one is missing, a sound reading becomes NULL. */
final class Factors {
    private Factors() {}

    /** The counter with 1 in place of each. */
    static Expr without(Expr counter) {
        if (!(counter instanceof Expr.Call call)) {
            return counter;
        }
        List<Expr> readings = ValueParts.readingsIn(call).toList();
        long joined =
                readings.stream().filter(each -> TableLookup.of(each) != null).count();
        if (joined == 0) {
            return call;
        } else if (joined == readings.size()) {
            return switch (call.type()) {
                case DOUBLE -> new Expr.DoubleLiteral(1);
                case INT, BIGINT -> new Expr.LongLiteral(1, call.type());
                default -> call;
            };
        }
        List<Expr> operands = IntStream.range(0, call.operands().size())
                .mapToObj(place -> ValueParts.isCondition(call, place)
                        ? call.operands().get(place)
                        : without(call.operands().get(place)))
                .toList();
        return new Expr.Call(call.operator(), operands, call.type());
    }
}
