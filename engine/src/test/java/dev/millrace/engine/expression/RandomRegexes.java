package dev.millrace.engine.expression;

import java.util.Random;

/** Regular expressions over a few letters, with every kind of part. None has a lazy quantifier, so any function takes them. */
public final class RandomRegexes {
    private static final String[] ATOMS = {
        "a",
        "a",
        "a",
        "b",
        "b",
        "ab",
        "/",
        "B",
        "plant/north/",
        "é",
        ".",
        "\\.",
        "\\w",
        "\\W",
        "\\d",
        "\\s",
        "[ab]",
        "[^a]",
        "[a-c]",
        "[/B]",
        "[[:upper:]]",
        "[\\w/]",
        "%",
        "_",
        "\\\\",
        "(?:a{01})",
        "]",
        "\uD83D\uDE00"
    };
    private static final String[] ANCHORS = {"^", "$", "\\y", "\\Y", "\\A", "\\Z"};
    private static final String[] QUANTIFIERS = {"*", "+", "?", "?", "{2}", "{0}", "{1,2}", "{0,3}", "{2,}"};

    private RandomRegexes() {}

    public static String draw(Random random) {
        return pick(random, "", "", "", "^", "^", ".*", "^.*", "(?i)")
                + choice(random, 2)
                + pick(random, "", "", "", "$", "$", ".*", ".*$");
    }

    private static String choice(Random random, int depth) {
        StringBuilder pattern = new StringBuilder();
        for (int parts = random.nextInt(20) == 0 ? 0 : 1 + random.nextInt(4); parts > 0; parts--) {
            int kind = random.nextInt(16);
            if (kind == 0) {
                pattern.append(pick(random, ANCHORS));
            } else {
                pattern.append(
                        kind < 4 && depth > 0
                                ? pick(random, "(", "(?:") + choice(random, depth - 1) + ")"
                                : pick(random, ATOMS));
                pattern.append(random.nextInt(5) == 0 ? pick(random, QUANTIFIERS) : "");
            }
        }
        return random.nextInt(depth == 2 ? 6 : 2) == 0 ? pattern + "|" + choice(random, depth) : pattern.toString();
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
