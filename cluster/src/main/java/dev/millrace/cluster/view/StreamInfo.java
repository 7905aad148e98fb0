package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import dev.millrace.records.Schema;

public record StreamInfo(int id, Name name, Schema schema, long createdAt, long retentionMs) {
    public StreamInfo withSchema(Schema newSchema) {
        return new StreamInfo(id, name, newSchema, createdAt, retentionMs);
    }
}
