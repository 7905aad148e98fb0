package dev.millrace.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Bytes;
import org.junit.jupiter.api.Test;

class WitnessTest {
    private final Witness witness = new Witness();

    @Test
    void itIsSentOnlyAfterAPause() {
        assertThat(witness.toSend(5_000))
                .as("at first, to learn the cluster's name")
                .isZero();
        witness.onReply(ack(70), Witness.NONE, 5_000);
        witness.onReply(ack(80), Witness.NONE, 5_900);
        witness.onReply(Bytes.of("{\"results\":[{\"starts_at\":90}]}".getBytes(UTF_8)), Witness.NONE, 6_000);

        assertThat(witness.toSend(6_800)).isEqualTo(Witness.NONE);
        assertThat(witness.toSend(6_900)).isEqualTo(80);
    }

    @Test
    void itIsKeptUntilALogThatHasComeAsFarHasHeardIt() {
        witness.onReply(ack(70), Witness.NONE, 0);

        witness.onReply(ack(90), Witness.NONE, 9_000);
        assertThat(witness.toSend(9_000)).as("after a request that was held up").isEqualTo(70);
        witness.onReply(ack(60), 70, 9_000);
        assertThat(witness.toSend(9_000)).as("after a log that is behind").isEqualTo(70);
        witness.onReply(ack(91), 70, 9_000);
        assertThat(witness.toSend(10_000)).isEqualTo(91);
    }

    @Test
    void anotherClustersFirstReplyReplacesItEvenWithAnEarlierTime() {
        witness.onNamed("a");
        witness.onReply(ack(70), 0, 0);

        witness.onNamed("b");
        witness.onReply(ack(60), 70, 9_000);

        assertThat(witness.toSend(10_000)).isEqualTo(60);
        assertThat(witness.cluster()).isEqualTo("b");
    }

    private static Bytes ack(long acceptedAt) {
        return Bytes.of(("{\"accepted\":12,\"accepted_at\":" + acceptedAt + ",\"first_offset\":0}").getBytes(UTF_8));
    }
}
