package dev.millrace.sql.planner;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Aggregate.Kind;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.CallContext;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks and builds a call of an aggregate function. */
final class Aggregates {
    private static final Expr.DoubleLiteral HALF = new Expr.DoubleLiteral(0.5);

    private Aggregates() {}

    /** What it is, or is mainly made of. Null if the name, which is in capitals, is no aggregate's. */
    static @Nullable Kind named(String function) {
        return switch (function) {
            case "COUNT",
                    "SUM",
                    "AVG",
                    "MIN",
                    "MAX",
                    "VAR_SAMP",
                    "VAR_POP",
                    "STDDEV_SAMP",
                    "STDDEV_POP",
                    "FIRST_VALUE",
                    "LAST_VALUE",
                    "PERCENTILE_CONT",
                    "PERCENTILE_DISC" -> Kind.valueOf(function);
            case "VARIANCE" -> Kind.VAR_SAMP;
            case "STDDEV" -> Kind.STDDEV_SAMP;
            case "FIRST", "MAX_BY", "MIN_BY" -> Kind.FIRST_VALUE;
            case "INCREASE", "TIME_WEIGHTED_AVG" -> Kind.SUM;
            case "LAST" -> Kind.LAST_VALUE;
            case "MEDIAN" -> Kind.PERCENTILE_CONT;
            default -> null;
        };
    }

    /** Whether this part of a statement calls any. */
    static boolean areIn(ParserRuleContext part) {
        return hasPart(part, each -> each instanceof CallContext && named(Tokens.keyword(each.start)) != null);
    }

    /** The tree may be too deep for recursion. */
    static boolean hasPart(ParserRuleContext part, Predicate<ParserRuleContext> wanted) {
        Deque<ParserRuleContext> unseen = new ArrayDeque<>(List.of(part));
        while (!unseen.isEmpty()) {
            ParserRuleContext next = unseen.pop();
            if (wanted.test(next)) {
                return true;
            }
            unseen.addAll(next.getRuleContexts(ParserRuleContext.class));
        }
        return false;
    }

    /** Refuses the clauses of a call that its function does not take. */
    static void checkClauses(String function, CallContext call) {
        if (call.star != null && !function.equals("COUNT")) {
            throw SqlErrors.bad(call.star, "only COUNT takes *");
        } else if (call.DISTINCT() != null && !Set.of("COUNT", "SUM", "AVG").contains(function)) {
            throw SqlErrors.bad(call.DISTINCT().getSymbol(), "only COUNT, SUM and AVG take DISTINCT");
        } else if (call.by != null
                && !Set.of("FIRST_VALUE", "FIRST", "LAST_VALUE", "LAST", "INCREASE")
                        .contains(function)) {
            throw SqlErrors.bad(call.by.start, "only FIRST_VALUE, LAST_VALUE and INCREASE take ORDER BY");
        } else if (call.by != null && call.by.nulls != null) {
            throw SqlErrors.bad(
                    call.by.nulls, "NULLS is not supported here: a record is left out if what it goes by is NULL");
        } else if (call.filter() != null && named(function) == null) {
            throw SqlErrors.bad(call.filter().start, "only an aggregate takes FILTER");
        }
        if ((call.over() != null) != function.equals("LAG")) {
            throw call.over() != null
                    ? SqlErrors.bad(
                            call.over().start, "OVER is supported only with LAG; for an aggregate, group by a window")
                    : SqlErrors.bad(call.start, "write LAG(value) OVER (PARTITION BY key ORDER BY time)");
        }
        boolean needsOrder = function.equals("PERCENTILE_CONT") || function.equals("PERCENTILE_DISC");
        if (needsOrder && call.withinGroup() == null) {
            throw SqlErrors.bad(call.start, "write " + function + "(0.95) WITHIN GROUP (ORDER BY value)");
        } else if (!needsOrder && call.withinGroup() != null) {
            throw SqlErrors.bad(call.withinGroup().start, "only PERCENTILE_CONT and PERCENTILE_DISC take WITHIN GROUP");
        }
    }

    static Aggregate call(Kind named, CallContext call, Function<ConditionContext, Expr> binder) {
        String function = Tokens.keyword(call.start);
        boolean picksByOrder = call.by != null && !function.equals("INCREASE");
        Kind kind =
                call.DISTINCT() != null ? Kind.valueOf(named + "_DISTINCT") : picksByOrder ? Kind.FIRST_VALUE : named;
        List<Expr> arguments = call.star != null
                ? List.of(Literals.TRUE)
                : call.condition().stream().map(binder).toList();
        boolean isOrdered = function.endsWith("_BY");
        Functions.checkArity(function, arguments, isOrdered ? 2 : 1, isOrdered ? 2 : 1, call.start);
        Expr argument = arguments.get(0);
        Expr.DoubleLiteral fraction = kind.isPercentile() ? HALF : null;
        if (call.withinGroup() != null) {
            fraction = fraction(argument, call.condition(0).start);
            argument = binder.apply(call.withinGroup().condition());
        }
        if (needsNumber(kind, argument)) {
            argument = Types.requireNumber(argument, function, call.start);
        }
        if (call.filter() != null) {
            Token place = call.filter().start;
            Expr condition =
                    Types.require(binder.apply(call.filter().condition()), ColumnType.BOOLEAN, "FILTER", place);
            argument = Calls.choose(List.of(condition), List.of(argument, Types.BARE_NULL), place);
        }
        if (isOrdered || picksByOrder) {
            ConditionContext written = call.by != null ? call.by.condition() : call.condition(1);
            Expr by = isOrdered ? arguments.get(1) : binder.apply(written);
            if (by.type() == ColumnType.VARCHAR) {
                throw SqlErrors.bad(written.start, function + " goes by a number or a time, not VARCHAR");
            }
            boolean takesGreatest = call.by != null
                    ? (named == Kind.LAST_VALUE) == (call.by.DESC() == null)
                    : function.equals("MAX_BY");
            argument = new Aggregate.Ordered(argument, by, takesGreatest).toExpr();
        }
        return new Aggregate(kind, argument, typeOf(kind, argument.type()), fraction);
    }

    private static Expr.DoubleLiteral fraction(Expr written, Token place) {
        if (Types.isNumber(written.type())
                && Types.cast(written, ColumnType.DOUBLE) instanceof Expr.DoubleLiteral fraction
                && fraction.value() >= 0
                && fraction.value() <= 1) {
            return fraction;
        }
        throw SqlErrors.bad(place, "a percentile's fraction must be a number from 0 to 1, such as 0.95");
    }

    private static boolean needsNumber(Kind kind, Expr argument) {
        return switch (kind) {
            case SUM,
                    LATER_SUM,
                    AVG,
                    SUM_DISTINCT,
                    AVG_DISTINCT,
                    VAR_SAMP,
                    VAR_POP,
                    STDDEV_SAMP,
                    STDDEV_POP,
                    PERCENTILE_CONT -> true;
            case PERCENTILE_DISC -> argument.type() != ColumnType.TIMESTAMP;
            case COUNT, COUNT_DISTINCT, MIN, MAX, FIRST_VALUE, LAST_VALUE, ROWS -> false;
        };
    }

    private static ColumnType typeOf(Kind kind, ColumnType argument) {
        return switch (kind) {
            case COUNT, COUNT_DISTINCT -> ColumnType.BIGINT;
            case SUM, LATER_SUM, SUM_DISTINCT -> Types.widened(argument);
            case AVG, AVG_DISTINCT, VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP, PERCENTILE_CONT -> ColumnType.DOUBLE;
            case MIN, MAX, FIRST_VALUE, LAST_VALUE, PERCENTILE_DISC, ROWS -> argument;
        };
    }
}
