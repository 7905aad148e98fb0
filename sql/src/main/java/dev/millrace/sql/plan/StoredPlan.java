package dev.millrace.sql.plan;

import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Appended;
import dev.millrace.records.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A plan as a query's registration holds it. The bytes of a bare {@link QueryPlan} are one too.
 *
 * @param flavours of the result's columns, or empty if all are plain. It is null for a subquery, which only its own statement reads, and
 *     for a query from before data format 4
 * @param formerFlag data format 4 said here whether any column that is read has {@link Absences}. It missed some, and is ignored
 * @param absentInputs the columns of the rows that it reads which may have them. It is stored only with the flavours, from data format 5
 */
public record StoredPlan(
        QueryPlan plan,
        @Appended @Nullable List<Flavour> flavours,
        @Appended boolean formerFlag,
        @Appended @Nullable List<Integer> absentInputs) {
    private static final Codec<StoredPlan> CODEC = Codec.of(StoredPlan.class);

    public StoredPlan(QueryPlan plan, @Nullable List<Flavour> flavours, @Nullable List<Integer> absentInputs) {
        this(plan, flavours, false, absentInputs);
    }

    public static StoredPlan bare(QueryPlan plan) {
        return new StoredPlan(plan, null, null);
    }

    public static StoredPlan decode(byte[] bytes) {
        return NotedPlan.decode(bytes).plan();
    }

    public byte[] encode() {
        return (flavours == null ? Codec.of(QueryPlan.class).encode(plan) : CODEC.encode(this)).toArray();
    }

    /** Where it is not known what lies further down, any column of results may have them. */
    Absences absences() {
        Watermark watermark = Cadence.of(plan).timing().watermark();
        boolean readsResults = watermark != null && watermark.isDerived();
        return new Absences(absentInputs == null ? column -> readsResults : absentInputs::contains);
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
