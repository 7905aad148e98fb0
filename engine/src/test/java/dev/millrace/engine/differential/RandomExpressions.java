package dev.millrace.engine.differential;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Draws well-typed expressions. SQLite differs from Millrace on overflow, so its text wraps arithmetic in the functions
 * {@code int64} and {@code finite} that {@link SqliteReference} supplies.
 */
final class RandomExpressions {
    enum Kind {
        INTEGER,
        DOUBLE,
        BOOLEAN,
        TEXT
    }

    private final SplittableRandom random;
    private final Map<Kind, List<Sql>> leaves;

    /** The leaves are columns, or a group's keys and aggregates. A kind that has none uses literals. */
    RandomExpressions(SplittableRandom random, Map<Kind, List<Sql>> leaves) {
        this.random = random;
        this.leaves = leaves;
    }

    Kind anyKind() {
        return pick(List.of(Kind.values()));
    }

    Kind numberKind() {
        return random.nextBoolean() ? Kind.INTEGER : Kind.DOUBLE;
    }

    Sql draw(Kind kind, int depth) {
        if (depth <= 0) {
            return random.nextInt(4) == 0 ? literal(kind) : leaf(kind);
        }
        int below = random.nextInt(depth);
        if (random.nextInt(5) == 0) {
            return conditional(kind, below);
        }
        return switch (kind) {
            case INTEGER -> integer(below);
            case DOUBLE -> real(below);
            case BOOLEAN -> condition(below);
            case TEXT -> text(below);
        };
    }

    Sql leaf(Kind kind) {
        return leaves.containsKey(kind) ? pick(leaves.get(kind)) : literal(kind);
    }

    /** A leaf against constants, which is what the engine's predicate index handles. */
    Sql indexable() {
        Kind kind = anyKind();
        return switch (random.nextInt(6)) {
            case 0 -> Sql.of("? IN (?, ?, ?)", leaf(kind), literalFor(kind), literalFor(kind), literalFor(kind));
            case 1 -> Sql.of("? BETWEEN ? AND ?", leaf(kind), literalFor(kind), literalFor(kind));
            case 2 -> Sql.of("? ? ?", literalFor(kind), comparison(), leaf(kind));
            case 3 -> Sql.of("? ? ?", leaf(kind), comparison(), literalFor(kind));
            default -> Sql.of("? = ?", leaf(kind), literalFor(kind));
        };
    }

    private Sql conditional(Kind kind, int depth) {
        Sql first = draw(kind, depth);
        Sql second = draw(kind, depth);
        return switch (random.nextInt(5)) {
            case 0 -> Sql.of("COALESCE(?, ?)", first, second);
            case 1 -> Sql.of("NULLIF(?, ?)", first, draw(comparableTo(kind), depth));
            case 2 -> Sql.of("CASE WHEN ? THEN ? END", condition(depth), first);
            case 3 ->
                Sql.of("CASE WHEN ? THEN ? WHEN ? THEN NULL ELSE ? END", condition(depth), first, condition(0), second);
            default -> Sql.of("CASE ? WHEN 1 THEN ? WHEN 2.0 THEN ? END", draw(numberKind(), depth), first, second);
        };
    }

    private Sql integer(int depth) {
        Sql value = draw(Kind.INTEGER, depth);
        return switch (random.nextInt(8)) {
            case 0 -> Sql.differing("(- ?)", "int64(-1 * ?)", value);
            case 1 -> Sql.differing("ABS(?)", "ABS(NULLIF(?, -9223372036854775808))", value);
            case 2 -> Sql.differing("CAST(? AS BIGINT)", "CAST(within64(?) AS INTEGER)", draw(Kind.DOUBLE, depth));
            case 3 -> Sql.of("CAST(? AS INT)", draw(Kind.BOOLEAN, depth));
            default -> {
                Sql operator = Sql.same(pick(List.of("+", "-", "*", "/", "%")));
                yield Sql.differing("(? ? ?)", "int64(? ? ?)", value, operator, draw(Kind.INTEGER, depth));
            }
        };
    }

    private Sql real(int depth) {
        Sql value = draw(Kind.DOUBLE, depth);
        Sql other = draw(numberKind(), depth);
        Sql operator = Sql.same(pick(List.of("+", "-", "*", "/")));
        return switch (random.nextInt(9)) {
            case 0 -> Sql.of("?(?)", Sql.same(pick(List.of("ABS", "FLOOR", "CEIL", "SQRT"))), value);
            case 1 -> Sql.of("(- ?)", value);
            case 2 -> Sql.of("CAST(? AS DOUBLE)", other);
            case 3 -> Sql.differing("(? % ?)", "mod(?, ?)", value, other);
            case 4 -> Sql.differing("ROUND(?, ?)", "round_exact(?, ?)", value, Sql.same("" + random.nextInt(-1, 4)));
            // Other powers may differ in the last bit between one C library and another.
            case 5 -> Sql.differing("POWER(?, 2)", "finite(1.0 * ? * ?)", other, other);
            case 6 -> Sql.differing("(? ? ?)", "finite(? ? ?)", other, operator, value);
            default -> Sql.differing("(? ? ?)", "finite(? ? ?)", value, operator, other);
        };
    }

    private Sql condition(int depth) {
        Kind kind = anyKind();
        Sql value = draw(kind, depth);
        Sql other = draw(comparableTo(kind), depth);
        Sql not = Sql.same(random.nextInt(3) == 0 ? "NOT" : "");
        return switch (random.nextInt(9)) {
            case 0 -> Sql.of("(? IS ? NULL)", value, not);
            case 1 -> Sql.of("(? ? BETWEEN ? AND ?)", value, not, literalFor(kind), other);
            case 2 -> {
                Sql odd = random.nextInt(4) == 0 ? Sql.same("NULL") : other;
                yield Sql.of("(? ? IN (?, ?, ?))", value, not, literalFor(kind), odd, literalFor(kind));
            }
            case 3 ->
                Sql.of("(? ? LIKE ?)", draw(Kind.TEXT, depth), not, random.nextBoolean() ? pattern() : leaf(Kind.TEXT));
            case 4 -> Sql.of("(? ? AND ?)", not, draw(Kind.BOOLEAN, depth), indexable());
            case 5 ->
                Sql.of("(? OR ? ? AND ?)", indexable(), not, draw(Kind.BOOLEAN, depth), draw(Kind.BOOLEAN, depth));
            default -> Sql.of("(? ? ?)", value, comparison(), other);
        };
    }

    private Sql text(int depth) {
        return switch (random.nextInt(4)) {
            case 0 -> Sql.of("?(?)", Sql.same(random.nextBoolean() ? "LOWER" : "UPPER"), draw(Kind.TEXT, depth));
            case 1 -> Sql.of("CAST(? AS VARCHAR)", draw(Kind.INTEGER, depth));
            case 2 -> Sql.of("(? || ?)", draw(Kind.TEXT, depth), draw(Kind.INTEGER, depth));
            default -> Sql.of("(? || ?)", draw(Kind.TEXT, depth), draw(Kind.TEXT, depth));
        };
    }

    private Kind comparableTo(Kind kind) {
        return kind == Kind.INTEGER || kind == Kind.DOUBLE ? numberKind() : kind;
    }

    private Sql comparison() {
        return Sql.same(pick(List.of("=", "<>", "<", "<=", ">", ">=")));
    }

    private Sql pattern() {
        return Sql.same(pick(List.of("'a%'", "'%b'", "'_'", "'%_b%'", "'%'", "'A_'", "'%😀'", "'a!%' ESCAPE '!'")));
    }

    private Sql literalFor(Kind kind) {
        return literal(random.nextInt(4) == 0 ? comparableTo(kind) : kind);
    }

    private Sql literal(Kind kind) {
        return Sql.same(
                switch (kind) {
                    case INTEGER -> "(" + RandomRecords.integer(random) + ")";
                    // Quarters and powers of two, which SQLite is sure to read exactly.
                    case DOUBLE ->
                        random.nextInt(12) == 0
                                ? pick(List.of("9007199254740992.0", "9223372036854775808.0"))
                                : "(" + random.nextInt(-8, 20) / 4.0 + ")";
                    case BOOLEAN -> random.nextBoolean() ? "(TRUE)" : "(FALSE)";
                    case TEXT -> "'" + RandomRecords.text(random).replace("'", "''") + "'";
                });
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
