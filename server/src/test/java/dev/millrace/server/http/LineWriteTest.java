package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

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

        assertThat(points.body()).isEqualTo(expected.finish().bytes());
        assertThat(client.read().status()).isEqualTo(204);
    }
}
