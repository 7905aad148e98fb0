package dev.millrace.engine.match;

import dev.millrace.engine.expression.RandomRegexes;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/**
 * Filters of a few drawn shapes, each with constants of its own, and rows that fall on, beside and far from those constants. A shape
 * is SQL with {@code #} for an integer, {@code ~} for a double, {@code @} for a text and {@code $} for a pattern.
 */
final class RandomFilters {
    static final String COLUMNS =
            "k INT, n BIGINT, m BIGINT, x DOUBLE, y DOUBLE, z DOUBLE, t VARCHAR, u VARCHAR, f BOOLEAN";

    private static final long[] ODD_INTEGERS = {
        Long.MIN_VALUE,
        Long.MIN_VALUE + 1,
        Long.MIN_VALUE + 2,
        Long.MIN_VALUE + 3,
        Long.MIN_VALUE + 4,
        Long.MAX_VALUE,
        Long.MAX_VALUE - 1,
        1L << 53,
        (1L << 53) + 1,
        -(1L << 53) - 1,
        1L << 62,
        1L << 61,
        (1L << 61) + 1,
        3_037_000_500L,
        1L << 31,
        0,
        -1
    };
    private static final double[] ODD_DOUBLES = {
        0,
        Double.MIN_VALUE,
        Double.MAX_VALUE,
        Double.MIN_NORMAL,
        1e154,
        1.4e154,
        1e-200,
        1e300,
        0x1p300,
        0x1p-300,
        0x1p53,
        0x1p63,
        0.5
    };
    private static final String[] LETTERS = {
        "a", "a", "b", "b", "/", "B", "\0", "é", "\uFFFD", "\uD83D\uDE00", "\uD83D\uDE01"
    };
    private static final String[] STEMS = {"", "", "plant/north/line/", "plant/north/", "a".repeat(50)};

    private final Random random;
    private final boolean hasAnySpelling;
    private final int span;
    private final int oddOneIn;
    private final List<String> shapes = new ArrayList<>();

    RandomFilters(Random random) {
        this(random, false);
    }

    /** @param hasAnySpelling whether there are all the functions too, with {@code `} for a regular expression, and now and then a long text */
    RandomFilters(Random random, boolean hasAnySpelling) {
        this.random = random;
        this.hasAnySpelling = hasAnySpelling;
        span = new int[] {4, 30, 1000}[random.nextInt(3)];
        oddOneIn = new int[] {4, 30, 400}[random.nextInt(3)];
        for (int count = 1 + random.nextInt(random.nextBoolean() ? 2 : 20); count > 0; count--) {
            shapes.add(condition(random.nextInt(3)));
        }
    }

    String filter() {
        StringBuilder filter = new StringBuilder();
        String last = "0";
        for (char next : shapes.get(random.nextInt(shapes.size())).toCharArray()) {
            switch (next) {
                case '#' -> filter.append('(').append(integer()).append(')');
                case '~' -> {
                    last = "(" + real() + ")";
                    filter.append(last);
                }
                case '^' -> filter.append(last);
                case '@' -> filter.append('\'').append(text()).append('\'');
                case '$' -> filter.append('\'').append(pattern()).append('\'');
                case '`' ->
                    filter.append('\'').append(RandomRegexes.draw(random)).append('\'');
                default -> filter.append(next);
            }
        }
        return filter.toString();
    }

    void fill(ColumnBatch batch, int count) {
        batch.clear();
        for (int column = 0; column < batch.columnCount(); column++) {
            ColumnVector vector = batch.column(column);
            boolean hasNulls = random.nextInt(3) == 0;
            for (int row = 0; row < count; row++) {
                switch (vector.type) {
                    case INT -> vector.longs[row] = (int) integer();
                    case BOOLEAN -> vector.longs[row] = random.nextInt(2);
                    case DOUBLE -> vector.doubles[row] = real() + 0.0;
                    case VARCHAR -> vector.texts[row] = hasAnySpelling ? anyText() : text();
                    default -> vector.longs[row] = integer();
                }
                if (hasNulls && random.nextInt(8) == 0) {
                    vector.setNull(row);
                }
            }
        }
    }

    private String condition(int depth) {
        if (depth > 0) {
            String joint = pick(" AND ", " AND ", " OR ");
            return pick("(", "(", "(", "NOT (") + condition(depth - 1) + joint + condition(random.nextInt(depth))
                    + (random.nextInt(3) == 0 ? joint + condition(0) : "") + ")";
        }
        String not = pick("", "", "", " NOT");
        if (hasAnySpelling && random.nextInt(3) > 0) {
            return (not.isEmpty() ? "(" : "NOT (") + spelling() + ")";
        }
        return switch (random.nextInt(18)) {
            case 0 ->
                pick(
                        "k = #",
                        "n = #",
                        "t = @",
                        "x = ~",
                        "n % 7 = #",
                        "LOWER(t) = @",
                        "n & 3 = #",
                        "GREATEST(n / m, k) > #",
                        "LN(x) + y < ~",
                        "LEFT(t, 2) = @",
                        "SUBSTR(t, 2, k) >= @",
                        "x / y IS DISTINCT FROM ~",
                        "k = # AND x > ~",
                        "k = 1 AND n < #");
            case 1 -> integer(random.nextInt(2)) + not + pick(" IN (#, #, #)", " IN (#" + ", #".repeat(40) + ")");
            case 2 -> textual() + not + pick(" IN (@, @)", " BETWEEN @ AND @", " BETWEEN @ AND @", " LIKE u");
            case 3, 4 -> textual() + not + " LIKE $" + pick("", "", "", " ESCAPE '/'");
            case 5 -> textual() + comparison() + pick("@", "@", "u");
            case 6 -> pick(number(1), textual()) + " IS" + not + " NULL";
            case 7, 8 -> number(random.nextInt(2)) + not + " BETWEEN " + pick("~ AND ^ + 2", "# AND #", "~ AND ~");
            case 9 ->
                pick("(x - ~) * (x - ^) + POWER(y - ~, 2)", "ABS(x - ~)", "~ * x + ~ * y", "x / y", "n / m")
                        + comparison() + "~";
            case 16, 17 ->
                pick(
                                "x COMPARED ~ * y",
                                "y * ~ COMPARED x * ~",
                                "n COMPARED k * ~",
                                "n * # COMPARED m",
                                "ABS(x - y) COMPARED ~ * z",
                                "SQRT(POWER((x - ~) * ~, 2) + POWER(y - ~, 2)) COMPARED ~",
                                "ABS(x - ~) + ABS(COALESCE(y, ~) - ~) COMPARED ~",
                                "ABS(x / ~ - 1) * 100 COMPARED ~",
                                "ABS(n - #) COMPARED #",
                                "FLOOR(x / ~) COMPARED #",
                                "x * ~ + ~ COMPARED ~")
                        .replace(" COMPARED ", comparison());
            case 10 -> pick("f", "NOT f", "TRUE", "FALSE", "x > y", "n <> m", "1 / 0 > #", "x > NULL", "x < -0.0");
            case 11 -> pick("k", "n", "x", "y") + comparison() + pick("#", "~");
            case 12 -> number(2) + comparison() + number(1);
            default -> number(1 + random.nextInt(2)) + comparison() + pick("#", "~");
        };
    }

    private String spelling() {
        return switch (random.nextInt(8)) {
            case 0, 1 ->
                pick(
                                "REGEXP_LIKE(TEXT, `)",
                                "REGEXP_LIKE(TEXT, `)",
                                "REGEXP_LIKE(TEXT, `, 'i')",
                                "REGEXP_COUNT(TEXT, `) COMPARED " + pick("0", "1", "#"),
                                "REGEXP_SUBSTR(TEXT, `) " + pick("IS NOT NULL", "IS NULL", "= @"),
                                "REGEXP_REPLACE(t, `, @" + pick(")", ", 'g')") + " COMPARED " + pick("t", "@"))
                        .replace("TEXT", madeText())
                        .replace("COMPARED", comparison());
            case 2, 3 ->
                pick(
                                "STARTS_WITH(TEXT, @)",
                                "STRPOS(TEXT, @) COMPARED " + pick("0", "0", "1", "#"),
                                "REPLACE(t, @, @) COMPARED t",
                                "SPLIT_PART(TEXT, @, " + pick("1", "2", "-1", "-2", "#") + ") COMPARED ''",
                                "TEXT " + pick("LIKE $", "ILIKE $", "= @", "= @ || @", "IN (@, @)", "BETWEEN @ AND @"),
                                "TEXT IS DISTINCT FROM @",
                                "LENGTH(TEXT) - # COMPARED k")
                        .replace("TEXT", madeText())
                        .replace("COMPARED", comparison());
            case 4, 5 ->
                pick(
                                "ONE IS " + pick("TRUE", "FALSE", "NOT TRUE", "NOT FALSE", "UNKNOWN"),
                                "COALESCE(ONE, OTHER)",
                                "ONE = OTHER",
                                "CAST(ONE AS INT) + CAST(OTHER AS INT) COMPARED 1",
                                "CASE WHEN ONE THEN " + pick("1", "x", "n / m") + " WHEN OTHER THEN 2 END COMPARED 1",
                                "CASE WHEN ONE THEN OTHER ELSE " + pick("f", "TRUE", "NULL") + " END",
                                "CASE WHEN ONE THEN @ ELSE t END COMPARED @",
                                "NULLIF(" + pick("k, #", "t, @", "x, y", "n / m, #") + ") IS NULL")
                        .replace("COMPARED", comparison())
                        .replace("ONE", "(" + condition(random.nextInt(4) / 3) + ")")
                        .replace("OTHER", "(" + condition(0) + ")");
            default ->
                function(random.nextInt(4) == 0 ? function(real(0)) : real(random.nextInt(2)))
                        + comparison()
                        + pick("~", "~ / 10", "y");
        };
    }

    private String function(String value) {
        String whole = "CAST(" + value + " AS BIGINT)";
        return switch (random.nextInt(5)) {
            case 0, 1 ->
                pick(
                                "LN", "LOG10", "EXP", "CBRT", "SIGN", "TRUNC", "SIN", "COS", "TAN", "COT", "ASIN",
                                "ACOS", "ATAN", "SINH", "COSH", "TANH")
                        + "(" + value + pick(" - ~)", " * ~)", " / 9 - ~)");
            case 2 ->
                pick("GREATEST", "LEAST", "ATAN2", "LOG")
                        + pick("(" + value + ", ~)", "(~, " + value + ")", "(" + value + " - ~, y)");
            case 3 ->
                pick(
                        "(" + pick(whole, "n", "n - #") + pick(" & ", " | ", " << ", " >> ") + pick("#", "m", "3")
                                + ")",
                        "GREATEST(" + value + ", y, ~)",
                        "TRUNC(" + value + " - ~, " + pick("1", "-1", "k") + ")");
            default ->
                "CAST("
                        + pick(
                                "DATE_TRUNC('" + pick("second", "week", "year") + "', CAST(n * # AS TIMESTAMP))",
                                "EXTRACT(DOW FROM CAST(n AS TIMESTAMP) AT TIME ZONE 'Europe/Paris')",
                                "TO_TIMESTAMP(" + value + " + ~)",
                                "DATE_BIN(INTERVAL '7 ms', CAST(n - # AS TIMESTAMP), CAST(m AS TIMESTAMP))",
                                "CAST(n - # AS TIMESTAMP) + INTERVAL '" + random.nextInt(-30, 30) + " months'")
                        + " AS BIGINT)";
        };
    }

    private String madeText() {
        return random.nextBoolean()
                ? textual()
                : pick(
                        "TRIM(t)",
                        "LTRIM(t, @)",
                        "RTRIM(LOWER(t), 'a')",
                        "LEFT(t, #)",
                        "RIGHT(t, #)",
                        "SUBSTR(t, #, 3)",
                        "SUBSTR(t, 1, #)",
                        "SPLIT_PART(t, '/', #)",
                        "REPLACE(t, 'a', @)",
                        "LPAD(t, 5)",
                        "t || @ || t",
                        "CAST(n / m AS VARCHAR)",
                        "GREATEST(t, @)",
                        "COALESCE(t, @)");
    }

    /** A few are long enough for some functions to fault. */
    private String anyText() {
        return random.nextInt(500) > 0
                ? text()
                : "/ab".repeat(new int[] {45, 45, 200, 200, 700, 11_000}[random.nextInt(6)]) + text();
    }

    private String number(int depth) {
        return random.nextInt(3) == 0 ? integer(depth) : real(depth);
    }

    private String integer(int depth) {
        if (depth <= 0) {
            return pick("k", "n", "n", "m");
        }
        String value = integer(depth - 1);
        return switch (random.nextInt(7)) {
            case 0 -> pick("ABS(", "- (") + value + ")";
            case 1 -> "CAST(" + pick(real(depth - 1), value, "t", "f") + pick(" AS BIGINT)", " AS INT)");
            case 2 -> conditional(value, pick("#", "m"));
            case 3 -> "ROUND(" + value + pick(", 0)", ", -1)");
            default -> "(" + value + pick(" + ", " - ", " * ", " / ", " % ") + pick("#", "#", "3", integer(0)) + ")";
        };
    }

    private String real(int depth) {
        if (depth <= 0) {
            return pick("x", "x", "y", "z");
        }
        String value = real(depth - 1);
        return switch (random.nextInt(8)) {
            case 0, 1 -> pick("ABS(", "- (", "SQRT(", "FLOOR(", "CEIL(") + value + ")";
            case 2 ->
                pick("ROUND(" + value + pick(", 1)", ", -1)"), "POWER(" + value + pick(", 2)", ", 3)", ", ~)", ", y)"));
            case 3 -> conditional(value, pick("~", "y"));
            default ->
                "(" + value + pick(" + ", " - ", " * ", " / ", " % ") + pick("~", "~", "2.0", number(depth - 1)) + ")";
        };
    }

    private String textual() {
        return pick("t", "t", "t", "t", "u", "LOWER(t)", "COALESCE(u, 'a')", "(t || u)", "CAST(k AS VARCHAR)");
    }

    private String conditional(String value, String other) {
        return switch (random.nextInt(3)) {
            case 0 -> "COALESCE(" + value + ", " + other + ")";
            case 1 -> "NULLIF(" + value + ", " + other + ")";
            default ->
                "CASE WHEN " + condition(random.nextInt(6) / 5) + " THEN " + value
                        + pick(" END", " ELSE " + other + " END");
        };
    }

    private String comparison() {
        return pick(" < ", " <= ", " > ", " >= ", " < ", " > ", " = ", " <> ");
    }

    private long integer() {
        return random.nextInt(oddOneIn) == 0
                ? ODD_INTEGERS[random.nextInt(ODD_INTEGERS.length)]
                : random.nextInt(span) - span / 4;
    }

    /** Tenths, which round, and their neighbours. */
    private double real() {
        if (random.nextInt(oddOneIn) == 0) {
            return (random.nextBoolean() ? 1 : -1) * ODD_DOUBLES[random.nextInt(ODD_DOUBLES.length)];
        }
        double tenths = (random.nextInt(3 * span) - span / 2) / 10.0;
        return random.nextInt(8) > 0 ? tenths : random.nextBoolean() ? Math.nextUp(tenths) : Math.nextDown(tenths);
    }

    private String text() {
        return pick(STEMS) + letters(random.nextInt(10) == 0 ? 9 : 4);
    }

    private String pattern() {
        return pick(
                        text() + "%",
                        "%" + letters(4),
                        "%" + text() + "%",
                        text(),
                        text() + pick("%", "_", "%_%") + letters(3) + pick("", "%"),
                        "%%")
                + "a".repeat(random.nextInt(2));
    }

    private String letters(int most) {
        return random.ints(random.nextInt(most), 0, span < 10 ? 4 : LETTERS.length)
                .mapToObj(letter -> LETTERS[letter])
                .collect(Collectors.joining());
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
