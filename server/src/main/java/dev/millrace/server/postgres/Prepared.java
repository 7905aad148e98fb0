package dev.millrace.server.postgres;

import dev.millrace.server.postgres.wire.Field;
import dev.millrace.server.postgres.wire.PgType;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.syntax.Outline;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement that may have parameters. Their types, and the columns of its answer, are fixed when first worked out. */
final class Prepared {
    private static final Set<Integer> OPEN_OIDS = Set.of(0, 705);

    private final Outline outline;
    private final List<Integer> declared;
    private @Nullable List<PgType> types;
    private @Nullable List<Field> columns;

    Prepared(Outline outline, List<Integer> declared) {
        this.outline = outline;
        this.declared = declared;
    }

    static Prepared of(String text, List<Integer> declared) {
        Outline.Reader statements = new Outline.Reader(text);
        Outline only = statements.next();
        if (!statements.next().isEmpty()) {
            throw SqlState.SYNTAX_ERROR.because("only one statement can be prepared at a time");
        }
        return new Prepared(only, declared);
    }

    Outline outline() {
        return outline;
    }

    int parameterCount() {
        return Math.max(declared.size(), outline.parameters());
    }

    /** A parameter whose type is neither declared nor implied is text. */
    List<PgType> types(Supplier<Map<Integer, PgType>> implying) {
        if (types == null) {
            Map<Integer, PgType> implied = implying.get();
            types = IntStream.range(0, parameterCount())
                    .mapToObj(index -> isDeclared(index)
                            ? PgType.withOid(declared.get(index))
                            : implied.getOrDefault(index + 1, PgType.TEXT))
                    .toList();
        }
        return types;
    }

    boolean isDeclared(int index) {
        return index < declared.size() && !OPEN_OIDS.contains(declared.get(index));
    }

    /** A client need not ask for the columns again, and would misread rows that had others. */
    void checkColumns(List<Field> now) {
        if (columns != null && !columns.equals(now)) {
            throw SqlState.CACHED_PLAN_CHANGED.because(
                    "cached plan must not change result type: the columns of this prepared statement have changed; prepare it again");
        }
        columns = now;
    }
}
