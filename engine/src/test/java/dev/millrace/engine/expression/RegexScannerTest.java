package dev.millrace.engine.expression;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.re2j.Matcher;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Regex;
import dev.millrace.sql.plan.RegexOutline;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegexScannerTest {
    private static final int PATTERNS = 4000 * Integer.getInteger("fuzz.times", 1);
    private static final String[] LETTERS = {
        "a", "a", "a", "b", "b", "/", "B", "A", " ", "1", ".", "\n", "\0", "{01}", "]"
    };

    private final Arguments payer = new Arguments(new ColumnVector[0]);

    /** The second makes each pattern too long for a {@link ShortRegex}. */
    @ParameterizedTest
    @ValueSource(strings = {"", "|z{64}"})
    void answersAsRe2Does(String alternative) {
        Random random = new Random(1);
        int matches = 0;
        for (int count = 0; count < PATTERNS; count++) {
            String pattern = RandomRegexes.draw(random) + alternative;
            String flags = random.nextInt(5) == 0 ? "i" : "";
            Regex regex = new Regex(pattern, flags);
            RegexOutline outline = RegexOutline.of(pattern, flags);
            RegexScanner scanner = new RegexScanner(outline);
            for (int tries = 0; tries < 30; tries++) {
                String text = random.ints(random.nextInt(9), 0, random.nextBoolean() ? 5 : LETTERS.length)
                        .mapToObj(letter -> LETTERS[letter])
                        .collect(Collectors.joining());
                Counted counted = new Counted(regex.prepare(text), new long[1]);
                boolean found = regex.matcher(counted).find();
                assertThat(scanner.find(text, payer))
                        .as("%s with the flags '%s' in '%s'", pattern, flags, text)
                        .isIn(RegexScanner.UNSURE, found ? 0L : RegexScanner.NOT_FOUND);
                assertThat(counted.reads[0] * regex.size()).as(pattern).isLessThan(outline.mostSteps(text.length(), 1));
                for (int group = 0; group <= regex.groups(); group++) {
                    long span = scanner.locate(text, group, payer);
                    Matcher matcher = regex.matcher(regex.prepare(text));
                    long expected = matcher.find()
                            ? (long) matcher.start(group) << Integer.SIZE | matcher.end(group)
                            : RegexScanner.NOT_FOUND;
                    assertThat(span)
                            .as("group %d of %s with the flags '%s' in '%s'", group, pattern, flags, text)
                            .isIn(RegexScanner.UNSURE, expected);
                    matches += group > 0 && span >= 0 ? 1 : 0;
                }
            }
        }
        assertThat(matches).isGreaterThan(PATTERNS / 8);
    }

    /** RE2/J seeks a pattern's fixed beginning afresh at each place. */
    @Test
    void leavesToRe2WhatMayTakeItTooManySteps() {
        String pattern = "a".repeat(200) + "b";
        RegexOutline outline = RegexOutline.of(pattern, "");
        Counted counted = new Counted("cc" + "a".repeat(2998), new long[1]);
        assertThat(new Regex(pattern, "").matcher(counted).find()).isFalse();
        assertThat(counted.reads[0] * outline.size()).isBetween(Arguments.MOST_STEPS, outline.mostSteps(3000, 1));
        assertThat(new RegexScanner(outline).find(counted.text, payer)).isEqualTo(RegexScanner.UNSURE);
    }

    @Test
    void leavesToRe2APatternWithTooManyEdgesAndATextThatIsNotAscii() {
        assertThat(new RegexScanner(RegexOutline.of("(a?){200}b", "")).find("ab", payer))
                .isEqualTo(RegexScanner.UNSURE);
        assertThat(new RegexScanner(RegexOutline.of("a.b", "")).find("aéb", payer))
                .isEqualTo(RegexScanner.UNSURE);
    }

    private record Counted(String text, long[] reads) implements CharSequence {
        @Override
        public char charAt(int index) {
            reads[0]++;
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.subSequence(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }
}
