package dev.millrace.bench.mix;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A text expression. Constants are ASCII, and hold no quote and none of LIKE's wildcards. */
record Text(String sql, Function<Row, @Nullable String> value) implements Term {
    @Override
    public @Nullable String valueIn(Row row) {
        return value.apply(row);
    }

    Text lower() {
        return new Text("LOWER(" + sql + ")", row -> {
            String text = valueIn(row);
            return text == null ? null : text.toLowerCase(Locale.ROOT);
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
