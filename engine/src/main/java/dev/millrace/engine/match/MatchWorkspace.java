package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The scratch space of matching, which all the indexes of one thread share. */
public final class MatchWorkspace {
    final RowEvaluator evaluator;
    final BlockKeys block;
    final BlockCodes codes;

    /** Rows on their way down a tree, those that take a step now, and those that have got to a leaf. */
    final WordList pending = new WordList();

    final Pairs round = new Pairs();
    final WordList arrived = new WordList();

    /** Positions among those that have arrived. */
    int[] watched = IntArrays.EMPTY_ARRAY;

    final WordList candidates = new WordList();

    /** Rows with a residual to test, as the key, and a use of it. */
    final WordList doubts = new WordList();

    /** Rows with a template, as the key, and a slot. */
    final WordList matches = new WordList();

    /** Rows with their slots in one template. */
    final Pairs delivered = new Pairs();

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    final Runs runs = new Runs();
    final SeenRows seen = new SeenRows();
    final int[] everyRow = IntStream.range(0, Pairs.CAPACITY).toArray();
    final int[] wildRows = new int[Pairs.CAPACITY];
    final int[] links = new int[Pairs.CAPACITY];
    final int[] positions = new int[Pairs.CAPACITY];

    private final List<int[]> selections = new ArrayList<>();
    public final Operands operands = new Operands(Pairs.CAPACITY);

    public MatchWorkspace(RowEvaluator evaluator) {
        this.evaluator = evaluator;
        block = new BlockKeys(evaluator);
        codes = new BlockCodes(block);
    }

    /** Room for some rows. */
    int[] selection(int number) {
        while (number >= selections.size()) {
            selections.add(new int[Pairs.CAPACITY]);
        }
        return selections.get(number);
    }
}
