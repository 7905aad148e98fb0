package dev.millrace.cli;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Timestamp;
import dev.millrace.testkit.FakeRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;

/** Meters' readings as a registry's serializers write them. */
enum EncodedReadings {
    AVRO("""
            {"type": "record", "name": "Reading", "fields": [{"name": "meter_id", "type": "long"}%s]}""", """
            , {"name": "feeder_id", "type": "int"}, {"name": "kw", "type": "double"}, {"name": "voltage", "type": "double"},
            {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-millis"}}"""),
    PROTOBUF("""
            syntax = "proto3"; import "google/protobuf/timestamp.proto"; message Reading { int64 meter_id = 1; %s }""", "int32 feeder_id = 2; double kw = 3; double voltage = 4; google.protobuf.Timestamp ts = 5;");

    static final String COLUMNS = "meter_id BIGINT, feeder_id INT, kw DOUBLE, voltage DOUBLE, ts TIMESTAMP";

    private final String keySchema;
    private final String valueSchema;

    EncodedReadings(String schema, String otherFields) {
        keySchema = schema.replace("%s", "");
        valueSchema = schema.replace("%s", otherFields);
    }

    void register(FakeRegistry registry) {
        registry.put(1, name(), "key", keySchema);
        registry.put(2, name(), "value", valueSchema);
    }

    /** For a meter below 64. */
    byte[] key(int meter) {
        return FakeRegistry.message(
                1, this == AVRO ? new byte[] {(byte) (2 * meter)} : new byte[] {0, 8, (byte) meter});
    }

    byte[] value(long meter, int feeder, double kw, double voltage, long ts) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            if (this == AVRO) {
                BinaryEncoder out = EncoderFactory.get().directBinaryEncoder(body, null);
                out.writeLong(meter);
                out.writeInt(feeder);
                out.writeDouble(kw);
                out.writeDouble(voltage);
                out.writeLong(ts);
            } else {
                CodedOutputStream out = CodedOutputStream.newInstance(body, 64);
                out.writeSInt32NoTag(0);
                out.writeInt64(1, meter);
                out.writeInt32(2, feeder);
                out.writeDouble(3, kw);
                out.writeDouble(4, voltage);
                out.writeMessage(
                        5,
                        Timestamp.newBuilder()
                                .setSeconds(ts / 1000)
                                .setNanos((int) (ts % 1000) * 1_000_000)
                                .build());
                out.flush();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return FakeRegistry.message(2, body.toByteArray());
    }
}
