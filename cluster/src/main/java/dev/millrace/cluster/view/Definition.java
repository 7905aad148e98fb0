package dev.millrace.cluster.view;

import dev.millrace.engine.Lane;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.List;

/** A checked statement, with the work that needs its plan already done, so that the sequencer only checks names. */
public sealed interface Definition {
    record OfStream(Statement.CreateStream statement) implements Definition {}

    /** The plan is valid only for a stream with the given fingerprint of its schema. */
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
            long retentionMs)
            implements Definition {}

    record OfDrop(Statement.DropQuery statement) implements Definition {}
}
