package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Scratch columns for the operands of any {@link Residual}. */
public final class Operands {
    private final ColumnBatch batch = new ColumnBatch(List.of(), 0);
    private final Map<ColumnType, List<ColumnVector>> vectors = new EnumMap<>(ColumnType.class);
    private final int capacity;

    public Operands(int capacity) {
        this.capacity = capacity;
    }

    /** Valid until the next call. */
    ColumnBatch of(List<ColumnType> types) {
        for (int operand = 0; operand < types.size(); operand++) {
            ColumnType type = types.get(operand);
            List<ColumnVector> ofType = vectors.computeIfAbsent(type, absent -> new ArrayList<>());
            while (ofType.size() <= operand) {
                ofType.add(new ColumnVector(type, capacity));
            }
            batch.attach(operand, ofType.get(operand));
        }
        return batch;
    }
}
