package dev.millrace.bench.mix;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A text expression. Constants are ASCII, and hold no quote and none of LIKE's wildcards. */
record Text(String sql, Function<Row, @Nullable String> value) implements Term {
    @Override
    public @Nullable String valueIn(Row row) {
        return value.apply(row);
    }

    Text lower() {
        return map("LOWER(%s)", text -> text.toLowerCase(Locale.ROOT));
    }

    /** A function of it, which stands for the {@code %s} of its SQL. */
    Text map(String form, Function<String, @Nullable String> function) {
        return new Text(form.replace("%s", sql), row -> {
            String text = valueIn(row);
            return text == null ? null : function.apply(text);
        });
    }

    /** The same for a function that gives a number. */
    Num toNumber(String form, ToDoubleFunction<String> function) {
        return new Num(form.replace("%s", sql), row -> {
            String text = valueIn(row);
            return text == null ? Double.NaN : function.applyAsDouble(text);
        });
    }

    /** The same for a condition. */
    Cond holds(String form, Predicate<String> condition) {
        return new Cond(form.replace("%s", sql), test("", condition).truth());
    }

    /** A condition that is true where Java finds a regular expression. */
    Cond finds(String form, String regex) {
        return holds(form, Pattern.compile(regex).asPredicate());
    }

    /** The pattern means the same to PostgreSQL and to Java. */
    Cond matches(String regex) {
        return finds("%s ~ '" + regex + "'", regex);
    }

    /** From 1. The delimiter is one character. */
    Text part(char delimiter, int number) {
        return map("SPLIT_PART(%s, '" + delimiter + "', " + number + ")", text -> {
            int start = 0;
            for (int passed = 1; passed < number; passed++) {
                start = text.indexOf(delimiter, start) + 1;
                if (start == 0) {
                    return "";
                }
            }
            int end = text.indexOf(delimiter, start);
            return text.substring(start, end < 0 ? text.length() : end);
        });
    }

    /** The pattern's first group. */
    Text captured(String regex) {
        Pattern pattern = Pattern.compile(regex);
        return map("SUBSTRING(%s FROM '" + regex + "')", text -> {
            Matcher matcher = pattern.matcher(text);
            return matcher.find() ? matcher.group(1) : null;
        });
    }

    Cond is(String constant) {
        return test(" = '" + constant + "'", constant::equals);
    }

    Cond among(List<String> constants) {
        return test(" IN ('" + String.join("', '", constants) + "')", Set.copyOf(constants)::contains);
    }

    Cond between(String low, String high) {
        return test(
                " BETWEEN '" + low + "' AND '" + high + "'",
                text -> low.compareTo(text) <= 0 && text.compareTo(high) <= 0);
    }

    Cond startsWith(String prefix) {
        return test(" LIKE '" + prefix + "%'", text -> text.startsWith(prefix));
    }

    Cond endsWith(String suffix) {
        return test(" LIKE '%" + suffix + "'", text -> text.endsWith(suffix));
    }

    Cond contains(String part) {
        return test(" LIKE '%" + part + "%'", text -> text.contains(part));
    }

    private Cond test(String rest, Predicate<String> holds) {
        return new Cond(sql + rest, row -> {
            String text = valueIn(row);
            return text == null ? Truth.UNKNOWN : Truth.of(holds.test(text));
        });
    }
}
