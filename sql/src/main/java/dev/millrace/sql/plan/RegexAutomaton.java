package dev.millrace.sql.plan;

import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The paths through a pattern that {@link RegexDialect} has spelt, in the order in which RE2 prefers them. Anchors are taken to hold. */
final class RegexAutomaton {
    static final int ACCEPT = 0;

    private static final java.util.regex.Pattern CODE = java.util.regex.Pattern.compile("\\\\x\\{(\\w+)}");
    private static final Place NOWHERE = new Place(0, 0);

    /**
     * @param zone how many parentheses stand before an atom
     * @param part how many of those are of outermost groups that capture
     */
    record Place(int zone, int part) {}

    /**
     * @param atom the character that it takes, or null if it only leads on
     * @param next in order of preference
     */
    private record Node(@Nullable String atom, Place place, List<Integer> next) {}

    private final List<Node> nodes = new ArrayList<>(List.of(new Node("", NOWHERE, List.of())));
    private final Map<String, BitSet> samplesByAtom = new HashMap<>();
    private final Runnable onStep;

    /** If two atoms share any character, they share one of these. */
    private final int[] samples;

    private int depth;
    private Place place = NOWHERE;
    private boolean hasLongChoice;
    private boolean repeatsEmptyGroup;

    final int start;

    /** @param onStep is run for each unit of work, and may end it by throwing */
    RegexAutomaton(String inRe2, Runnable onStep) {
        this.onStep = onStep;
        IntStream named = CODE.matcher(inRe2).results().mapToInt(code -> Integer.parseInt(code.group(1), 16));
        samples = IntStream.concat(IntStream.rangeClosed(0, 128), IntStream.concat(named, inRe2.codePoints()))
                .flatMap(point -> IntStream.of(point - 1, point, point + 1))
                .filter(Character::isValidCodePoint)
                .distinct()
                .toArray();
        start = add(null, NOWHERE, List.of(read(RegexReader.read(inRe2)).applyAsInt(ACCEPT)));
    }

    /** Whether it has a bar, or a quantifier on a group. */
    boolean hasLongChoice() {
        return hasLongChoice;
    }

    /** RE2 ends such a repeat at its first empty round, and so may take less than it could. */
    boolean repeatsEmptyGroup() {
        return repeatsEmptyGroup;
    }

    int size() {
        return nodes.size();
    }

    boolean takesCharacter(int node) {
        return node != ACCEPT && nodes.get(node).atom != null;
    }

    Place placeOf(int node) {
        return nodes.get(node).place;
    }

    /** The nodes that may take the next character, and {@link #ACCEPT}, the preferred one first. */
    List<Integer> after(int node) {
        List<Integer> found = new ArrayList<>();
        BitSet seen = new BitSet();
        Deque<Integer> open = new ArrayDeque<>(nodes.get(node).next);
        while (!open.isEmpty()) {
            onStep.run();
            int next = open.pop();
            Node reached = nodes.get(next);
            if (!seen.get(next) && reached.atom != null) {
                found.add(next);
            } else if (!seen.get(next)) {
                for (int way = reached.next.size() - 1; way >= 0; way--) {
                    open.push(reached.next.get(way));
                }
            }
            seen.set(next);
        }
        return found;
    }

    boolean takeSameCharacter(int one, int other) {
        return takesCharacter(one) && takesCharacter(other) && samplesOf(one).intersects(samplesOf(other));
    }

    private BitSet samplesOf(int node) {
        return samplesByAtom.computeIfAbsent(String.valueOf(nodes.get(node).atom), atom -> {
            Pattern pattern = Pattern.compile(atom, Pattern.DOTALL);
            BitSet taken = new BitSet();
            for (int sample = 0; sample < samples.length; sample++) {
                onStep.run();
                taken.set(sample, pattern.matches(Character.toString(samples[sample])));
            }
            return taken;
        });
    }

    /** Each part is read as what makes its nodes: it takes the node that follows it, and gives its first. */
    private IntUnaryOperator read(RegexTree tree) {
        if (tree instanceof RegexTree.Choice choice) {
            return readAlternatives(choice);
        } else if (tree instanceof RegexTree.Group group) {
            return readGroup(group);
        } else if (tree instanceof RegexTree.Repeat repeat) {
            hasLongChoice |= repeat.part() instanceof RegexTree.Group;
            return repeated(read(repeat.part()), repeat);
        }
        Place own = place;
        return next -> tree instanceof RegexTree.Atom atom ? add(atom.spelling(), own, List.of(next)) : next;
    }

    private IntUnaryOperator readAlternatives(RegexTree.Choice choice) {
        hasLongChoice |= choice.branches().size() > 1;
        List<IntUnaryOperator> branches =
                choice.branches().stream().map(this::readBranch).toList();
        return next -> add(
                null,
                NOWHERE,
                branches.stream().map(branch -> branch.applyAsInt(next)).toList());
    }

    private IntUnaryOperator readBranch(List<RegexTree> branch) {
        List<IntUnaryOperator> parts = branch.stream().map(this::read).toList();
        return next -> {
            int first = next;
            for (int part = parts.size() - 1; part >= 0; part--) {
                first = parts.get(part).applyAsInt(first);
            }
            return first;
        };
    }

    private IntUnaryOperator readGroup(RegexTree.Group group) {
        int parts = group.number() > 0 && depth == 0 ? 1 : 0;
        place = new Place(place.zone + 1, place.part + parts);
        depth++;
        IntUnaryOperator inner = readAlternatives(group.inside());
        depth--;
        place = new Place(place.zone + 1, place.part + parts);
        return inner;
    }

    private IntUnaryOperator repeated(IntUnaryOperator part, RegexTree.Repeat repeat) {
        int least = repeat.least();
        int most = repeat.most();
        repeatsEmptyGroup |= RegexTree.shortest(repeat.part()) == 0 && most != 1;
        return next -> {
            int first = next;
            for (int left = most == RegexTree.ENDLESS ? 1 : most - least; left > 0; left--) {
                List<Integer> ways = new ArrayList<>(List.of(next));
                int fork = add(null, NOWHERE, ways);
                int again = part.applyAsInt(most == RegexTree.ENDLESS ? fork : first);
                ways.add(repeat.isLazy() ? 1 : 0, again);
                first = most == RegexTree.ENDLESS && least > 0 ? again : fork;
            }
            for (int left = most == RegexTree.ENDLESS ? least - 1 : least; left > 0; left--) {
                first = part.applyAsInt(first);
            }
            return first;
        };
    }

    private int add(@Nullable String atom, Place where, List<Integer> next) {
        onStep.run();
        nodes.add(new Node(atom, where, next));
        return nodes.size() - 1;
    }
}
