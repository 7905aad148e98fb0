package dev.millrace.sql.plan;

import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan as a query's registration holds it. The bytes of a bare {@link QueryPlan} are one too.
 *
 * @param flavours of the result's columns, or empty if all are plain. It is null for a subquery, which only its own statement reads, and
 *     for a query from before data format 4
 * @param readsAbsences whether the results that it reads {@link #mayHaveAbsences}. It is stored only with the flavours
 */
public record StoredPlan(
        QueryPlan plan,
        @Appended @Nullable List<Flavour> flavours,
        @Appended boolean readsAbsences) {
    private static final Codec<StoredPlan> CODEC = Codec.of(StoredPlan.class);

    public static StoredPlan bare(QueryPlan plan) {
        return new StoredPlan(plan, null, false);
    }

    public static StoredPlan decode(byte[] bytes) {
        return CODEC.decode(Bytes.of(bytes));
    }

    public byte[] encode() {
        return (flavours == null ? Codec.of(QueryPlan.class).encode(plan) : CODEC.encode(this)).toArray();
    }

    /** Whether a condition, here or further down, may leave a meter out for a while. */
    public boolean mayHaveAbsences() {
        return readsAbsences || Absences.arePossibleIn(plan);
    }

    /** Whether what this says of its columns is true of the other's. */
    public boolean hasFlavoursOf(StoredPlan other) {
        return flavours == null || flavours.equals(other.flavours);
    }

    public Flavour flavourOf(int column) {
        if (flavours == null) {
            return UnstoredFlavours.of(plan, column);
        }
        return flavours.isEmpty() ? Flavour.PLAIN : flavours.get(column);
    }
}
