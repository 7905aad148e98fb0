package dev.millrace.engine.match;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The scratch space of matching, which all the indexes of one thread share. */
public final class MatchWorkspace {
    final RowEvaluator evaluator;
    final BlockKeys block;

    /** Rows on their way down a tree, those that take a step now, and those that have got to a leaf. */
    final Visits pending = new Visits();

    final Pairs round = new Pairs();
    final Visits arrived = new Visits();
    final Visits ordered = new Visits();
    final int[] rowStarts = new int[Pairs.CAPACITY + 1];

    /** Rows with their entries, and for each pair its constants' place in its residual. */
    final Pairs pairs = new Pairs();

    final int[] uses = new int[Pairs.CAPACITY];

    /** Rows with their slots in one template. */
    final Pairs delivered = new Pairs();

    final Runs runs = new Runs();
    final SeenRows seen = new SeenRows();
    final int[] everyRow = IntStream.range(0, Pairs.CAPACITY).toArray();
    final int[] ints = new int[Pairs.CAPACITY];
    final int[] positions = new int[Pairs.CAPACITY];

    private final List<int[]> selections = new ArrayList<>();
    public final Operands operands = new Operands(Pairs.CAPACITY);

    public MatchWorkspace(RowEvaluator evaluator) {
        this.evaluator = evaluator;
        block = new BlockKeys(evaluator);
    }

    /** Room for some rows. They are first asked for in order. */
    int[] selection(int number) {
        if (number == selections.size()) {
            selections.add(new int[Pairs.CAPACITY]);
        }
        return selections.get(number);
    }
}
