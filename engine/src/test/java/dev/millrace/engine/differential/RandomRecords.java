package dev.millrace.engine.differential;

import dev.millrace.engine.differential.RandomExpressions.Kind;
import dev.millrace.records.ColumnBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Draws records whose values often collide, and are sometimes NULL or extreme. */
final class RandomRecords {
    static final String COLUMNS = "(i INT, j INT, b BIGINT, x DOUBLE, y DOUBLE, flag BOOLEAN, s VARCHAR, t VARCHAR)";
    static final Map<Kind, List<Sql>> LEAVES = Map.of(
            Kind.INTEGER, List.of(Sql.same("i"), Sql.same("j"), Sql.same("b")),
            Kind.DOUBLE, List.of(Sql.same("x"), Sql.same("y")),
            Kind.BOOLEAN, List.of(Sql.same("flag")),
            Kind.TEXT, List.of(Sql.same("s"), Sql.same("t")));

    private static final long[] EXTREME_INTEGERS = {
        Long.MAX_VALUE, Long.MIN_VALUE, Long.MAX_VALUE - 1, 1L << 53, (1L << 53) + 1, 1L << 32, -(1L << 62)
    };
    private static final double[] EXTREME_DOUBLES = {
        Double.MAX_VALUE, -Double.MAX_VALUE, Double.MIN_VALUE, 1e100, -1e100, 1e-300, 0x1p53, 0x1p63, -0x1p63
    };

    /** SQLite changes the case of ASCII alone. The last two sort one way by code point and the other in UTF-16. */
    private static final List<String> TEXTS =
            List.of("", "a", "A", "ab", "Ab", "b", "a%", "_b", "it's", "電", "😀", "￥");

    /** The records that were accepted together, each as a Long, Double, String or null for every column. */
    record Batch(long acceptedAt, List<List<Object>> rows) {}

    private RandomRecords() {}

    static List<Batch> batches(SplittableRandom random, long from, long until) {
        List<Batch> batches = new ArrayList<>();
        long acceptedAt = from;
        while (acceptedAt < until) {
            int rowCount = random.nextInt(150) == 0 ? ColumnBatch.MAX_ROWS + 50 : random.nextInt(1, 12);
            // Batches with no NULL or extreme value take the engine's fastest paths.
            boolean plain = random.nextBoolean();
            batches.add(new Batch(
                    acceptedAt,
                    Stream.generate(() -> row(random, plain)).limit(rowCount).toList()));
            acceptedAt += random.nextInt(4) == 0 ? 0 : random.nextInt(random.nextInt(15) == 0 ? 1500 : 120);
        }
        return batches;
    }

    private static List<Object> row(SplittableRandom random, boolean plain) {
        List<Object> row = Arrays.asList(
                random.nextLong(-1, 5),
                random.nextLong(40),
                plain ? random.nextLong(1000) : integer(random),
                plain ? random.nextInt(5000) / 1000.0 : real(random),
                random.nextInt(-8, 20) / 4.0,
                random.nextLong(2),
                text(random),
                text(random) + text(random));
        row.replaceAll(value -> !plain && random.nextInt(6) == 0 ? null : value);
        return row;
    }

    static long integer(SplittableRandom random) {
        return random.nextInt(10) == 0
                ? EXTREME_INTEGERS[random.nextInt(EXTREME_INTEGERS.length)]
                : random.nextInt(-2, 7);
    }

    private static double real(SplittableRandom random) {
        return random.nextInt(10) == 0
                ? EXTREME_DOUBLES[random.nextInt(EXTREME_DOUBLES.length)]
                : random.nextDouble(-1, 1) * Math.scalb(1.0, random.nextInt(-30, 30));
    }

    static String text(SplittableRandom random) {
        return TEXTS.get(random.nextInt(TEXTS.size()));
    }
}
