package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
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
    private final ColumnBatch operands = new ColumnBatch(List.of(), 0);
    private final Map<ColumnType, List<ColumnVector>> vectors = new EnumMap<>(ColumnType.class);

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

    /** Valid until the next call. */
    ColumnBatch operandsOf(List<ColumnType> types) {
        for (int operand = 0; operand < types.size(); operand++) {
            ColumnType type = types.get(operand);
            List<ColumnVector> ofType = vectors.computeIfAbsent(type, absent -> new ArrayList<>());
            while (ofType.size() <= operand) {
                ofType.add(new ColumnVector(type, Pairs.CAPACITY));
            }
            operands.attach(operand, ofType.get(operand));
        }
        return operands;
    }
}
