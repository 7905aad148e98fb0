package dev.millrace.engine.expression;

import dev.millrace.sql.plan.RegexOutline;
import dev.millrace.sql.plan.RegexTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds Glushkov's automaton for ASCII texts: a <em>place</em> for each character of a pattern, and an <em>edge</em> to each that may come
 * next. Place 0 is where a match begins.
 *
 * <p>Anchors hold or fail by what is around a point in the text, which is one of eight <em>settings</em>. An edge is its place above a
 * bit for each setting in which it may be taken.
 */
final class RegexPlaces {
    static final int AT_START = 1;
    static final int AT_END = 2;
    static final int AT_WORD_EDGE = 4;
    static final int SETTINGS = 8;
    static final int ANY_SETTING = (1 << SETTINGS) - 1;
    static final Compiled<RegexTree.Atom, long[]> CLASSES =
            new Compiled<>(atom -> Arrays.copyOf(RegexOutline.asciiOf(atom).toLongArray(), 2), bits -> 4);

    private static final int MOST_EDGES_FOR_A_PLACE = 8;
    private static final int FREE_EDGES = 256;

    /** For each place, two words with a bit for each character that it takes. Place 0 has those that can begin a match past the start. */
    final LongArrayList taken = LongArrayList.of(0, 0);

    /** For each place, a bit for each group that it is in. */
    final LongArrayList groups = LongArrayList.of(0);

    /** A bit for each group that a match may go through twice. */
    long repeatedGroups;

    int groupCount;
    boolean hasWordEdges;
    boolean hasEnd;

    private final List<IntArrayList> next = new ArrayList<>(List.of(new IntArrayList()));
    private final IntArrayList endings = IntArrayList.of(0);
    private long openGroups;
    private int openRepeats;

    /** Below zero, it has given up. */
    private int spareEdges;

    /**
     * Of a part of the pattern: the edges into it, the places at which it may be left, written as edges, and the settings in which it
     * matches nothing at all.
     */
    private record Piece(IntArrayList first, IntArrayList last, int empty) {
        Piece(int empty) {
            this(new IntArrayList(), new IntArrayList(), empty);
        }
    }

    RegexPlaces(RegexOutline outline) {
        spareEdges = MOST_EDGES_FOR_A_PLACE * outline.size() + FREE_EDGES;
        Piece whole = then(new Piece(new IntArrayList(), IntArrayList.of(ANY_SETTING), 0), pieceOf(outline.tree()));
        whole.last.forEach((int end) -> endings.elements()[end >>> SETTINGS] |= end & ANY_SETTING);
        next.get(0).forEach((int edge) -> {
            for (int half = 0; half < 2 && (edge & settingsWith(AT_START, false)) != 0; half++) {
                taken.elements()[half] |= taken.getLong(2 * (edge >>> SETTINGS) + half);
            }
        });
    }

    boolean hasGivenUp() {
        return spareEdges < 0;
    }

    /** For each ASCII character, a bit for each place that takes it. They must fit in a word. */
    long[] takersByCharacter() {
        long[] takers = new long[RegexOutline.ASCII];
        for (int word = 2; word < taken.size(); word++) {
            for (long left = taken.getLong(word); left != 0; left &= left - 1) {
                takers[word % 2 * Long.SIZE + Long.numberOfTrailingZeros(left)] |= 1L << (word / 2);
            }
        }
        return takers;
    }

    /** For each place: where its edges begin in the array, above the settings in which a match may end there. The edges follow. */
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
            hasEnd |= anchor == RegexTree.Anchor.END;
            return new Piece(
                    switch (anchor) {
                        case START -> settingsWith(AT_START, true);
                        case END -> settingsWith(AT_END, true);
                        case WORD_EDGE -> settingsWith(AT_WORD_EDGE, true);
                        case NO_WORD_EDGE -> settingsWith(AT_WORD_EDGE, false);
                    });
        } else if (tree instanceof RegexTree.Repeat repeat) {
            int depth = repeat.most() == 1 ? 0 : 1;
            openRepeats += depth;
            Piece rounds = repeated(repeat);
            openRepeats -= depth;
            return rounds;
        }
        return tree instanceof RegexTree.Group group ? inside(group) : anyOf((RegexTree.Choice) tree);
    }

    private Piece inside(RegexTree.Group group) {
        long outer = openGroups;
        openGroups |= 1L << group.number();
        repeatedGroups |= openRepeats > 0 ? 1L << group.number() : 0;
        groupCount = Math.max(groupCount, group.number());
        Piece piece = anyOf(group.inside());
        openGroups = outer;
        return piece;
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
        groups.add(openGroups);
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

    private static int settingsWith(int feature, boolean wanted) {
        int settings = 0;
        for (int setting = 0; setting < SETTINGS; setting++) {
            settings |= ((setting & feature) != 0) == wanted ? 1 << setting : 0;
        }
        return settings;
    }
}
