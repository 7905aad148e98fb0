package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Derivation;
import java.util.List;

/** A checked statement, with the work that needs its plan already done, so that the sequencer only checks names. */
public sealed interface Definition
        permits Definition.OfJoin,
                Definition.OfRows,
                Definition.OfQuery,
                Definition.OfStream,
                Definition.OfDrop,
                Definition.OfAlteration,
                Definition.OfStreamDrop,
                Definition.OfRefusal,
                Definition.OfPurge,
                Definition.OfDerived,
                Definition.OfDropWithReaders,
                Definition.OfInstalment,
                Definition.OfRepeat,
                Definition.OfGuard,
                Definition.OfAction,
                Definition.OfSink,
                Definition.OfSinkOrder,
                Definition.OfPiece,
                Definition.OfOwnership,
                Definition.OfPlan,
                Definition.OfRetention,
                Definition.OfBackfill,
                Definition.OfIdleAction,
                Definition.OfReplacement,
                Definition.OfPremise {
    static int checksumOf(Schema schema) {
        return Codec.of(Schema.class).encode(schema).checksum();
    }

    record OfStream(Statement.CreateStream statement) implements Definition {}

    /** The plan is valid only for a stream with the given checksum of its schema. */
    record OfQuery(
            Name name,
            int line,
            String text,
            Name stream,
            int schemaChecksum,
            Lane lane,
            int partition,
            byte[] encodedPlan,
            List<String> columnNames,
            long sizeMs,
            boolean onMeasuredTime,
            long retentionMs,
            boolean replaces)
            implements Definition {
        public OfQuery withPlan(byte[] other) {
            return new OfQuery(
                    name,
                    line,
                    text,
                    stream,
                    schemaChecksum,
                    lane,
                    partition,
                    other,
                    columnNames,
                    sizeMs,
                    onMeasuredTime,
                    retentionMs,
                    replaces);
        }
    }

    record OfOwnership(Statement.Ownership statement) implements Definition {}

    /** It is the first of its request. */
    record OfPlan(ApplyPlan plan) implements Definition {}

    record OfDrop(Statement.DropQuery statement) implements Definition {}

    record OfRepeat(Statement.RepeatQuery statement) implements Definition {}

    record OfPurge(Statement.PurgeQuery statement) implements Definition {}

    record OfAlteration(Statement.AlterStream statement) implements Definition {}

    record OfStreamDrop(Statement.DropStream statement) implements Definition {}

    /** Comes before a query that joins the table to the stream, and has no result of its own. */
    record OfJoin(int line, Name stream, Name table, int schemaChecksum) implements Definition {}

    record OfRows(Name table, int line, int schemaChecksum, Bytes rows, int[] kept) implements Definition {}

    /** Some of a long request's statements, which all come like this. They stay encoded on their way, since loops pass them on. */
    record OfInstalment(Bytes encoded) implements Definition {}

    /** Stands for numbered statements that did not compile against the catalog, so that every copy gets one reply. */
    record OfRefusal(Outcome.Refused refused) implements Definition {}

    /** Comes before a query that reads it, and after its own subqueries. Neither it nor they have a result. */
    record OfDerived(int line, Name stream, Schema schema, Derivation plan) implements Definition {}

    record OfDropWithReaders(Statement.DropWithReaders statement) implements Definition {}

    /** Comes before the definitions of one statement, which are so many. */
    record OfGuard(Statement.Guard guard, int definitions) implements Definition {}

    record OfAction(Statement.HandleAlarm statement) implements Definition {}

    /** An order that met no key when its node asked. The sequencer says so in its result, which a repeat then gets too. From the eighth edition. */
    record OfIdleAction(Statement.HandleAlarm statement) implements Definition {}

    /** From the ninth edition. */
    record OfReplacement(Statement.ReplaceRows statement) implements Definition {}

    /** It is the last of its request, and has no result. From the ninth edition. */
    record OfPremise(Premise premise) implements Definition {}

    record OfSink(Statement.CreateSink statement) implements Definition {}

    record OfSinkOrder(Statement.OrderSink statement) implements Definition {}

    /** Comes first in each piece of a long request, which has so many {@code statements} in all. */
    record OfPiece(long request, int index, int count, int statements) implements Definition {
        public boolean isLast() {
            return index == count - 1;
        }
    }

    record OfRetention(Statement.SetRetention statement) implements Definition {}

    /**
     * Comes just before a query that starts in the past, and has no result of its own.
     *
     * @param streamId the stream whose footing at that time this is, or -1 if the sender knew of none by its name
     */
    record OfBackfill(long startsAt, int streamId, Footing footing) implements Definition {}
}
