package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Listing;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ColumnType;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RevocationTest extends HttpFixture {
    @Test
    void aDownloadIsCutOffThoughItsClientReadsOn() throws IOException {
        Listing.Builder rows = new Listing.Builder().columns(ColumnType.VARCHAR, "s");
        rows.add("\u0001".repeat(3_000_000));
        node.results = List.of(StatementResult.of(rows.build()));
        client.request("POST /v1/sql", "SHOW").read();
        // The one thread has then gone past the start of that reply, which checks the token too.
        connect().sendHead("GET /v1/ready").read();
        node.revoke();
        assertThat(client.readChunks().get(0).endsWith("(cut)")).isTrue();
    }

    @Test
    void aBodyThatIsStillComingIsRefused() throws IOException {
        client.sendHead(INGEST, CSV, "Content-Length: 9", "Expect: 100-continue")
                .read();
        node.revoke();
        assertError(client, 401, "has been revoked");
    }

    @Test
    void itsConnectionsNoLongerCountAgainstItsUser() {
        Connections connections = new Connections(true, 4);
        node.caller = new Caller("ana", "old", List.of(Role.READ));
        for (int count = 0; count < 3; count++) {
            connect(connections, node);
        }
        node.revoke();
        connections.onRevocation();
        FakeNode renewed = new FakeNode();
        renewed.caller = new Caller("ana", "new", List.of(Role.READ));
        for (int count = 0; count < 3; count++) {
            assertThat(connections.isStranger(connect(connections, renewed))).isFalse();
        }
    }

    private static Channel connect(Connections connections, FakeNode session) {
        Channel channel = new EmbeddedChannel();
        assertThat(connections.accept(channel)).isTrue();
        connections.identify(channel, session);
        return channel;
    }
}
