package dev.millrace.sql.plan;

import java.util.List;

/** The parts of a pattern that {@link RegexDialect} has spelt and RE2 has accepted. */
public sealed interface RegexTree
        permits RegexTree.Atom, RegexTree.Anchor, RegexTree.Choice, RegexTree.Group, RegexTree.Repeat {
    int ENDLESS = -1;

    /** One character, or any of a class, as RE2 spells it. */
    record Atom(String spelling) implements RegexTree {
        public static final int MANY = -1;

        /** The only code point that it takes, unless it is spelt as a class. */
        public int point() {
            if (spelling.startsWith("\\x{")) {
                return Integer.parseInt(spelling, 3, spelling.length() - 1, 16);
            }
            return ".[\\".indexOf(spelling.charAt(0)) >= 0 ? MANY : spelling.codePointAt(0);
        }
    }

    enum Anchor implements RegexTree {
        START,
        END,
        WORD_EDGE,
        NO_WORD_EDGE
    }

    /** Any of its branches, of which there is at least one. A branch is parts in a row. */
    record Choice(List<List<RegexTree>> branches) implements RegexTree {}

    /** Its number counts from 1, and is 0 if it does not capture. */
    record Group(Choice inside, int number) implements RegexTree {}

    /** The most rounds may be {@link #ENDLESS}. */
    record Repeat(RegexTree part, int least, int most, boolean isLazy) implements RegexTree {}

    /** The fewest code points in a match. */
    static int shortest(RegexTree tree) {
        if (tree instanceof Choice choice) {
            return choice.branches.stream()
                    .mapToInt(branch ->
                            branch.stream().mapToInt(RegexTree::shortest).sum())
                    .min()
                    .orElseThrow();
        } else if (tree instanceof Repeat repeat) {
            return repeat.least * shortest(repeat.part);
        }
        return tree instanceof Group group ? shortest(group.inside) : tree instanceof Atom ? 1 : 0;
    }
}
