package dev.millrace.sql.plan;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds whether RE2 could divide a match among its groups otherwise than PostgreSQL. RE2 takes the first way at each choice, and PostgreSQL
 * makes each part in turn as long as it can. They agree unless some text has two paths, and the one that RE2 prefers passes a parenthesis
 * sooner than the other. So this follows each pair of paths from where they part to where they meet again.
 */
final class RegexCaptures {
    private static final int MOST_STEPS = 200_000;
    private static final Pattern WORDS = Pattern.compile("(?<=(?<!\\\\)\\((?:\\?:)?)[\\w |]++(?=\\))");

    /** @param differs the preferred path has been ahead since they parted */
    private record Paths(int preferred, int other, boolean differs) {}

    private final RegexAutomaton automaton;
    private final boolean isLazy;
    private final Map<Integer, List<Integer>> followers = new HashMap<>();
    private final Set<Paths> seen = new HashSet<>();
    private final Deque<Paths> open = new ArrayDeque<>();
    private int steps;

    private RegexCaptures(RegexDialect dialect) {
        isLazy = dialect.isLazy();
        automaton = new RegexAutomaton(dialect.inRe2(), this::step);
    }

    /** @throws IllegalArgumentException if the pattern is too involved to tell */
    static boolean mayDiffer(RegexDialect dialect) {
        RegexCaptures captures = new RegexCaptures(dialect);
        // With only repeats of single characters, one path is furthest behind at every parenthesis, and both take it.
        return captures.automaton.hasLongChoice() && (captures.automaton.repeatsEmptyGroup() || captures.search());
    }

    /** Reorders each group that only lists plain words, which changes nothing for PostgreSQL. */
    static String withLongestWordsFirst(String source) {
        return WORDS.matcher(source)
                .replaceAll(words -> Stream.of(words.group().split("\\|", -1))
                        .sorted(Comparator.comparingInt(String::length).reversed())
                        .collect(Collectors.joining("|")));
    }

    private boolean search() {
        for (int node = 0; node < automaton.size(); node++) {
            List<Integer> ways = node == automaton.start || automaton.takesCharacter(node) ? after(node) : List.of();
            for (int other = 1; other < ways.size(); other++) {
                for (int preferred = 0; preferred < other; preferred++) {
                    follow(ways.get(preferred), ways.get(other), false);
                }
            }
        }
        while (!open.isEmpty()) {
            Paths paths = open.pop();
            List<Integer> ways = after(paths.preferred);
            for (int other : after(paths.other)) {
                int meeting = ways.indexOf(other);
                if (meeting >= 0 && paths.differs) {
                    return true;
                }
                // RE2 would rather join the other path than take a way that it likes less.
                for (int preferred : meeting < 0 ? ways : ways.subList(0, meeting)) {
                    follow(preferred, other, paths.differs);
                }
            }
        }
        return false;
    }

    /** A lazy pattern has parts of both preferences, so there any two paths that pass a parenthesis at different times count. */
    private void follow(int preferred, int other, boolean differed) {
        step();
        RegexAutomaton.Place own = automaton.placeOf(preferred);
        RegexAutomaton.Place rival = automaton.placeOf(other);
        if (!differed && !isLazy && own.part() < rival.part()) {
            // It has the longer of the first parts that differ, so PostgreSQL prefers it too.
            return;
        }
        Paths paths = new Paths(
                preferred, other, differed || own.zone() > rival.zone() || (isLazy && own.zone() != rival.zone()));
        if (automaton.takeSameCharacter(preferred, other) && seen.add(paths)) {
            open.push(paths);
        }
    }

    private List<Integer> after(int node) {
        return followers.computeIfAbsent(node, automaton::after);
    }

    private void step() {
        if (++steps > MOST_STEPS) {
            throw new IllegalArgumentException(
                    "this pattern has too many choices for its groups to be used; match it in parts");
        }
    }
}
