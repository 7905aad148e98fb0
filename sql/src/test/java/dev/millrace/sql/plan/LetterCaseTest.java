package dev.millrace.sql.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LetterCaseTest {
    /** Of {@link Character}'s own mappings on JDK 17, which release 0.1.0 used there. */
    private static final int DIGEST_ON_17 = 0xD33994E7;

    @Test
    void everyJdkGivesThePairsOfJdk17() {
        int digest = 0;
        for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
            int lower = LetterCase.lower(codePoint);
            int upper = LetterCase.upper(codePoint);
            if (lower != codePoint || upper != codePoint) {
                digest = (digest * 31 + lower) * 31 + upper;
            }
        }
        assertThat(digest).isEqualTo(DIGEST_ON_17);
    }
}
