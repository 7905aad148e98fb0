package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Flavour;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.ValueContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Finds how much of a computed interval is days, which pass on a zone's calendar. The interval's own value is only its length. */
record CalendarDays(Function<ParserRuleContext, Expr> binder, Flavours flavours) {
    private static final Expr NONE = Scalars.integer(0);
    private static final Set<String> PICKERS = Set.of("COALESCE", "NULLIF", "GREATEST", "LEAST");

    /**
     * In milliseconds. Null if no interval as written or sent goes into the value. A column, or the difference of two times, is elapsed time.
     */
    @Nullable
    Expr in(ValueContext interval) {
        Span span = Span.of(interval);
        if (span != null) {
            return Scalars.integer(span.daysMs());
        } else if (interval instanceof SqlParser.ParameterContext) {
            return flavours.daysIn(binder.apply(interval));
        } else if (interval instanceof SqlParser.PostfixCastContext cast && isInterval(cast.type())) {
            return in(cast.value());
        } else if (interval instanceof SqlParser.CastContext cast
                && isInterval(cast.type())
                && cast.condition() instanceof SqlParser.TestedContext tested) {
            return in(tested.value());
        } else if (interval instanceof SqlParser.ParenthesizedContext inner
                && inner.condition() instanceof SqlParser.TestedContext tested) {
            return in(tested.value());
        } else if (interval instanceof SqlParser.SignedContext signed) {
            Expr days = in(signed.value());
            return days == null || signed.sign.getText().equals("+") ? days : Calls.negate(days);
        } else if (interval instanceof SqlParser.ChoiceContext choice) {
            return inChoice(choice);
        } else if (interval instanceof SqlParser.CallContext call && PICKERS.contains(Tokens.keyword(call.start))) {
            return inPickOf(call);
        }
        return interval instanceof SqlParser.ArithmeticContext arithmetic ? inResultOf(arithmetic) : null;
    }

    private @Nullable Expr inChoice(SqlParser.ChoiceContext choice) {
        List<ConditionContext> values = Stream.concat(
                        choice.branch().stream().map(branch -> branch.then), Stream.ofNullable(choice.otherwise))
                .toList();
        List<Expr> days = inEach(values);
        if (days == null || !(binder.apply(choice) instanceof Expr.Call chosen)) {
            return null;
        }
        List<Expr> conditions = IntStream.range(0, choice.branch().size())
                .mapToObj(branch -> chosen.operands().get(2 * branch))
                .toList();
        return Calls.choose(conditions, days.subList(0, conditions.size() + 1), choice.start);
    }

    /** Such a function gives the first of its arguments that is as long as its result. */
    private @Nullable Expr inPickOf(SqlParser.CallContext call) {
        List<Expr> days = inEach(call.condition());
        if (days == null) {
            return null;
        }
        Expr picked = binder.apply(call);
        List<Expr> conditions = call.condition().stream()
                .map(argument -> Comparisons.compare(Operator.EQUAL, picked, binder.apply(argument), call.start))
                .toList();
        return Calls.choose(conditions, days, call.start);
    }

    /** With a 0 after them, for none. Null if that is so of each. */
    private @Nullable List<Expr> inEach(List<ConditionContext> values) {
        List<Expr> days = new ArrayList<>();
        boolean hasAny = false;
        for (ConditionContext value : values) {
            Expr own = value instanceof SqlParser.TestedContext tested ? in(tested.value()) : null;
            hasAny |= own != null;
            days.add(own == null ? NONE : own);
        }
        days.add(NONE);
        return hasAny ? days : null;
    }

    private boolean isLength(ValueContext value) {
        Expr bound = binder.apply(value);
        return Types.isInteger(bound.type()) && flavours.of(bound) == Flavour.INTERVAL;
    }

    private static boolean isInterval(SqlParser.TypeContext type) {
        return TypeNames.flavourOf(type) == Flavour.INTERVAL;
    }

    private @Nullable Expr inResultOf(SqlParser.ArithmeticContext arithmetic) {
        Operator operator = Calls.arithmeticSpelt(arithmetic.operator);
        Expr left = in(arithmetic.left);
        Expr right = in(arithmetic.right);
        if (operator == Operator.MULTIPLY && (left == null) != (right == null)) {
            left = left == null ? binder.apply(arithmetic.left) : left;
            right = right == null ? binder.apply(arithmetic.right) : right;
        } else if (operator == Operator.DIVIDE && right == null) {
            right = binder.apply(arithmetic.right);
        } else if (operator != Operator.ADD && operator != Operator.SUBTRACT) {
            return null;
        } else if ((left == null) != (right == null) && isLength(left == null ? arithmetic.left : arithmetic.right)) {
            left = left == null ? NONE : left;
            right = right == null ? NONE : right;
        }
        if (left == null || right == null) {
            return null;
        }
        Expr days = Calls.arithmetic(operator, left, right, arithmetic.operator);
        return operator == Operator.DIVIDE || days.type() == ColumnType.DOUBLE
                ? whole(days, arithmetic.operator)
                : days;
    }

    /** The rest of a day passes as hours do. */
    private static Expr whole(Expr daysMs, Token place) {
        Expr day = Scalars.integer(Span.DAY_MS);
        Expr count = Calls.arithmetic(Operator.DIVIDE, Types.cast(daysMs, ColumnType.BIGINT), day, place);
        return Calls.arithmetic(Operator.MULTIPLY, count, day, place);
    }
}
