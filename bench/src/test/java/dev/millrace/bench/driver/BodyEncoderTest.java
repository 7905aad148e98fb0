package dev.millrace.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.mix.Mixes;
import dev.millrace.bench.subject.MixSubject;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.ReadingGenerator;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsReader;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class BodyEncoderTest {
    private static final Workload WORKLOAD = Workload.of(4, new Load(1000, 0, 1000, 40, 20, 100));
    private static final Subject STORM = new StormSubject(WORKLOAD);
    private static final Schema SCHEMA = schemaOf(STORM);

    static Schema schemaOf(Subject subject) {
        return new Schema(
                subject.columns().stream()
                        .map(column -> new Column(Name.unquoted(column.name()), column.type()))
                        .toList(),
                false);
    }

    @ParameterizedTest
    @MethodSource("dev.millrace.bench.mix.Mixes#names")
    void aMixGivesTheSameRowsInEveryFormat(String name) {
        Subject mix = new MixSubject(Mixes.named(name, 4), WORKLOAD.generator(), 4, 0);
        Request request = new Request(47, 12, 0, 300, 2000);

        assertThat(Stream.of(RecordFormat.values())
                        .map(format -> format.parse(
                                schemaOf(mix),
                                new BodyEncoder(WORKLOAD.generator(), mix, format).encode(request, 1_800_000_000_000L)))
                        .distinct())
                .hasSize(1);
    }

    /** The sums were taken from release 0.3.0. Figures of two commits can be compared only while they hold. */
    @ParameterizedTest
    @CsvSource({"false, 1387867299", "true, 2180609589"})
    void aSeedGivesTheSameBodiesAndQueriesAsEver(boolean shuffled, long checksum) {
        Workload workload = Workload.of(11, new Load(2_000_000, 1000, 1000, 0, 0, 200, 20, 100, shuffled));
        BodyEncoder encoder = new BodyEncoder(workload.generator(), new StormSubject(workload), RecordFormat.BINARY);
        CRC32 all = new CRC32();
        for (int producer = 0; producer < 200; producer++) {
            for (long beat = 0; beat < workload.schedule().beats(producer); beat++) {
                for (Request request : workload.schedule().requests(producer, beat)) {
                    Bytes body = encoder.encode(request, 0);
                    all.update(body.array(), body.offset(), body.length());
                }
            }
        }
        workload.queries()
                .standing(40_000)
                .forEach(query -> all.update(query.toString().getBytes(StandardCharsets.UTF_8)));

        assertThat(all.getValue()).isEqualTo(checksum);
    }

    @ParameterizedTest
    @EnumSource(RecordFormat.class)
    void aNodeReadsTheVeryReadingsThatTheReferenceRegenerates(RecordFormat format) {
        ReadingGenerator generator = new ReadingGenerator(4);
        Request request = new Request(47, 12, 0, 300, 1700);
        Readings expected = new Readings();
        generator.fill(request, 0, expected);

        RowsReader reader = new RowsReader(SCHEMA.types());
        reader.reset(format.parse(SCHEMA, new BodyEncoder(generator, STORM, format).encode(request, 0))
                .bytes());
        ColumnBatch batch = new ColumnBatch(SCHEMA.types());
        reader.next(batch, new boolean[] {true, true, true, true, true, true});

        assertThat(batch.rowCount()).isEqualTo(2000);
        assertThat(batch.column(4).doubles).startsWith(Arrays.copyOf(expected.kw, 2000));
        assertThat(batch.column(5).doubles).startsWith(Arrays.copyOf(expected.voltage, 2000));
        for (int row = 0; row < 2000; row++) {
            long meter = 7 * 50_000L + expected.meter[row];
            long[] ids = new long[4];
            for (int column = 0; column < ids.length; column++) {
                ids[column] = batch.column(column).longs[row];
            }
            assertThat(ids).containsExactly(meter, meter / 200, meter / 1000, 7);
        }
    }
}
