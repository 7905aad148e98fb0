package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.HISTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Ack;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.LineProtocol;
import dev.millrace.records.text.Precision;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.testkit.KnownBug;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RepeatedPointsTest {
    private static final Name S = Name.unquoted("s");

    private final Desk desk =
            new Desk("CREATE STREAM s (ts TIMESTAMP, k INT, kw INT, WATERMARK FOR ts AS ts - INTERVAL '5' SECOND)");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneWrongPointThatIsInEveryBodyMakesNoRowLate(boolean stampIsInAField) {
        desk.world.runFor(1_000);
        int late = 0;
        for (int meter = 0; meter < 400; meter++) {
            String wrong = meter < 120 ? "" : line(-1, HISTORY + 3_600_000, stampIsInAField);
            late += send(line(meter, HISTORY + meter / 120 * 10_000L, stampIsInAField) + wrong)
                    .late();
        }

        assertThat(late).as("late rows").isZero();
    }

    /** The reader's id differs each time, so no line's fingerprint is known again, as when it has been forgotten. */
    @Test
    void aWritersNumberAloneKeepsARetryOfUnstampedPointsFromCountingTwice() {
        for (int attempt = 0; attempt < 2; attempt++) {
            LineProtocol.Taken taken = read("s,k=1 kw=1\n" + line(2, HISTORY, false), attempt);
            Ack ack = send(taken, new ProducerNumber("gateway", 7).forPoints(S, taken.condition(), 42));
            assertThat(ack.accepted()).isEqualTo(attempt == 0 ? 2 : 0);
            desk.restartFromCheckpoints();
        }
    }

    @KnownBug(value = "XJ8", shows = "rows of one point")
    @Test
    void aPointThatIsCutBetweenTwoBodiesIsOneRow() {
        int rows = send("s,k=1 kw=1 " + HISTORY).accepted()
                + send("s,k=1 ts=" + HISTORY + "i " + HISTORY).accepted();

        assertThat(rows).as("rows of one point").isOne();
    }

    private static String line(int meter, long stamp, boolean stampIsInAField) {
        return "s,k=" + meter + (stampIsInAField ? " ts=" + stamp + "i " + (HISTORY - 1) : " kw=1 " + stamp) + "\n";
    }

    private Ack send(String body) {
        LineProtocol.Taken taken = read(body, 0);
        return send(taken, new ProducerNumber("lines", 0, taken.condition()));
    }

    private Ack send(LineProtocol.Taken taken, ProducerNumber number) {
        return desk.await(
                desk.nextNode().ingest("s", RecordFormat.BINARY, taken.rows().bytes(), number));
    }

    private LineProtocol.Taken read(String body, long id) {
        LineProtocol.Delivery delivery = new LineProtocol.Delivery(
                Bytes.of(body.getBytes(UTF_8)), Precision.MILLISECONDS, "test", new UUID(0, id), false);
        LineProtocol.Target target =
                new LineProtocol.Target(S, desk.view(0).catalog().stream(0).schema());
        return LineProtocol.sort(delivery, Map.of("s", target), desk.now())
                .rows()
                .values()
                .iterator()
                .next();
    }
}
