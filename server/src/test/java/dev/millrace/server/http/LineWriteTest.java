package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.ColumnClaim;
import dev.millrace.records.encoding.RowsChecker;
import dev.millrace.records.encoding.RowsWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LineWriteTest extends HttpFixture {
    @Test
    void aPointWithoutATimestampGetsTheLogsTimeIfTheNodesClockIsFarFromIt() throws Exception {
        node.schema = new Schema(
                List.of(
                        new Column(Name.unquoted("k"), ColumnType.INT),
                        new Column(Name.unquoted("time"), ColumnType.TIMESTAMP)),
                false);
        RowsWriter expected = new RowsWriter(node.schema.types());
        expected.putLong(0, 7);
        expected.putLong(1, ACK.acceptedAt());
        expected.endRow();

        client.request("POST /write", "s k=7i");
        node.ingests.take().ack().complete(ACK);
        FakeNode.Ingest points = node.ingests.take();
        points.ack().complete(ACK);

        assertThat(ColumnClaim.check(node.schema, points.body()))
                .isEqualTo(expected.finish().bytes());
        assertThat(client.read().status()).isEqualTo(204);
    }

    @ParameterizedTest
    @CsvSource({
        "'s kw=2.5,voltage=230 1800000000000000000', voltage kw",
        "'s kw=2.5,voltage=230', voltage kw",
        "'s kw=2.5,voltage=230', kw voltage amps"
    })
    void pointsThatMeetOtherColumnsOfTheSameTypesAreRefusedAndMayBeSentAgain(String point, String others)
            throws Exception {
        node.schema = doubles("kw", "voltage");
        client.request("POST /write", point);
        FakeNode.Ingest points = node.ingests.take();

        Throwable refusal = catchThrowable(() -> RowsChecker.checkBody(doubles(others.split(" ")), points.body()));

        assertThat(refusal).hasMessageContaining("columns have changed");
        points.ack().completeExceptionally(refusal);
        assertError(client, 503, "columns have changed");
    }

    @Test
    void aRefusalDoesNotHideThatAnotherStreamMayHaveTakenPointsThatWouldCountAgain() throws Exception {
        node.schema = doubles("kw");
        node.otherStream = "t";
        client.request("POST /write", "s kw=1\nt kw=2");
        FakeNode.Ingest first = node.ingests.take();
        FakeNode.Ingest second = node.ingests.take();

        first.ack().completeExceptionally(new MillraceException(ErrorCode.OVERLOADED, "full"));
        second.ack().completeExceptionally(new MillraceException(ErrorCode.UNAVAILABLE, "no answer"));

        assertThat(client.read().body()).contains("outcome_unknown");
    }

    @Test
    void pointsThatWouldCountAgainMayBeSentAgainIfTheLogIsSureThatItRefusedThem() throws Exception {
        node.schema = doubles("kw");
        client.request("POST /write", "s kw=1");

        node.ingests
                .take()
                .ack()
                .completeExceptionally(
                        new MillraceException(ErrorCode.UNAVAILABLE, "s changed meanwhile; nothing was applied"));

        assertError(client, 503, "\"unavailable\"");
    }

    private static Schema doubles(String... names) {
        return new Schema(
                Stream.of(names)
                        .map(name -> new Column(Name.unquoted(name), ColumnType.DOUBLE))
                        .toList(),
                false);
    }
}
