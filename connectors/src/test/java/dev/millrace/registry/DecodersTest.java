package dev.millrace.registry;

import static dev.millrace.testkit.FakeRegistry.message;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DoubleValue;
import com.google.protobuf.Timestamp;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Fields;
import dev.millrace.connector.Outage;
import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.JsonMessages;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.FakeRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The messages are written by the formats' own libraries. */
class DecodersTest {
    private static final String SITE = """
            {"type": "record", "name": "Site", "namespace": "grid", "fields": [{"name": "feeder", "type": "int"}]}""";
    private static final String READING = """
            {"type": "record", "name": "Reading", "fields": [
              {"name": "id", "type": "long"}, {"name": "kw", "type": ["null", "double"]}, {"name": "v", "type": "float"},
              {"name": "ok", "type": "boolean"}, {"name": "note", "type": ["null", "string"]},
              {"name": "phase", "type": {"type": "enum", "name": "Phase", "symbols": ["A", "B"]}},
              {"name": "ts", "type": {"type": "long", "logicalType": "timestamp-micros"}},
              {"name": "early", "type": {"type": "long", "logicalType": "timestamp-millis"}},
              {"name": "day", "type": {"type": "int", "logicalType": "date"}},
              {"name": "kwh", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 3}},
              {"name": "raw", "type": {"type": "fixed", "name": "Two", "size": 2}}, {"name": "site", "type": "grid.Site"},
              {"name": "amps", "type": {"type": "array", "items": "int"}}, {"name": "tags", "type": {"type": "map", "values": "string"}},
              {"name": "previous", "type": ["null", "Reading"]}]}""";
    private static final String PROTO = """
            syntax = "proto3";
            package grid;
            import "google/protobuf/timestamp.proto";
            import "google/protobuf/wrappers.proto";
            import "confluent/meta.proto";
            import "grid/site.proto";
            enum Phase { A = 0; B = 1; }
            message First { string name = 1; }
            message Outer {
              message Reading {
                uint64 id = 1 [(confluent.field_meta) = { doc: "the meter" }];
                double kw = 2; // comment
                optional float v = 3;
                optional sint32 step = 4;
                Phase phase = 5;
                google.protobuf.Timestamp ts = 6;
                .google.protobuf.DoubleValue hz = 7;
                oneof cause { string note = 8; bool tripped = 9; }
                Site site = 10;
                repeated int32 amps = 11;
                map<string, int32> tags = 12;
              }
            }""";

    private final FakeRegistry registry = new FakeRegistry();
    private final Decoders avro = Decoders.ofAvro(client(registry.url()), false);
    private final Decoders protobuf = Decoders.ofProtobuf(client(registry.url()), false);

    DecodersTest() {
        registry.put(1, "AVRO", "grid.Site", SITE);
        registry.put(2, "AVRO", "ami", READING, "grid.Site");
        registry.put(
                3,
                "PROTOBUF",
                "grid/site.proto",
                "syntax = \"proto2\"; package grid; message Site { required int32 feeder = 1; optional string zone = 2 [default = \"north\"]; optional int32 pole = 3; }");
        registry.put(4, "PROTOBUF", "pb", PROTO, "grid/site.proto");
    }

    @AfterEach
    void stop() {
        registry.close();
    }

    @Test
    void avrosTypesKeepTheirMeaning() {
        assertThat(read(avro, avroReading()).replace('"', '\''))
                .isEqualTo(
                        "{'id':9007199254740993,'kw':0.1,'v':230.1,'ok':true,'note':'é\\n','phase':'B','ts':1800000000123,'early':'1970-01-21T20:00:00Z',"
                                + "'day':'2027-01-15','kwh':'17','raw':'AQI=','site':{'feeder':-3},'amps':[1,2],'tags':{'a':'b'}}");
    }

    @Test
    void protobufsFieldsThatAreLeftOutAreZeroUnlessTheyCanBeAbsent() {
        assertThat(read(protobuf, protobufReading()).replace('"', '\''))
                .isEqualTo(
                        "{'tripped':false,'id':18446744073709551615,'kw':0.0,'step':-2,'phase':'7','ts':1800000000123,'hz':0.0,"
                                + "'site':{'feeder':5,'zone':'north'},'amps':[1,2],'tags':{'a':9}}");
        assertThat(read(protobuf, message(4, new byte[] {0, 10, 1, 'x'}))).isEqualTo("{\"name\":\"x\"}");
    }

    @Test
    void aChoiceThatWasNotTakenIsNullEvenWithADefault() {
        registry.put(
                5,
                "PROTOBUF",
                "either",
                "message M { oneof reading { double v = 1 [default = 230]; int32 fault = 2; } }");
        assertThat(read(protobuf, message(5, new byte[] {0, 16, 4}))).isEqualTo("{\"fault\":4}");
    }

    @Test
    void textThatIsNotUtf8IsRejectedWhereverItStands() {
        registry.put(5, "PROTOBUF", "old", "message M { optional string serial = 1; map<string, int32> tags = 2; }");
        registry.put(6, "AVRO", "tags", "{\"type\": \"map\", \"values\": \"int\"}");
        assertThat(List.of(
                        read(protobuf, message(5, new byte[] {0, 10, 1, -23})),
                        read(protobuf, message(5, new byte[] {0, 18, 3, 10, 1, -23})),
                        read(avro, message(6, new byte[] {2, 2, -23, 0, 0}))))
                .allMatch(fault -> fault.contains("UTF-8"));
    }

    @Test
    void theImportsThatConfluentHasBuiltInNeedNoReference() {
        registry.put(5, "PROTOBUF", "bill", """
                syntax = "proto3";
                import "google/type/datetime.proto";
                import "google/protobuf/api.proto";
                import "confluent/type/decimal.proto";
                message M { google.type.DateTime due = 1; confluent.type.Decimal price = 2; google.protobuf.Api by = 3; }""");
        assertThat(read(protobuf, message(5, new byte[] {0, 10, 2, 24, 9}))).contains("\"day\":9");
    }

    @Test
    void aReferenceMayBeDeletedSoftlyAndOneThatIsGoneMakesItsSchemaUnreadable() {
        registry.put(5, "PROTOBUF", "meter", "message Meter { optional int32 id = 1; }");
        registry.put(6, "PROTOBUF", "old", "import \"meter\"; message M { optional Meter meter = 1; }", "meter");
        registry.put(7, "PROTOBUF", "older", "message M {}", "gone");
        registry.delete("meter");

        assertThat(read(protobuf, message(6, new byte[] {0, 10, 2, 8, 9}))).isEqualTo("{\"meter\":{\"id\":9}}");
        assertThatThrownBy(() -> read(protobuf, message(7, new byte[] {0}))).hasMessageContaining("--skip-lost");
    }

    @Test
    void aProxysNotFoundRejectsNoMessage() {
        assertThat(read(avro, message(1, new byte[] {2}))).startsWith("{");
        registry.failWith(404);
        assertThatThrownBy(() -> read(avro, avroReading())).isInstanceOf(Outage.class);
        registry.failWith(0);
        assertThat(read(avro, avroReading())).startsWith("{");

        registry.answerUnknownIdsWith("no such schema");
        assertThat(read(avro, message(99))).isEqualTo("the registry has no schema with the id 99");
    }

    @Test
    void aReplicaThatIsBehindRejectsNoMessageWhileAnotherIsDown() {
        try (FakeRegistry behind = new FakeRegistry()) {
            Decoders both =
                    Decoders.ofAvro(new SchemaRegistry(List.of(behind.url(), registry.url()), new Properties()), false);
            registry.failWith(503);
            assertThatThrownBy(() -> read(both, avroReading())).isInstanceOf(Outage.class);
            registry.failWith(0);

            assertThat(read(both, avroReading())).startsWith("{");
            assertThat(read(both, message(99))).isEqualTo("the registry has no schema with the id 99");
        }
    }

    @Test
    void aBadMessageHasAFaultThatSaysWhy() {
        byte[] sound = avroReading();
        registry.put(5, "AVRO", "nulls", "{\"type\": \"array\", \"items\": \"null\"}");
        registry.put(
                6,
                "AVRO",
                "endless",
                "{\"type\": \"record\", \"name\": \"R\", \"fields\": [{\"name\": \"r\", \"type\": \"R\"}]}");
        assertThat(read(avro, Arrays.copyOf(sound, 20)))
                .isEqualTo("the message does not fit schema 2: it ends too soon");
        assertThat(read(avro, Arrays.copyOf(sound, sound.length + 1))).endsWith("bytes are left over");
        assertThat(read(avro, "{\"id\": 7}".getBytes(StandardCharsets.UTF_8)))
                .contains("does not begin with a zero byte");
        assertThat(read(avro, message(99))).isEqualTo("the registry has no schema with the id 99");
        assertThat(read(avro, message(4))).isEqualTo("schema 4 is PROTOBUF, and not AVRO");
        assertThat(read(avro, message(5, new byte[] {-2, -1, -1, 127, 0}))).startsWith("the message ");
        assertThat(read(avro, message(6))).startsWith("the message does not fit schema 6");
        assertThat(read(protobuf, message(4, new byte[] {2, 18}))).endsWith("a message type that the schema lacks");
        assertThat(read(protobuf, message(4, new byte[] {0, 8, 1})))
                .endsWith("the fields [1] are not as First declares them");
        assertThat(read(protobuf, message(3, new byte[] {0}))).contains("missing required fields: feeder");
    }

    @Test
    void aFaultOfTheRegistrysRejectsNoMessage() {
        registry.failWith(503);
        assertThatThrownBy(() -> read(avro, avroReading())).isInstanceOf(Outage.class);
        registry.failWith(0);
        Decoders misdirected = Decoders.ofAvro(client(registry.url().resolve("/")), false);
        assertThatThrownBy(() -> read(misdirected, avroReading()))
                .isInstanceOf(ConnectorFailure.class)
                .hasMessageContaining("answered 404");
        registry.put(7, "PROTOBUF", "lacking", "syntax = \"proto3\"; message M { Missing m = 1; }");
        assertThatThrownBy(() -> read(protobuf, message(7)))
                .hasMessageContainingAll("schema 7 cannot be read", "Missing", "--skip-lost");

        registry.require("Basic YW5hOnNlc2FtZQ==");
        assertThatThrownBy(() -> read(avro, avroReading()))
                .isInstanceOf(ConnectorFailure.class)
                .hasMessageContaining("answered 401");
        Properties settings = new Properties();
        settings.setProperty("basic.auth.user.info", "ana:sesame");
        assertThat(read(Decoders.ofAvro(new SchemaRegistry(List.of(registry.url()), settings), false), avroReading()))
                .startsWith("{");
    }

    @Test
    void damagedMessagesGiveJsonOrAFault() {
        Map.of(avro, avroReading(), protobuf, protobufReading())
                .forEach((decoders, sound) -> Fuzzer.refusing(IOException.class)
                        .run(
                                3000,
                                random -> new Fuzzer.Case(Arrays.copyOfRange(sound, 5, sound.length), body -> {
                                    Decoded decoded = decoders.decode(List.of(message(sound[4], body)))
                                            .get(0);
                                    if (decoded.fault() != null) {
                                        throw new IOException(decoded.fault());
                                    }
                                    try (JsonParser json = new JsonFactory()
                                            .createParser(decoded.bytes().toArray())) {
                                        assertThat(json.nextToken()).isEqualTo(JsonToken.START_OBJECT);
                                        assertThat(json.skipChildren().nextToken())
                                                .isNull();
                                    }
                                })));
    }

    /** A field that a schema has and a message lacks is NULL. The last message is plain JSON. */
    @Test
    void aTableKeepsOnlyTheColumnsThatAMessagesSchemaLacks() {
        dev.millrace.records.Schema table = dev.millrace.records.Schema.ofTable(
                Stream.of("phase", "note", "previous", "feeder", "rating")
                        .map(name -> new Column(
                                Name.unquoted(name), name.equals("feeder") ? ColumnType.INT : ColumnType.VARCHAR))
                        .toList(),
                true,
                List.of(0));
        JsonMessages rows = new Fields(List.of(new Dialect.Source("feeder", "site.feeder"))).readerOf(table, false);
        for (Decoded each : List.of(
                avro.decode(List.of(avroReading())).get(0),
                protobuf.decode(List.of(protobufReading())).get(0))) {
            rows.add(Bytes.of("{\"phase\": \"A\"}".getBytes(StandardCharsets.UTF_8)), each.fields());
        }
        rows.add(Bytes.of("{\"phase\": \"A\"}".getBytes(StandardCharsets.UTF_8)), null);

        List<String> leftOut = new ArrayList<>();
        RowsReader reader = new RowsReader(table.types());
        reader.onLeftOut((column, from, to) ->
                leftOut.add(from + " " + table.columns().get(column).name().written()));
        reader.reset(rows.finish().bytes());
        reader.next(new ColumnBatch(table.types()), new boolean[table.types().size()]);
        assertThat(leftOut)
                .filteredOn(each -> !each.endsWith("_deleted"))
                .containsExactly("0 rating", "1 previous", "1 rating");
    }

    private static byte[] avroReading() {
        Schema.Parser parser = new Schema.Parser();
        parser.parse(SITE);
        Schema schema = parser.parse(READING);
        String values = """
                {"id": 9007199254740993, "kw": {"double": 0.1}, "v": 230.1, "ok": true, "note": {"string": "é\\n"}, "phase": "B",
                 "ts": 1800000000123999, "early": 1800000000, "day": 20833, "kwh": "Bh", "raw": "\\u0001\\u0002", "site": {"feeder": -3},
                 "amps": [1, 2], "tags": {"a": "b"}, "previous": null}""";
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        try {
            Object datum = new GenericDatumReader<>(schema)
                    .read(null, DecoderFactory.get().jsonDecoder(schema, values));
            new GenericDatumWriter<>(schema).write(datum, EncoderFactory.get().directBinaryEncoder(body, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return message(2, body.toByteArray());
    }

    private static byte[] protobufReading() {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(body);
        try {
            out.writeUInt64(1, -1);
            out.writeSInt32(4, -2);
            out.writeEnum(5, 7);
            out.writeMessage(
                    6,
                    Timestamp.newBuilder()
                            .setSeconds(1_800_000_000)
                            .setNanos(123_999_000)
                            .build());
            out.writeMessage(7, DoubleValue.of(0));
            out.writeBool(9, false);
            out.writeByteArray(10, new byte[] {8, 5});
            out.writeByteArray(11, new byte[] {1, 2});
            out.writeByteArray(12, new byte[] {10, 1, 'a', 16, 9});
            out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return message(4, new byte[] {4, 2, 0}, body.toByteArray());
    }

    private static SchemaRegistry client(URI url) {
        return new SchemaRegistry(List.of(url), new Properties());
    }

    /** Its JSON, or its fault. */
    private static String read(Decoders decoders, byte[] message) {
        Decoded decoded = decoders.decode(List.of(message)).get(0);
        return decoded.fault() != null
                ? decoded.fault()
                : new String(decoded.bytes().toArray(), StandardCharsets.UTF_8);
    }
}
