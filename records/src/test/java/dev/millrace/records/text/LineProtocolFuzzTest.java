package dev.millrace.records.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.fuzz.Fuzzer;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsChecker;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Damage never stops a connector's parser, and what it lets through passes the node's own check. */
class LineProtocolFuzzTest {
    private static final List<String> POINTS = List.of(
            "m,id=7,note=a\\ b kw=1.5e3,ok=t 1700000000000000000",
            "m id=-5i,kw=3u,note=\"two\nlines, \\\"é\\\"\" 5",
            "# a comment\r",
            "m,ok=yes ts=\"2027-01-31T08:30:00Z\",kw=.5");

    @Test
    void points() {
        Fuzzer.refusing(MillraceException.class).run(20_000, random -> {
            String body = random.ints(random.nextInt(2, 8), 0, POINTS.size())
                    .mapToObj(POINTS::get)
                    .collect(Collectors.joining("\n"));
            return new Fuzzer.Case(body.getBytes(UTF_8), LineProtocolFuzzTest::readPoints);
        });
    }

    @Test
    void messages() {
        byte[] sound = "{\"id\": 7, \"note\": \"é\\n\", \"kw\": 1.5,      \"ok\": true}".getBytes(UTF_8);
        Fuzzer.refusing(MillraceException.class)
                .run(
                        10_000,
                        random -> new Fuzzer.Case(sound, input -> {
                            JsonMessages messages = new JsonMessages(LineProtocolTest.SCHEMA);
                            try {
                                messages.add(Bytes.of(input));
                            } catch (MillraceException fault) {
                                new RejectedRows().add("source", fault.getMessage(), Bytes.of(input));
                                messages.add(Bytes.of(sound));
                                assertThat(LineProtocolTest.show(LineProtocolTest.SCHEMA, messages.finish()))
                                        .containsExactly("7|1.5|é\n|1|null");
                                throw fault;
                            }
                            assertThat(messages.finish().rowCount()).isOne();
                        }));
    }

    /** The fuzzer wants a refusal, which here is a rejected row. */
    private static void readPoints(byte[] input) {
        LineProtocol.Sorted sorted;
        try {
            sorted = LineProtocolTest.sort(input, Precision.NANOSECONDS);
            sorted.rows()
                    .values()
                    .forEach(part -> RowsChecker.check(
                            LineProtocolTest.SCHEMA, part.rows().bytes()));
            sorted.rejected()
                    .values()
                    .forEach(part ->
                            RowsChecker.check(RejectedRows.SCHEMA, part.rows().bytes()));
        } catch (MillraceException wholeBody) {
            throw new AssertionError(wholeBody);
        }
        if (!sorted.rejected().isEmpty()) {
            throw new MillraceException(ErrorCode.BAD_RECORD, "some rows were rejected");
        }
    }
}
