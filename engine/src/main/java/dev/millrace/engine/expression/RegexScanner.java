package dev.millrace.engine.expression;

import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.RegexTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Says whether a regular expression matches anywhere in a short ASCII text, ten times sooner than RE2/J, and takes about as long to make
 * as one search by that. It is Glushkov's automaton: a <em>place</em> for each character of the pattern, and an <em>edge</em> to each
 * that may come next. Safe from any thread.
 *
 * <p>Anchors hold or fail by what is around a point in the text, which is one of eight <em>settings</em>. An edge is its place above a
 * bit for each setting in which it may be taken.
 */
final class RegexScanner {
    enum Answer {
        NO,
        YES,
        /** RE2/J must be asked. */
        UNSURE
    }

    private static final int AT_START = 1;
    private static final int AT_END = 2;
    private static final int AT_WORD_EDGE = 4;
    private static final int SETTINGS = 8;
    private static final int ANY_SETTING = (1 << SETTINGS) - 1;
    private static final int MOST_EDGES_FOR_A_PLACE = 8;
    private static final int FREE_EDGES = 256;
    private static final Compiled<RegexTree.Atom, long[]> CLASSES =
            new Compiled<>(atom -> Arrays.copyOf(RegexOutline.asciiOf(atom).toLongArray(), 2), bits -> 4);
    private static final long[] WORD_CHARACTERS = CLASSES.get(new RegexTree.Atom("\\w"));

    /** Place 0 is where a match begins. It takes the characters that any match can begin with, past the text's start. */
    private final long[] taken;

    /** For each place: where its edges begin in this array, above the settings in which a match may end there. The edges follow. */
    private final int[] edges;

    private final int placeCount;
    private final boolean ignoresCase;
    private final boolean hasWordEdges;

    /** RE2/J might spend too many steps on a longer text, which is a fault. */
    private final int longestText;

    RegexScanner(RegexOutline outline) {
        Builder builder = new Builder(MOST_EDGES_FOR_A_PLACE * outline.size() + FREE_EDGES);
        builder.finish(outline.tree());
        taken = builder.taken.toLongArray();
        edges = builder.spareEdges < 0 ? new int[0] : builder.packEdges();
        placeCount = builder.next.size();
        ignoresCase = outline.ignoresCase();
        hasWordEdges = builder.hasWordEdges;
        longestText = builder.spareEdges < 0 ? -1 : (int) (2 * Arguments.MOST_STEPS / outline.mostSteps(0, 1)) - 2;
    }

    /** In hundreds of bytes. */
    int weight() {
        return 3 + (Long.BYTES * taken.length + Integer.BYTES * edges.length) / 100;
    }

    /** Charges the arguments for its steps. */
    Answer scan(String text, Arguments payer) {
        if (text.length() > longestText || !Texts.isAscii(text)) {
            return Answer.UNSURE;
        }
        int[] lists = payer.scratch(3 * placeCount);
        Arrays.fill(lists, 0, placeCount, -1);
        int now = placeCount;
        int then = 2 * placeCount;
        int count = 0;
        long steps = 0;
        boolean found = false;
        for (int at = 0; at <= text.length() && !found; at++) {
            at = count == 0 && at > 0 && (edges[0] & ANY_SETTING) == 0 ? nextBeginning(text, at) : at;
            int setting = 1 << settingAt(text, at);
            int next = at < text.length() ? letterAt(text, at) : 0;
            int thenCount = 0;
            lists[now + count++] = 0;
            for (int i = 0; i < count; i++) {
                int place = lists[now + i];
                found |= (edges[place] & setting) != 0;
                for (int edge = edges[place] >>> SETTINGS; edge < edges[place + 1] >>> SETTINGS; edge++) {
                    int target = edges[edge] >>> SETTINGS;
                    // The first part of the lists has where each place was last reached.
                    if ((edges[edge] & setting) != 0 && takes(taken, target, next) && lists[target] != at) {
                        lists[target] = at;
                        lists[then + thenCount++] = target;
                    }
                    steps++;
                }
            }
            count = thenCount;
            then = now;
            now = 3 * placeCount - now;
        }
        payer.count(2 * steps);
        return found ? Answer.YES : Answer.NO;
    }

    private int nextBeginning(String text, int from) {
        int at = (taken[0] | taken[1]) == 0 ? text.length() : from;
        while (at < text.length() && !takes(taken, 0, letterAt(text, at))) {
            at++;
        }
        return at;
    }

    private int letterAt(String text, int at) {
        char next = text.charAt(at);
        return ignoresCase && next >= 'A' && next <= 'Z' ? next - 'A' + 'a' : next;
    }

    private int settingAt(String text, int at) {
        return (at == 0 ? AT_START : 0)
                | (at == text.length() ? AT_END : 0)
                | (hasWordEdges && isInWord(text, at - 1) != isInWord(text, at) ? AT_WORD_EDGE : 0);
    }

    private static boolean isInWord(String text, int at) {
        return at >= 0 && at < text.length() && takes(WORD_CHARACTERS, 0, text.charAt(at));
    }

    private static boolean takes(long[] classes, int place, int character) {
        return (classes[2 * place + (character >> 6)] >>> character & 1) != 0;
    }

    private static int settingsWith(int feature, boolean wanted) {
        int settings = 0;
        for (int setting = 0; setting < SETTINGS; setting++) {
            settings |= ((setting & feature) != 0) == wanted ? 1 << setting : 0;
        }
        return settings;
    }

    /**
     * Of a part of the pattern: the edges into it, the places at which it may be left, written as edges, and the settings in which it
     * matches nothing at all.
     */
    private record Piece(IntArrayList first, IntArrayList last, int empty) {
        Piece(int empty) {
            this(new IntArrayList(), new IntArrayList(), empty);
        }
    }

    private static final class Builder {
        final LongArrayList taken = LongArrayList.of(0, 0);
        final List<IntArrayList> next = new ArrayList<>(List.of(new IntArrayList()));
        final IntArrayList endings = IntArrayList.of(0);
        boolean hasWordEdges;

        /** Below zero, it has given up. */
        int spareEdges;

        Builder(int mostEdges) {
            spareEdges = mostEdges;
        }

        void finish(RegexTree tree) {
            Piece whole = then(new Piece(new IntArrayList(), IntArrayList.of(ANY_SETTING), 0), pieceOf(tree));
            whole.last.forEach((int end) -> endings.elements()[end >>> SETTINGS] |= end & ANY_SETTING);
            next.get(0).forEach((int edge) -> {
                for (int half = 0; half < 2 && (edge & settingsWith(AT_START, false)) != 0; half++) {
                    taken.elements()[half] |= taken.getLong(2 * (edge >>> SETTINGS) + half);
                }
            });
        }

        int[] packEdges() {
            IntArrayList packed = new IntArrayList(new int[next.size() + 1]);
            for (int place = 0; place < next.size(); place++) {
                packed.set(place, packed.size() << SETTINGS | endings.getInt(place));
                packed.addAll(next.get(place));
            }
            packed.set(next.size(), packed.size() << SETTINGS);
            return packed.toIntArray();
        }

        private Piece pieceOf(RegexTree tree) {
            if (tree instanceof RegexTree.Atom atom) {
                return place(atom);
            } else if (tree instanceof RegexTree.Anchor anchor) {
                hasWordEdges |= anchor == RegexTree.Anchor.WORD_EDGE || anchor == RegexTree.Anchor.NO_WORD_EDGE;
                return new Piece(
                        switch (anchor) {
                            case START -> settingsWith(AT_START, true);
                            case END -> settingsWith(AT_END, true);
                            case WORD_EDGE -> settingsWith(AT_WORD_EDGE, true);
                            case NO_WORD_EDGE -> settingsWith(AT_WORD_EDGE, false);
                        });
            } else if (tree instanceof RegexTree.Repeat repeat) {
                return repeated(repeat);
            }
            return anyOf(tree instanceof RegexTree.Group group ? group.inside() : (RegexTree.Choice) tree);
        }

        private Piece place(RegexTree.Atom atom) {
            long[] bits = new long[2];
            int point = atom.point();
            if (point == RegexTree.Atom.MANY) {
                bits = CLASSES.get(atom);
            } else if (point < RegexOutline.ASCII) {
                bits[point >> 6] = 1L << point;
            }
            int edge = next.size() << SETTINGS | ANY_SETTING;
            taken.addElements(taken.size(), bits);
            next.add(new IntArrayList(1));
            endings.add(0);
            return new Piece(IntArrayList.of(edge), IntArrayList.of(edge), 0);
        }

        private Piece anyOf(RegexTree.Choice choice) {
            Piece any = new Piece(0);
            for (List<RegexTree> branch : choice.branches()) {
                Piece row = new Piece(ANY_SETTING);
                for (RegexTree part : branch) {
                    row = then(row, pieceOf(part));
                }
                any.first.addAll(row.first);
                any.last.addAll(row.last);
                any = new Piece(any.first, any.last, any.empty | row.empty);
            }
            return any;
        }

        /** From the last round backwards, so that one which may be left out leads only to the next. */
        private Piece repeated(RegexTree.Repeat repeat) {
            boolean isEndless = repeat.most() == RegexTree.ENDLESS;
            int rounds = isEndless ? Math.max(1, repeat.least()) : repeat.most();
            Piece rest = new Piece(ANY_SETTING);
            for (int round = rounds; round > 0 && spareEdges >= 0; round--) {
                Piece own = pieceOf(repeat.part());
                if (isEndless && round == rounds) {
                    connect(own.last, own.first);
                }
                rest = then(own, rest);
                rest = round > repeat.least() ? new Piece(rest.first, rest.last, ANY_SETTING) : rest;
            }
            return rest;
        }

        /** It uses both pieces up. */
        private Piece then(Piece before, Piece after) {
            connect(before.last, after.first);
            addWithin(before.empty, after.first, before.first);
            addWithin(after.empty, before.last, after.last);
            return new Piece(before.first, after.last, before.empty & after.empty);
        }

        private void connect(IntArrayList from, IntArrayList to) {
            spareEdges = (int) Math.max(-1, spareEdges - (long) from.size() * to.size());
            for (int i = 0; i < from.size() && spareEdges >= 0; i++) {
                addWithin(from.getInt(i) & ANY_SETTING, to, next.get(from.getInt(i) >>> SETTINGS));
            }
        }

        private static void addWithin(int settings, IntArrayList edges, IntArrayList into) {
            for (int i = 0; settings != 0 && i < edges.size(); i++) {
                if ((edges.getInt(i) & settings) != 0) {
                    into.add(edges.getInt(i) & (~ANY_SETTING | settings));
                }
            }
        }
    }
}
