package dev.millrace.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The edges of each operator. The differential test covers the broad middle. */
class EvaluatorTest {
    private static final Schema SCHEMA = new Schema(List.of(new Column(Name.unquoted("n"), ColumnType.BIGINT)), false);

    private final Evaluator evaluator = new Evaluator(new Effort());
    private final ColumnBatch batch = new ColumnBatch(SCHEMA.types());

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            -7 / 2                                        => -3
            -7 % 2                                        => -1
            -9223372036854775808 % -1                     => 0
            -4611686018427387904 * 2                      => -9223372036854775808
            -7.5 % 2                                      => -1.5
            0.1 + 0.2                                     => 0.30000000000000004
            -1.0 * 0                                      => 0.0
            CEIL(-0.5)                                    => 0.0
            ROUND(-2.5)                                   => -3.0
            ROUND(0.49999999999999994)                    => 0.0
            ROUND(2.675, 2)                               => 2.67
            ROUND(1250.0, -2)                             => 1300.0
            ROUND(-1250, -2)                              => -1300
            ROUND(1.5, 9223372036854775807)               => 1.5
            POWER(2, -2)                                  => 0.25
            9007199254740993 > 9007199254740992.0         => true
            9007199254740992.0 < 9007199254740993 + n     => true
            9223372036854775807 < 9223372036854775808.0   => true
            n < -9223372036854775808                      => false
            n <= 9223372036854775807                      => true
            NULL AND FALSE                                => false
            NULL OR TRUE                                  => true
            NULL OR FALSE                                 => null
            n IN (1, 2, NULL)                             => null
            n NOT IN (0, 2, NULL)                         => false
            NULLIF(n, 0.0)                                => null
            '😀' > '�'                                    => true
            '😀' LIKE '_'                                 => true
            'a%' LIKE 'a!%' ESCAPE '!'                    => true
            'ab' LIKE 'a!%' ESCAPE '!'                    => false
            UPPER('éiß') || LOWER('ÉI')                   => ÉIßéi
            'a' || NULL                                   => null
            'a' || 1 || TRUE || 2e23                      => a1true2.0E23
            CAST(-2.9 AS INT)                             => -2
            CAST(' 1' || '2 ' AS BIGINT)                  => 12
            CAST(CAST(1500 AS TIMESTAMP) AS VARCHAR)      => 1970-01-01T00:00:01.500Z
            CASE WHEN n = 0 THEN 0 ELSE 1 / n END         => 0
            COALESCE(n, 1 / n)                            => 0
            n <> 0 AND 1 / n > 1                          => false
            """)
    void givesAValueWithNoFault(String expression, String expected) {
        assertThat(String.valueOf(valueOf(expression))).isEqualTo(expected);
        assertThat(evaluator.takeFaults()).isZero();
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            1 / n
            1 % n
            1.0 / n + 1
            1.0 % n
            9223372036854775807 + 1
            -9223372036854775808 - 1
            4611686018427387904 * 2
            -9223372036854775808 / -1
            -(-9223372036854775808)
            ABS(-9223372036854775808)
            ROUND(9223372036854775807, -1)
            1e308 * 10
            SQRT(-1)
            POWER(0, -1)
            CAST(2147483648 AS INT)
            CAST(9223372036854775808.0 AS BIGINT)
            CAST('1.5' AS INT)
            CAST('1d' AS DOUBLE)
            CAST('NaN' AS DOUBLE)
            """)
    void givesNullAndCountsOneFault(String expression) {
        assertThat(valueOf(expression)).isNull();
        assertThat(evaluator.takeFaults()).isOne();
        assertThat(evaluator.takeFaults()).isZero();
    }

    @Test
    void textThatGrowsPastItsLimitOverflows() {
        Expr half = new Expr.TextLiteral("x".repeat(Limits.CONCATENATED_CHARS / 2));
        assertThat(valueOf(new Expr.Call(Operator.CONCAT, List.of(half, half), ColumnType.VARCHAR)))
                .asString()
                .hasSize(Limits.CONCATENATED_CHARS);
        assertThat(valueOf(new Expr.Call(Operator.CONCAT, List.of(half, half, half), ColumnType.VARCHAR)))
                .isNull();
        assertThat(evaluator.takeFaults()).isOne();
    }

    @Test
    void filtersASelectionInPlaceAndInOrder() {
        Arrays.setAll(batch.column(0).longs, row -> row);
        batch.column(0).setNull(8);
        int[] rows = {2047, 3, 8, 4, 10, 5};

        int count = evaluator.filter(compile("n > 3 AND (n % 2 = 0 OR n IN (2047, 1))"), batch, rows, 6, rows);

        assertThat(Arrays.copyOf(rows, count)).containsExactly(2047, 4, 10);
    }

    @Test
    void resultsStayValidUntilReleasedAndAreThenReused() {
        int[] rows = {7};
        ColumnVector first = evaluator.evaluate(compile("n + 1"), batch, rows, 1);
        ColumnVector second = evaluator.evaluate(compile("(n + 2) * 3"), batch, rows, 1);
        assertThat(new long[] {first.longs[7], second.longs[7]}).containsExactly(1, 6);

        evaluator.release();

        assertThat(evaluator.evaluate(compile("n + 1"), batch, rows, 1)).isSameAs(first);
        assertThat(evaluator.evaluate(compile("n"), batch, rows, 1)).isSameAs(batch.column(0));
    }

    @Test
    void evaluatesTheDeepestExpression() {
        assertThat(valueOf("n" + " + 1".repeat(Limits.EXPRESSION_DEPTH))).isEqualTo((long) Limits.EXPRESSION_DEPTH);
    }

    @Test
    void roundsAsExactDecimalArithmeticDoes() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 100_000; trial++) {
            double value = (random.nextLong() >> random.nextInt(60)) / Math.pow(10, random.nextInt(8));
            int digits = random.nextInt(8);
            String exact =
                    new BigDecimal(value).setScale(digits, RoundingMode.HALF_UP).toString();
            assertThat(Rounding.round(value, digits) + 0.0).isEqualTo(Double.parseDouble(exact));
        }
    }

    @Test
    void likeAgreesWithARegularExpressionAndDoesNotBacktrackWithoutEnd() {
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < 50_000; trial++) {
            String text = word(random, "a", "b", "😀");
            String pattern = word(random, "a", "b", "😀", "%", "%", "_");
            assertThat(Like.matches(text, pattern, Like.NO_ESCAPE))
                    .as("%s LIKE %s", text, pattern)
                    .isEqualTo(Pattern.matches(pattern.replace("%", ".*").replace('_', '.'), text));
        }
        assertThat(Like.matches("a".repeat(10_000), "%a".repeat(100) + "b", Like.NO_ESCAPE))
                .isFalse();
    }

    /** Nearly every place is a near miss, which makes the search go by convolution. */
    @Test
    void likeFindsLongSegmentsAmongNearMisses() {
        SplittableRandom random = new SplittableRandom(1);
        int matches = 0;
        for (int trial = 0; trial < 300; trial++) {
            String common = random.nextBoolean() ? "a" : "😀";
            String segment = (common + (random.nextBoolean() ? "_" : common)).repeat(random.nextInt(30, 100)) + "b_c";
            String text = random.ints(8, 0, 400)
                    .mapToObj(run -> common.repeat(run) + (run % 5 == 0 ? "bxc" : "bxd"))
                    .collect(Collectors.joining());
            String pattern = "%" + segment + "%" + (random.nextBoolean() ? "" : segment + "%");
            boolean expected = Pattern.matches(pattern.replace("%", ".*").replace('_', '.'), text);
            assertThat(Like.matches(text, pattern, Like.NO_ESCAPE)).isEqualTo(expected);
            matches += expected ? 1 : 0;
        }
        assertThat(matches).isBetween(50, 250);
        // Trying each place would take 6 * 10^10 steps.
        assertThat(Like.matches("a".repeat(2_000_000) + "b", "%" + "a_".repeat(15_000) + "b%", Like.NO_ESCAPE))
                .isTrue();
    }

    private static String word(SplittableRandom random, String... letters) {
        return random.ints(random.nextInt(7), 0, letters.length)
                .mapToObj(i -> letters[i])
                .collect(Collectors.joining());
    }

    private Object valueOf(String expression) {
        return valueOf(compile(expression));
    }

    /** At a row where n is 0. */
    private Object valueOf(Expr expr) {
        ByteWriter out = new ByteWriter();
        ResultValues.write(evaluator.evaluate(expr, batch, new int[] {5}, 1), 5, out);
        return ResultValues.read(new ByteReader(out.view()));
    }

    private static Expr compile(String expression) {
        Statement query = SqlCompiler.compile("CREATE QUERY q AS SELECT " + expression + " FROM s", name -> SCHEMA)
                .get(0);
        return ((Statement.CreateQuery) query).plan().outputs().get(0);
    }
}
