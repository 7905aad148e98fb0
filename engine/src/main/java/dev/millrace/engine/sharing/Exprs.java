package dev.millrace.engine.sharing;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Scalar;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks over expressions. */
public final class Exprs {
    private Exprs() {}

    public static void forEachInput(Expr expr, IntConsumer action) {
        if (expr instanceof Expr.Input input) {
            action.accept(input.index());
        } else if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                forEachInput(operand, action);
            }
        }
    }

    public static void collectInputs(Expr expr, Collection<Expr.Input> into) {
        if (expr instanceof Expr.Input input) {
            into.add(input);
        } else if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                collectInputs(operand, into);
            }
        }
    }

    /** Whether any of its inputs and literals passes the test. */
    public static boolean hasLeaf(Expr expr, Predicate<Expr> test) {
        if (!(expr instanceof Expr.Call call)) {
            return test.test(expr);
        }
        for (Expr operand : call.operands()) {
            if (hasLeaf(operand, test)) {
                return true;
            }
        }
        return false;
    }

    /** In columns, literals and operators. */
    public static int sizeOf(Expr expr) {
        int size = 1;
        if (expr instanceof Expr.Call call) {
            for (Expr operand : call.operands()) {
                size += sizeOf(operand);
            }
        }
        return size;
    }

    /** The outermost call that passes the test, and of those the leftmost. */
    public static Expr.@Nullable Call firstCall(Expr expr, Predicate<Expr.Call> test) {
        if (!(expr instanceof Expr.Call call)) {
            return null;
        }
        Expr.Call found = test.test(call) ? call : null;
        for (int i = 0; found == null && i < call.operands().size(); i++) {
            found = firstCall(call.operands().get(i), test);
        }
        return found;
    }

    /** With another expression wherever it has this part. */
    public static Expr replace(Expr expr, Expr part, Expr other) {
        if (expr.equals(part)) {
            return other;
        }
        return expr instanceof Expr.Call call
                ? new Expr.Call(
                        call.operator(),
                        call.operands().stream()
                                .map(operand -> replace(operand, part, other))
                                .toList(),
                        call.type())
                : expr;
    }

    /** A hash that leaves out the literals, but for the names of functions. */
    public static int familyOf(Expr value) {
        if (!(value instanceof Expr.Call call)) {
            return value instanceof Expr.Input input ? HashCommon.mix(input.index() + 1) : 0;
        }
        Scalar function = Scalar.calledBy(call);
        int hash = (function == null ? call.operator().name() : function.name()).hashCode();
        for (Expr operand : call.operands()) {
            hash = HashCommon.mix(31 * hash + familyOf(operand));
        }
        return hash;
    }

    /** A hash that is the same in every JVM, which a record's own is not. Partitions, and so stored state, rest on it. */
    public static long mix(long hash, Expr expr) {
        if (expr instanceof Expr.Call call) {
            long mixed = mix(hash, call.operator().name().hashCode());
            for (Expr operand : call.operands()) {
                mixed = mix(mixed, operand);
            }
            return mixed;
        } else if (expr instanceof Expr.Input input) {
            return mix(hash, ~input.index());
        } else if (expr instanceof Expr.LongLiteral literal) {
            return mix(hash, literal.value());
        } else if (expr instanceof Expr.DoubleLiteral literal) {
            return mix(hash, Double.doubleToLongBits(literal.value()));
        }
        return mix(
                hash, expr instanceof Expr.TextLiteral literal ? literal.value().hashCode() : 0);
    }

    static long mix(long hash, long value) {
        return HashCommon.murmurHash3(31 * hash + value + 1);
    }
}
