package dev.millrace.sql.planner;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Regex;
import dev.millrace.sql.plan.Scalar;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.Token;

/** Checks and builds the functions of regular expressions. */
final class Regexes {
    private static final Expr NO_FLAGS = new Expr.TextLiteral("");
    private static final Expr ONE = Scalars.integer(1);

    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\[1-9]");

    private Regexes() {}

    /** Takes the arguments in PostgreSQL's order. */
    static Expr call(Scalar function, List<Expr> arguments, Token place) {
        List<Expr> all = new ArrayList<>(
                switch (function) {
                    case REGEXP_LIKE -> Scalars.withDefaults(arguments, 3, place, NO_FLAGS);
                    case REGEXP_COUNT -> Scalars.withDefaults(arguments, 4, place, ONE, NO_FLAGS);
                    case REGEXP_REPLACE -> Scalars.withDefaults(arguments, 4, place, NO_FLAGS);
                    default -> Scalars.withDefaults(arguments, 6, place, ONE, ONE, NO_FLAGS, Scalars.integer(0));
                });
        Expr flags = all.remove(all.size() - (function == Scalar.REGEXP_SUBSTR ? 2 : 1));
        if (function != Scalar.REGEXP_REPLACE
                && Scalars.constant(flags, "flags", place).contains("g")) {
            throw SqlErrors.bad(place, "only REGEXP_REPLACE takes the flag g");
        }
        all.set(1, faithful(all.get(1), flags, function != Scalar.REGEXP_LIKE, readsGroups(function, all), place));
        all.add(2, flags);
        return Scalars.checked(function, all, place);
    }

    /** One of {@code ~}, {@code ~*}, {@code !~} and {@code !~*}. */
    static Expr match(Expr text, Expr pattern, Token symbol) {
        Expr flags = symbol.getText().endsWith("*") ? new Expr.TextLiteral("i") : NO_FLAGS;
        Expr matches = call(Scalar.REGEXP_LIKE, List.of(text, pattern, flags), symbol);
        return symbol.getText().startsWith("!") ? Calls.not(matches, symbol) : matches;
    }

    /** The first group of the first match, or all of the match if there are no groups. */
    static Expr substring(Expr text, Expr pattern, Token place) {
        Expr.TextLiteral spelt = faithful(pattern, NO_FLAGS, true, true, place);
        Expr group = Scalars.integer(Math.min(1, new Regex(spelt.value(), "").groups()));
        return Scalars.checked(Scalar.REGEXP_SUBSTR, List.of(text, spelt, NO_FLAGS, ONE, ONE, group), place);
    }

    /** The last argument, once the flags are taken out, is the group or the replacement. */
    private static boolean readsGroups(Scalar function, List<Expr> arguments) {
        Expr last = arguments.get(arguments.size() - 1);
        return function == Scalar.REGEXP_SUBSTR
                ? !last.equals(Scalars.integer(0))
                : function == Scalar.REGEXP_REPLACE
                        && !(last instanceof Expr.TextLiteral text
                                && !GROUP_REFERENCE.matcher(text.value()).find());
    }

    private static Expr.TextLiteral faithful(Expr pattern, Expr flags, boolean locates, boolean captures, Token place) {
        try {
            return new Expr.TextLiteral(Regex.faithful(
                    Scalars.constant(pattern, "pattern", place),
                    Scalars.constant(flags, "flags", place),
                    locates,
                    captures));
        } catch (IllegalArgumentException mistake) {
            throw SqlErrors.bad(place, String.valueOf(mistake.getMessage()));
        }
    }
}
