package dev.millrace.engine;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Draws conditions that are wide, deep or both, from the forms that a planner may multiply out or copy. */
public final class Sprawl {
    /** {@code #} is a number. */
    private static final List<String> LEAVES = List.of(
            "k = #",
            "x > #",
            "f",
            "n IS NULL",
            "x * y < #",
            "x / y > #",
            "x > #.5 * y",
            "ABS(x - #) < 3",
            "POWER(x - #, 2) + POWER(y - #, 2) < 9",
            "LN(x) > #",
            "n NOT BETWEEN # AND m",
            "k IN (#, #, m, n + #)",
            "n % 7 IN (#, #)",
            "n IS DISTINCT FROM m + #",
            "t ~ 'a #'",
            "t ~* '^(ab|b#|/[ab]){2,3}a?$'",
            "t LIKE '%a#%'",
            "t BETWEEN 'a#' AND 'b#'",
            "STRPOS(t, 'b#') > 0",
            "LEFT(t, 2) IN ('a#', 'b#')",
            "t || u = 'a#'",
            "CAST(t AS BIGINT) > #",
            "COALESCE(n, m, #) > #",
            "NULLIF(k, #) < #",
            "GREATEST(x, y, z, #) > #",
            "x > CASE WHEN k = # THEN # WHEN f THEN y ELSE # END",
            "CASE k WHEN # THEN x WHEN # THEN y END * z > #");

    /** {@code $} is the condition inside, and {@code @} a leaf. */
    private static final List<String> NESTS = List.of(
            "($ OR @)",
            "($ AND @)",
            "(@ OR $)",
            "NOT ($ AND @)",
            "NOT (@ OR $)",
            "($) IS TRUE",
            "($) IS NOT FALSE",
            "($) IS NULL",
            "($) = (@)",
            "($) IS DISTINCT FROM (@)",
            "($) IN (@, @)",
            "($) BETWEEN (@) AND (@)",
            "COALESCE($, @)",
            "NULLIF($, @)",
            "CAST($ AS INT) + k > #",
            "x > CASE WHEN $ THEN # ELSE # END",
            "CASE WHEN @ THEN $ ELSE @ END");

    /** {@code $} is the number inside. */
    private static final List<String> NUMBERS = List.of(
            "($ + #)",
            "($ * y)",
            "ABS($ - #)",
            "SQRT($)",
            "COALESCE($, y)",
            "NULLIF($, #)",
            "LEAST($, z, #)",
            "CASE WHEN @ THEN $ ELSE z END",
            "CASE $ WHEN # THEN y END",
            "LENGTH(CAST($ AS VARCHAR) || t)");

    private static final List<String> ITEMS =
            List.of("@", "NOT (@ AND @)", "NOT (k = # AND @)", "NOT (k = # AND @ AND @)", "(@ OR @)", "(@ AND @)");

    private final Random random;
    private final List<String> leaves;

    /** Its conditions read {@code k INT, n BIGINT, m BIGINT, x DOUBLE, y DOUBLE, z DOUBLE, t VARCHAR, u VARCHAR, f BOOLEAN}. */
    public Sprawl(Random random) {
        this.random = random;
        leaves = someOf(LEAVES);
    }

    /** With about so many leaves. It may be past a limit of the language. */
    public String condition(int size) {
        int depth = Math.min(size, 1 + random.nextInt(60));
        return switch (random.nextInt(6)) {
            case 0, 1 -> list(size, itemOf(someOf(ITEMS)));
            case 2 -> nest(NESTS, nest(NESTS, fill("@"), depth), 1 + random.nextInt(2));
            case 3 -> nest(NESTS, list(size, itemOf(someOf(ITEMS))), depth);
            case 4 -> list(1 + size / depth, at -> "(" + condition(depth / 2 + 1) + ")");
            default -> list(1 + size / depth, at -> nest(NUMBERS, "x", depth) + fill(" > #"));
        };
    }

    private IntFunction<String> itemOf(List<String> forms) {
        return at -> fill(oneOf(forms));
    }

    private String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count)
                .mapToObj(item)
                .collect(Collectors.joining(random.nextInt(3) > 0 ? " AND " : " OR "));
    }

    private String nest(List<String> all, String innermost, int depth) {
        List<String> forms = someOf(all);
        String text = "(" + innermost + ")";
        for (int level = 0; level < depth; level++) {
            String form = oneOf(forms);
            int inside = form.indexOf('$');
            text = fill(form.substring(0, inside)) + text + fill(form.substring(inside + 1));
        }
        return text;
    }

    private String fill(String form) {
        return replaceEach(replaceEach(form, "@", mark -> oneOf(leaves)), "#", mark -> "" + random.nextInt(40));
    }

    private static String replaceEach(String text, String mark, UnaryOperator<String> filler) {
        String[] pieces = text.split(mark, -1);
        StringBuilder filled = new StringBuilder(pieces[0]);
        for (int at = 1; at < pieces.length; at++) {
            filled.append(filler.apply(mark)).append(pieces[at]);
        }
        return filled.toString();
    }

    /** Growth compounds where a few forms repeat. */
    private List<String> someOf(List<String> all) {
        return IntStream.range(0, 1 + random.nextInt(3))
                .mapToObj(at -> oneOf(all))
                .toList();
    }

    private String oneOf(List<String> all) {
        return all.get(random.nextInt(all.size()));
    }
}
