package dev.millrace.engine.match;

import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.RegexTree;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The fixed text that a regular expression needs. Its parts are spelt out into <em>words</em> for as long as those stay few. A part with
 * too many spellings ends the words before it, and new ones begin after it.
 *
 * @param sets a text that it matches has one word of each. The most telling are first
 * @param isExact whether it matches every such text
 */
record RegexClues(List<Set<Word>> sets, boolean isExact) {
    /** Spelling out further parts may make so many words of fewer. */
    private static final int MOST_WORDS = 12;

    private static final int MOST_IN_A_CLASS = 3;
    private static final int MOST_CHARACTERS = 8192;
    private static final int MOST_SETS = 4;

    /** Nearly every text has a shorter word somewhere. */
    private static final int LEAST_TELLING = 3;

    private static final Pattern PLAIN_CLASS = Pattern.compile("\\[(?:\\\\x\\{\\w+}-\\\\x\\{\\w+}){1,3}]");
    private static final Pattern RANGE = Pattern.compile("\\{(\\w+)}-\\\\x\\{(\\w+)}");
    private static final RegexTree ANY_CHARACTER = new RegexTree.Atom(".");
    private static final Set<Word> NOTHING = Set.of(new Word(false, "", false, true));

    /**
     * Characters in a row, which may have to start or end the text.
     *
     * @param isExact false if the pattern asks more of that place
     */
    record Word(boolean starts, String text, boolean ends, boolean isExact) {
        /** An anchor in the middle of a word is left out. */
        Word then(Word next) {
            return new Word(
                    starts || (text.isEmpty() && next.starts),
                    text + next.text,
                    next.ends || (next.text.isEmpty() && ends),
                    isExact
                            && next.isExact
                            && !(next.starts && (ends || !text.isEmpty()))
                            && !(ends && !next.text.isEmpty()));
        }

        /** Each end of the text is as telling as two characters. */
        int worth() {
            return text.isEmpty() ? 0 : text.length() + (starts ? 2 : 0) + (ends ? 2 : 0);
        }
    }

    static RegexClues of(RegexOutline outline) {
        List<List<RegexTree>> branches = outline.tree().branches();
        RegexTree tree = new RegexTree.Choice(
                branches.stream().map(RegexClues::withoutOpenEnds).toList());
        Set<Word> whole = wordsOf(tree);
        if (whole != null && worthOf(whole) > 0) {
            return new RegexClues(List.of(whole), whole.stream().allMatch(Word::isExact));
        }
        List<Set<Word>> sets = neededBy(tree).stream()
                .filter(words -> worthOf(words) > 0)
                .distinct()
                .sorted(Comparator.comparingInt(RegexClues::worthOf).reversed())
                .toList();
        long telling =
                sets.stream().filter(words -> worthOf(words) >= LEAST_TELLING).count();
        return new RegexClues(
                sets.stream()
                        .limit(telling > 0 ? Math.min(telling, MOST_SETS) : 1)
                        .toList(),
                false);
    }

    /** A match may be anywhere, so {@code .*} at either end says nothing, with its anchor or without. */
    private static List<RegexTree> withoutOpenEnds(List<RegexTree> parts) {
        int first = !parts.isEmpty() && parts.get(0) == RegexTree.Anchor.START ? 1 : 0;
        int from = first < parts.size() && isAnyRun(parts.get(first)) ? first + 1 : 0;
        int last = parts.size() - (!parts.isEmpty() && parts.get(parts.size() - 1) == RegexTree.Anchor.END ? 2 : 1);
        return parts.subList(from, last >= from && isAnyRun(parts.get(last)) ? last : parts.size());
    }

    private static boolean isAnyRun(RegexTree part) {
        return part instanceof RegexTree.Repeat repeat
                && repeat.least() == 0
                && repeat.most() == RegexTree.ENDLESS
                && repeat.part().equals(ANY_CHARACTER);
    }

    /** All that it can match, or null if that is too much to list. */
    private static @Nullable Set<Word> wordsOf(RegexTree tree) {
        if (tree instanceof RegexTree.Atom atom) {
            return charactersOf(atom);
        } else if (tree instanceof RegexTree.Anchor anchor) {
            boolean starts = anchor == RegexTree.Anchor.START;
            boolean ends = anchor == RegexTree.Anchor.END;
            return Set.of(new Word(starts, "", ends, starts || ends));
        } else if (tree instanceof RegexTree.Repeat repeat) {
            Set<Word> once = repeat.most() == RegexTree.ENDLESS ? null : wordsOf(repeat.part());
            Set<Word> words = once == null ? null : NOTHING;
            for (int round = 0; once != null && words != null && round < repeat.most(); round++) {
                words = product(words, round < repeat.least() ? once : union(once, NOTHING));
            }
            return words;
        }
        Set<Word> all = new LinkedHashSet<>();
        for (List<RegexTree> branch : branchesOf(tree)) {
            Set<Word> words = NOTHING;
            for (int at = 0; words != null && at < branch.size(); at++) {
                words = product(words, wordsOf(branch.get(at)));
            }
            if (words == null) {
                return null;
            }
            all.addAll(words);
        }
        return all;
    }

    /** Of a part whose words cannot be listed. */
    private static List<Set<Word>> neededBy(RegexTree tree) {
        if (tree instanceof RegexTree.Repeat repeat && repeat.least() > 0) {
            return neededInARow(List.of(repeat.part()));
        } else if (tree instanceof RegexTree.Repeat || tree instanceof RegexTree.Atom) {
            return List.of();
        } else if (branchesOf(tree).size() == 1) {
            return neededInARow(branchesOf(tree).get(0));
        }
        Set<Word> any = new LinkedHashSet<>();
        for (List<RegexTree> branch : branchesOf(tree)) {
            any.addAll(neededInARow(branch).stream()
                    .max(Comparator.comparingInt(RegexClues::worthOf))
                    .orElse(NOTHING));
        }
        return List.of(any);
    }

    private static List<Set<Word>> neededInARow(List<RegexTree> parts) {
        List<Set<Word>> needed = new ArrayList<>();
        Set<Word> words = NOTHING;
        for (RegexTree part : parts) {
            Set<Word> own = wordsOf(part);
            Set<Word> longer = product(words, own);
            if (longer == null) {
                needed.add(words);
                needed.addAll(own == null ? neededBy(part) : List.of());
            }
            words = longer != null ? longer : own != null ? own : NOTHING;
        }
        needed.add(words);
        return needed;
    }

    private static List<List<RegexTree>> branchesOf(RegexTree tree) {
        return (tree instanceof RegexTree.Group group ? group.inside() : (RegexTree.Choice) tree).branches();
    }

    private static @Nullable Set<Word> charactersOf(RegexTree.Atom atom) {
        if (atom.point() != RegexTree.Atom.MANY) {
            return Set.of(wordOf(atom.point()));
        } else if (!PLAIN_CLASS.matcher(atom.spelling()).matches()) {
            return null;
        }
        Set<Word> words = new LinkedHashSet<>();
        for (Matcher range = RANGE.matcher(atom.spelling()); range.find(); ) {
            int last = Integer.parseInt(range.group(2), 16);
            for (int point = Integer.parseInt(range.group(1), 16); point <= last; point++) {
                if (words.add(wordOf(point)) && (words.size() > MOST_IN_A_CLASS || point >= RegexOutline.ASCII)) {
                    return null;
                }
            }
        }
        return words;
    }

    private static Word wordOf(int point) {
        return new Word(false, Character.toString(point), false, true);
    }

    private static @Nullable Set<Word> product(Set<Word> firsts, @Nullable Set<Word> seconds) {
        if (seconds == null
                || (firsts.size() > 1 && seconds.size() > 1 && firsts.size() * seconds.size() > MOST_WORDS)) {
            return null;
        }
        Set<Word> words = new LinkedHashSet<>();
        int characters = 0;
        for (Word first : firsts) {
            for (Word second : seconds) {
                words.add(first.then(second));
                characters += first.text.length() + second.text.length();
            }
        }
        return characters > MOST_CHARACTERS ? null : words;
    }

    private static Set<Word> union(Set<Word> some, Set<Word> others) {
        Set<Word> all = new LinkedHashSet<>(some);
        all.addAll(others);
        return all;
    }

    private static int worthOf(Set<Word> words) {
        return words.stream().mapToInt(Word::worth).min().orElse(0);
    }
}
