package dev.millrace.sql.planner;

import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.RowPattern;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser.CallContext;
import dev.millrace.sql.syntax.SqlParser.ConditionContext;
import dev.millrace.sql.syntax.SqlParser.NameContext;
import dev.millrace.sql.syntax.SqlParser.ReferenceContext;
import dev.millrace.sql.syntax.SqlParser.TestedContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Resolves the names, navigations and aggregates in one expression of DEFINE or MEASURES. */
final class PatternScope implements Resolver {
    /** For a measure, which has no row in hand. */
    static final long NO_VARIABLE = 0;

    private static final Set<String> NAVIGATIONS = Set.of("FIRST", "LAST", "PREV");
    private static final Set<String> AGGREGATES = Set.of(
            "COUNT",
            "SUM",
            "AVG",
            "MIN",
            "MAX",
            "MIN_BY",
            "MAX_BY",
            "VARIANCE",
            "VAR_SAMP",
            "VAR_POP",
            "STDDEV",
            "STDDEV_SAMP",
            "STDDEV_POP");

    private final FromClause from;
    private final PatternParts parts;
    private final PatternRow row;
    private final long defined;

    /** The navigation or aggregate whose arguments are being bound, and the variables that they have named. */
    private @Nullable Token inside;

    private long named;

    /** @param defined the variable whose condition it is */
    PatternScope(FromClause from, PatternParts parts, PatternRow row, long defined) {
        this.from = from;
        this.parts = parts;
        this.row = row;
        this.defined = defined;
    }

    @Override
    public Flavours flavours() {
        return from.scope.flavours();
    }

    @Override
    public Expr resolve(ReferenceContext reference, Clause clause) {
        Name name = Tokens.name(reference.columnName);
        Expr column = from.sources.find(name, reference.start);
        if (column == null || from.columns.isWindowBound(column)) {
            throw SqlErrors.bad(reference.start, "unknown column " + SqlErrors.quote(name.written()));
        }
        return ofRow(column, reference.qualifier, reference.start);
    }

    @Override
    public Expr aggregate(Aggregate aggregate, Token place) {
        return row.tallied(new RowPattern.Total(leave(), aggregate), place);
    }

    @Override
    public @Nullable Expr ownCall(CallContext call, Function<ConditionContext, Expr> binder) {
        String function = Tokens.keyword(call.start);
        if (NAVIGATIONS.contains(function)) {
            return navigate(call, binder);
        } else if (AGGREGATES.contains(function)) {
            return total(call, binder);
        } else if (function.equals("CLASSIFIER")) {
            checkPlain(call, 0, 0);
            return ofRow(PatternRow.CLASSIFIER, null, call.start);
        }
        String remedy = switch (function) {
            case "NEXT" -> "give that row a variable, and use PREV in its condition";
            case "LAG" -> "use PREV";
            case "MATCH_NUMBER" -> "tell matches apart by the time of their first rows";
            case "FIRST_VALUE", "LAST_VALUE" -> "use FIRST or LAST";
            default ->
                Aggregates.named(function) == null
                        ? null
                        : "use COUNT, SUM, AVG, MIN, MAX, MIN_BY, MAX_BY, VARIANCE or STDDEV";
        };
        if (remedy != null) {
            throw SqlErrors.bad(call.start, function + " is not supported in MATCH_RECOGNIZE; " + remedy);
        }
        return null;
    }

    /** Outside a call, a value is that of the variable's last row. */
    private Expr ofRow(Expr value, @Nullable NameContext variable, Token place) {
        long variables = variable == null ? RowPattern.ALL_VARIABLES : parts.setOf(variable);
        if (inside == null) {
            return edge(new RowPattern.Edge(variables, value, true, 0), place);
        } else if (named != NO_VARIABLE && named != variables) {
            throw SqlErrors.bad(
                    place,
                    "the columns in one " + Tokens.keyword(inside)
                            + " must all have the same pattern variable, or all have none");
        }
        named = variables;
        return value;
    }

    private Expr navigate(CallContext call, Function<ConditionContext, Expr> binder) {
        int distance = 0;
        CallContext edge = call;
        if (Tokens.keyword(call.start).equals("PREV")) {
            distance = offsetOf(call, 1, binder);
            edge = call.condition(0) instanceof TestedContext tested
                            && tested.test() == null
                            && tested.value() instanceof CallContext inner
                            && Set.of("FIRST", "LAST").contains(Tokens.keyword(inner.start))
                    ? inner
                    : null;
        }
        int offset = edge == null ? 0 : offsetOf(edge, 0, binder);
        enter(call);
        Expr written = binder.apply((edge == null ? call : edge).condition(0));
        if (distance > 0 && !PatternRow.needsNoMatch(written)) {
            throw SqlErrors.bad(call.start, "CLASSIFIER cannot be used in PREV; write LAST(CLASSIFIER(), 1)");
        }
        Expr value = distance == 0
                ? written
                : flavours().likeAll(row.lagged(written, distance, call.start), List.of(written));
        boolean isLast = edge == null || Tokens.keyword(edge.start).equals("LAST");
        return edge(new RowPattern.Edge(leave(), value, isLast, offset), call.start);
    }

    private Expr edge(RowPattern.Edge edge, Token place) {
        boolean isRowInHand = edge.isLast() && edge.offset() == 0 && (edge.variables() & defined) != 0;
        return isRowInHand ? edge.argument() : flavours().likeAll(row.tallied(edge, place), List.of(edge.argument()));
    }

    private Expr total(CallContext call, Function<ConditionContext, Expr> binder) {
        Aggregates.checkClauses(Tokens.keyword(call.start), call);
        if (call.DISTINCT() != null) {
            throw SqlErrors.bad(call.DISTINCT().getSymbol(), "DISTINCT is not supported in MATCH_RECOGNIZE");
        }
        enter(call);
        named = call.variable == null ? NO_VARIABLE : parts.setOf(call.variable);
        List<Expr> written = new ArrayList<>();
        Aggregate aggregate = Aggregates.call(
                Objects.requireNonNull(Aggregates.named(Tokens.keyword(call.start))), call, binder.andThen(expr -> {
                    written.add(expr);
                    return expr;
                }));
        Expr total = aggregate(aggregate, call.start);
        return aggregate.kind().isCount() ? total : flavours().likeAll(total, written.subList(0, 1));
    }

    private void enter(CallContext call) {
        if (inside != null) {
            throw SqlErrors.bad(
                    call.start, Tokens.keyword(call.start) + " cannot be used inside " + Tokens.keyword(inside));
        }
        inside = call.start;
        named = NO_VARIABLE;
    }

    /** Gives the variables whose rows the call is over. */
    private long leave() {
        inside = null;
        return named == NO_VARIABLE ? RowPattern.ALL_VARIABLES : named;
    }

    private static int offsetOf(CallContext call, int otherwise, Function<ConditionContext, Expr> binder) {
        checkPlain(call, 1, 2);
        if (call.condition().size() == 1) {
            return otherwise;
        }
        Token place = call.condition(1).start;
        if (!(binder.apply(call.condition(1)) instanceof Expr.LongLiteral rows)
                || !Types.isInteger(rows.type())
                || rows.value() < 0) {
            throw SqlErrors.bad(
                    place, "the offset of " + Tokens.keyword(call.start) + " must be a whole number from 0, such as 2");
        } else if (rows.value() > Limits.PATTERN_OFFSET) {
            throw SqlErrors.pastLimit(place, Limits.PATTERN_OFFSET, "rows in the offset of FIRST, LAST or PREV");
        }
        return (int) rows.value();
    }

    private static void checkPlain(CallContext call, int fewest, int most) {
        int count = call.condition().size();
        // The name and the parentheses, then the arguments and their commas.
        if (count < fewest || count > most || call.getChildCount() != 3 + Math.max(0, 2 * count - 1)) {
            String function = Tokens.keyword(call.start);
            throw SqlErrors.bad(
                    call.start,
                    "write " + function + (most == 0 ? "()" : "(value) or " + function + "(value, offset)"));
        }
    }
}
