package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The node hears of the waits that only the protocol can see. */
class LineWaitsTest extends HttpFixture {
    @Test
    void theAgeOfABodyOfPoints() throws Exception {
        client.request("POST /write", "s k=7i 5", "Request-Age: 900");
        node.ingests.take();

        assertThat(node.ages).containsExactly(900L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thatPointsHaveNoTimestamp(boolean isStamped) throws Exception {
        node.schema = new Schema(
                List.of(
                        new Column(Name.unquoted("k"), ColumnType.INT),
                        new Column(Name.unquoted("time"), ColumnType.TIMESTAMP)),
                false);
        client.request("POST /write", isStamped ? "s k=7i 1800000000000000000" : "s k=7i");
        if (!isStamped) {
            node.ingests.take().ack().complete(ACK);
        }
        node.ingests.take();

        assertThat(node.waits.contains("stamps s")).isEqualTo(!isStamped);
    }

    @Test
    void thatAConnectionFoundNoRoom() throws Exception {
        HttpLimits usual = HttpLimits.within(withBodyBytes(8 << 20));
        serve(new HttpLimits(usual.memory(), usual.bodyMs(), usual.idleMs(), ANY_AGE_MS, 1));
        assertThat(client.request("GET /v1/ready", "").read().status()).isEqualTo(200);
        assertThat(node.waits).doesNotContain("shut out");
        connect();

        await(() -> node.waits.contains("shut out"));
    }
}
