package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The scratch space of matching, which all the indexes of one thread share. */
public final class MatchWorkspace {
    private static final int MOST_OPERAND_BATCHES = 32;

    final RowEvaluator evaluator;

    /** Rows with their buckets. */
    final Pairs candidates = new Pairs();

    /** Rows with their terms. */
    final Pairs pending = new Pairs();

    /** Rows with their slots in one template. */
    final Pairs delivered = new Pairs();

    final Runs runs = new Runs();
    final int[] everyRow = IntStream.range(0, Pairs.CAPACITY).toArray();
    final int[] ints = new int[Pairs.CAPACITY];
    final long[] longs = new long[Pairs.CAPACITY];
    final long[] candidateValues = new long[Pairs.CAPACITY];

    private final Map<List<ColumnType>, ColumnBatch> operandBatches = new HashMap<>();

    public MatchWorkspace(RowEvaluator evaluator) {
        this.evaluator = evaluator;
    }

    ColumnBatch operandsOf(Residual residual) {
        if (operandBatches.size() > MOST_OPERAND_BATCHES) {
            operandBatches.clear();
        }
        return operandBatches.computeIfAbsent(residual.shape.types(), ColumnBatch::new);
    }
}
