package dev.millrace.engine;

import static dev.millrace.engine.AlarmRig.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.MillraceException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Conditions of any form are judged in a window that is partial or has a gap. A failure there would stop a whole shard. */
class GapVerdictFuzzTest {
    /** For a number, a text, a time and a condition: the forms with no parts, and then those with. */
    private static final Map<Character, List<String>> FORMS = Map.of(
            '#',
            List.of(
                    "SUM(v);COUNT(*);MAX(v);MIN(v);AVG(v);MAX(k);SUM(k);MIN(n);SUM(n);COUNT(DISTINCT t);k;0;2;30;55.5;-100;1e300;"
                            + "9223372036854775807;CAST(NULL AS DOUBLE)",
                    "# + #;# - #;# * #;# / #;- #;ABS(#);LN(#);LOG(#, #);SQRT(#);POWER(#, 2);POWER(#, #);GREATEST(#, #, #);LEAST(#, #);"
                            + "COALESCE(#, #);NULLIF(#, #);CASE WHEN ? THEN # ELSE # END;CASE WHEN ? THEN # END;CASE # WHEN 2 THEN # END;"
                            + "ROUND(#, 1);TRUNC(#);FLOOR(#);SIGN(#);CAST(# AS INT);CAST($ AS DOUBLE);LENGTH($);STRPOS($, $);COS(#);COSH(#);"
                            + "TAN(#);ASIN(#);ATAN2(#, #);EXP(#);EXTRACT(HOUR FROM @);CAST(# AS BIGINT) % 7;CAST(# AS BIGINT) & 5"),
            '$',
            List.of(
                    "'a';'7';MAX(t)",
                    "CAST(# AS VARCHAR);CAST(? AS VARCHAR);CASE WHEN ? THEN $ END;CASE WHEN ? THEN $ ELSE $ END;$ || $;UPPER($);"
                            + "GREATEST($, $);NULLIF($, $);COALESCE($, $);TO_CHAR(@, 'YYYY');REGEXP_REPLACE($, 'a', $);"
                            + "SUBSTR($, CAST(# AS INT), 2);SPLIT_PART($, $, 1)"),
            '@',
            List.of(
                    "window_end;MAX(seen);MIN(seen)",
                    "TO_TIMESTAMP(#);DATE_TRUNC('day', @);@ + INTERVAL '1' HOUR;GREATEST(@, @);CASE WHEN ? THEN @ END"),
            '?',
            List.of(
                    "MAX(v) > 30;COUNT(*) < 5;MAX(v > 30);MIN(v > 0);TRUE",
                    "# < #;# <> #;# >= #;# BETWEEN # AND #;# NOT IN (1, 2, 50);# IN (#, 5.5);? AND ?;? OR ?;NOT ?;? = ?;# IS NULL;"
                            + "$ <> $;$ LIKE $;$ LIKE 'a%';$ IN ('a', 'c');COALESCE(?, ?);NULLIF(?, ?);? IS NOT TRUE;@ < @;"
                            + "# IS DISTINCT FROM #;REGEXP_LIKE($, 'a');CASE WHEN ? THEN ? ELSE ? END"));

    private final Random random = new Random(1);

    @Test
    void aGapHoldsChangesBackAndMakesNone() {
        int raised = 0;
        int heldBack = 0;
        for (int round = 0; round < 1000 * Integer.getInteger("fuzz.times", 1); round++) {
            String condition = draw('?', 1 + round % 4);
            if (!isAccepted(condition)) {
                continue;
            }
            List<String> whole = send(rigFor(condition)).changesBy(20_000);
            AlarmRig rig = send(rigFor(condition).gap(random.nextBoolean() ? 9000 : 11_000, 13_000));
            List<String> changes = rig.changesBy(20_000);
            assertThat(whole).as(condition).containsAll(changes);
            raised += changes.size();
            heldBack += whole.size() - changes.size();
            rig.gap(21_000, 22_000).send(25_000, row(1, 3.0, 1, "b", 5L), row(2, 300.0, 0, "", 0L));
            assertThat(rig.advanceTo(30_000).shard().stops()).as(condition).isEmpty();
        }
        assertThat(List.of(raised, heldBack)).allMatch(count -> count > 100);
    }

    @Test
    void noMissingRowsUndoAnUnmarkedRaise() {
        int certain = 0;
        for (int round = 0; round < 1000 * Integer.getInteger("fuzz.times", 1); round++) {
            String condition = draw('?', 1 + round % 4);
            Object[][] seen = rows(1 + random.nextInt(2));
            if (!isAccepted(condition)) {
                continue;
            }
            AlarmRig partial = rigFor(condition, 4000).send(5000, seen);
            if (partial.changesBy(10_000).isEmpty() || !partial.marked().isEmpty()) {
                continue;
            }
            certain++;
            for (int trial = 0; trial < 8; trial++) {
                Object[][] missing = rows(1 + random.nextInt(4));
                assertThat(rigFor(condition)
                                .send(1000, missing)
                                .send(5000, seen)
                                .changesBy(10_000))
                        .as("%s on %s after %s", condition, Arrays.deepToString(seen), Arrays.deepToString(missing))
                        .hasSize(1);
            }
        }
        assertThat(certain).isGreaterThan(100);
    }

    private Object[][] rows(int count) {
        return Stream.generate(() -> row(
                        1,
                        oneOf(null, 0.0, 0.5, 2.0, 20.0, 40.0, -100.0, 3e9, 1.7e308, -1.7e308),
                        oneOf(null, 0L, 2L, 50L, -9L, Long.MAX_VALUE, Long.MIN_VALUE),
                        oneOf(null, "", "7", "a", "c"),
                        oneOf(null, 0L, 1000L, 4_000_000_000_000L)))
                .limit(count)
                .toArray(Object[][]::new);
    }

    private Object oneOf(Object... values) {
        return values[random.nextInt(values.length)];
    }

    private static boolean isAccepted(String condition) {
        try {
            rigFor(condition);
            return true;
        } catch (MillraceException refused) {
            return false;
        }
    }

    private static AlarmRig rigFor(String condition) {
        return rigFor(condition, 0);
    }

    private static AlarmRig rigFor(String condition, long startsAt) {
        return new AlarmRig(
                "k INT, v DOUBLE, n BIGINT, t VARCHAR, seen TIMESTAMP",
                "ON TUMBLE(s, accepted_at, INTERVAL '10' SECOND) PER k RAISE WHEN COUNT(*) > -1 AND " + condition,
                startsAt,
                WindowLimits.DEFAULT);
    }

    private static AlarmRig send(AlarmRig rig) {
        return rig.send(
                15_000,
                row(1, 20.0, 7, "a", 1000L),
                row(1, 40.0, -9, "7", 2000L),
                row(2, -3e305, Long.MAX_VALUE, "", 0L),
                row(3, null, null, null, null),
                row(4, 0.0, Long.MIN_VALUE, "b", 1L));
    }

    private String draw(char kind, int depth) {
        List<String> forms = FORMS.get(kind);
        if (forms == null) {
            return String.valueOf(kind);
        }
        String[] choices =
                forms.get(depth == 0 || random.nextInt(6) == 0 ? 0 : 1).split(";", -1);
        StringBuilder text = new StringBuilder("(");
        choices[random.nextInt(choices.length)].chars().forEach(each -> text.append(draw((char) each, depth - 1)));
        return text.append(')').toString();
    }
}
