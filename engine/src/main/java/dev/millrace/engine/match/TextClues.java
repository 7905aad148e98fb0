package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import dev.millrace.sql.plan.Operator;
import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.Scalar;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Says with LIKE what a condition on a function of text implies of the text itself. */
final class TextClues {
    private static final Expr ESCAPE = new Expr.TextLiteral("\\");
    private static final Expr ZERO = new Expr.LongLiteral(0, ColumnType.BIGINT);
    private static final Expr ONE = new Expr.LongLiteral(1, ColumnType.BIGINT);

    private final Filters filters;

    TextClues(Filters filters) {
        this.filters = filters;
    }

    /** The condition is neither AND nor OR. */
    @Nullable
    Implied of(Expr condition) {
        Expr.Call search = Exprs.firstCall(condition, call -> sought(call) != null);
        Implied found = search == null ? null : ofSearch(condition, search);
        return found != null ? found : ofPiece(condition);
    }

    /**
     * A search that finds nothing has a known value, as STRPOS has 0. So a condition that is not TRUE of that value needs what is sought,
     * and one that is TRUE of every other value needs no more.
     */
    private @Nullable Implied ofSearch(Expr condition, Expr.Call search) {
        Scalar function = Scalar.of(search);
        Expr text = Scalar.argumentsOf(search).get(0);
        Expr ifAbsent = switch (function) {
            case STRPOS, REGEXP_COUNT -> ZERO;
            case STARTS_WITH, REGEXP_LIKE -> Literals.FALSE;
            case REPLACE, REGEXP_REPLACE -> text;
            case SPLIT_PART -> new Expr.TextLiteral("");
            default -> new Expr.NullLiteral(search.type());
        };
        if (mayHold(condition, search, new Expr.NullLiteral(search.type()))) {
            return null;
        }
        Implied found = found(search);
        if (found == null) {
            return null;
        }
        boolean isPlain = found.isExact() && asksWhether(condition, search);
        boolean holdsIfFound =
                !isPlain || mayHold(condition, search, search.type() == ColumnType.BOOLEAN ? Literals.TRUE : ONE);
        if (!mayHold(condition, search, ifAbsent)) {
            return new Implied(found.condition(), isPlain && holdsIfFound);
        }
        return holdsIfFound ? null : new Implied(filters.simplify(Filters.not(found.condition())), true);
    }

    /** Whether the condition is the same for every value but that of a search that finds nothing. */
    private static boolean asksWhether(Expr condition, Expr.Call search) {
        if (search.type() == ColumnType.BOOLEAN) {
            return condition.equals(search) || condition.equals(Filters.not(search));
        }
        return search.type() == ColumnType.BIGINT
                && condition instanceof Expr.Call call
                && call.operator().isComparison()
                && call.operands().get(0).equals(search)
                && call.operands().get(1) instanceof Expr.LongLiteral bound
                && (bound.value() == 0
                        || (bound.value() == 1
                                && (call.operator() == Operator.LESS || call.operator() == Operator.GREATER_OR_EQUAL)));
    }

    private boolean mayHold(Expr condition, Expr.Call search, Expr value) {
        Expr then = filters.simplify(Exprs.replace(condition, search, value));
        boolean differsFromItself = then instanceof Expr.Call call
                && call.operator().isComparison()
                && !call.operator().holdsFor(0)
                && call.operands().get(0).equals(call.operands().get(1));
        return !differsFromItself && (then.equals(Literals.TRUE) || !Literals.isLiteral(then));
    }

    /** The literal text or pattern that a call looks for, if it is such a call. */
    private static @Nullable String sought(Expr.Call call) {
        Scalar function = Scalar.calledBy(call);
        if (function == null
                || call.operands().size() < 3
                || !(call.operands().get(2) instanceof Expr.TextLiteral text)
                || text.value().isEmpty()) {
            return null;
        }
        Expr last = call.operands().get(call.operands().size() - 1);
        boolean seeks = switch (function) {
            case STRPOS, STARTS_WITH, REPLACE, REGEXP_LIKE, REGEXP_SUBSTR, REGEXP_REPLACE -> true;
            case REGEXP_COUNT -> last.equals(ONE);
            case SPLIT_PART -> last instanceof Expr.LongLiteral number && (number.value() > 1 || number.value() < -1);
            default -> false;
        };
        return seeks ? text.value() : null;
    }

    /** What a text has if the search finds something in it. */
    private static @Nullable Implied found(Expr.Call search) {
        List<Expr> given = Scalar.argumentsOf(search);
        String sought = ((Expr.TextLiteral) given.get(1)).value();
        if (Scalar.of(search).family != Scalar.Family.REGEX) {
            return new Implied(like(given.get(0), Scalar.of(search) == Scalar.STARTS_WITH, sought, false), true);
        }
        RegexOutline outline = RegexOutline.of(sought, ((Expr.TextLiteral) given.get(2)).value());
        RegexClues clues = RegexClues.of(outline);
        Expr text = outline.ignoresCase()
                ? new Expr.Call(Operator.LOWER, given.subList(0, 1), ColumnType.VARCHAR)
                : given.get(0);
        List<Expr> sets = clues.sets().stream()
                .map(words -> Filters.connect(
                        Operator.OR,
                        words.stream()
                                .map(word -> like(text, word.starts(), word.text(), word.ends()))
                                .toList()))
                .toList();
        return sets.isEmpty() ? null : new Implied(Filters.connect(Operator.AND, sets), clues.isExact());
    }

    /** A piece that is cut from a text equals a literal only if the text has that. */
    private static @Nullable Implied ofPiece(Expr condition) {
        if (!(condition instanceof Expr.Call test)
                || (test.operator() != Operator.EQUAL && test.operator() != Operator.IN)
                || !(test.operands().get(0) instanceof Expr.Call cut && cut.operator() == Operator.FUNCTION)) {
            return null;
        }
        Scalar function = Scalar.of(cut);
        List<Expr> given = Scalar.argumentsOf(cut);
        boolean starts = function == Scalar.LEFT
                || function == Scalar.RTRIM
                || (function == Scalar.SUBSTR && given.get(1).equals(ONE));
        boolean ends = function == Scalar.RIGHT || function == Scalar.LTRIM;
        boolean cuts = switch (function) {
            case SUBSTR, BTRIM, SPLIT_PART, REGEXP_SUBSTR -> true;
            default -> starts || ends;
        };
        List<Expr> any = new ArrayList<>();
        for (Expr candidate : test.operands().subList(1, test.operands().size())) {
            if (!cuts
                    || !(candidate instanceof Expr.TextLiteral text)
                    || text.value().isEmpty()) {
                return null;
            }
            any.add(like(given.get(0), starts, text.value(), ends));
        }
        return new Implied(Filters.connect(Operator.OR, any), false);
    }

    private static Expr like(Expr text, boolean starts, String part, boolean ends) {
        String escaped = part.replace("\\", "\\\\").replace("%", "\\%").replace("_", "\\_");
        Expr pattern = new Expr.TextLiteral((starts ? "" : "%") + escaped + (ends ? "" : "%"));
        return new Expr.Call(Operator.LIKE, List.of(text, pattern, ESCAPE), ColumnType.BOOLEAN);
    }
}
