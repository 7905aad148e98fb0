package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AccessOverHttpTest extends HttpFixture {
    private final MillraceException unknown = new MillraceException(ErrorCode.UNAUTHENTICATED, "not known");

    @Test
    void everyRouteButTheTwoProbesRefusesAStrangerAndEveryOtherRole() throws IOException {
        assertThat(Endpoints.ROUTES.stream()
                        .filter(route -> route.roles().isEmpty())
                        .map(Route::path))
                .contains("/v1/health", "/v1/ready")
                .allMatch(path -> !path.startsWith("/v1/") || path.equals("/v1/health") || path.equals("/v1/ready"));
        for (Route route : Endpoints.ROUTES) {
            if (!route.roles().isEmpty()) {
                String request = route.method() + " " + route.path().replaceAll("\\{\\w+}", "s");
                node.admission = CompletableFuture.failedFuture(unknown);
                RawClient.Response refused = client.request(request, "").read();
                assertThat(refused.status()).as(request).isEqualTo(401);
                assertThat(refused.headers()).containsEntry("www-authenticate", "Bearer");

                node.admission = CompletableFuture.completedFuture(node);
                List<Role> others = Stream.of(Role.READ, Role.INGEST, Role.DEFINE)
                        .filter(role -> !route.roles().contains(role))
                        .toList();
                node.caller = new Caller("ana", "laptop", others);
                assertError(client.request(request, ""), 403, "laptop lacks");
            }
        }
    }

    @Test
    void aTokenThatHadToBeLookedUpIsRefusedBeforeTheBodyEnds() throws IOException {
        node.admission = new CompletableFuture<>();
        client.sendHead(INGEST, CSV, "Content-Length: 1000", "Expect: 100-continue");
        assertThat(client.read().status()).isEqualTo(100);
        node.admission.completeExceptionally(unknown);
        assertError(client, 401, "not known");
        assertThat(node.ingests).isEmpty();
    }

    @Test
    void aBodyThatCameDuringTheLookUpIsStillHeldToItsRoutesLimit() throws IOException {
        node.admission = new CompletableFuture<>();
        client.sendHead("POST /v1/tokens", "Content-Length: 5000", "Expect: 100-continue");
        assertThat(client.read().status()).isEqualTo(100);
        node.admission.complete(node);
        assertError(client.send(" ".repeat(5000)), 413, "4096 bytes");
    }

    @Test
    void onlyTheHashOfANewTokenGoesToTheCluster() throws IOException {
        String reply = client.request("POST /v1/tokens", json("{'name': 'gw', 'roles': ['ingest']}"))
                .read()
                .body();
        String secret = reply.replaceAll(".*\"token\":\"(millrace_[\\w-]{43})\".*", "$1");
        assertThat(node.tokens).containsExactly(Token.wanted("gw", "gw", List.of(Role.INGEST), Token.hashOf(secret)));
        assertThat(client.request("GET /v1/tokens", "").read().body())
                .isEqualTo(json("{'tokens':[{'name':'gw','user':'gw','roles':['ingest'],'created_at':0}]}"));
        assertError(client.request("POST /v1/tokens", json("{'name': 'a\\nb', 'roles': ['read']}")), 400, "name");
        assertError(client.request("POST /v1/tokens", json("{'name': 'a', 'roles': ['root']}")), 400, "not a role");
    }

    @Test
    void aConnectionThatNeverFinishesItsFirstHeadIsClosed() throws IOException {
        serve(new HttpLimits(withBodyBytes(1 << 20), 200, 3_600_000, ANY_AGE_MS, 1000));
        assertThat(client.send("GET /v1/ready HTTP/1.1\r\nX-Slow: ").wasClosedByServer())
                .isTrue();
    }

    @Test
    void neitherStrangersNorOneUserCanTakeEveryConnection() {
        Connections connections = new Connections(true, 4);
        FakeNode ana = new FakeNode();
        ana.caller = new Caller("ana", "a", List.of(Role.READ));
        node.caller = new Caller("bob", "b", List.of(Role.READ));
        List<EmbeddedChannel> channels =
                Stream.generate(EmbeddedChannel::new).limit(7).toList();
        channels.subList(0, 3).forEach(channel -> {
            assertThat(connections.accept(channel)).isTrue();
            connections.identify(channel, ana);
        });
        assertThat(connections.accept(channels.get(3))).isTrue();
        assertThatThrownBy(() -> connections.identify(channels.get(3), ana)).hasMessageContaining("too many");

        assertThat(connections.accept(channels.get(4))).isTrue();
        assertThat(channels.get(3).isOpen()).as("the stranger made way").isFalse();
        connections.identify(channels.get(4), node);
        assertThat(connections.accept(channels.get(5))).isFalse();

        channels.get(0).finishAndReleaseAll();
        assertThat(connections.accept(channels.get(6))).isTrue();
        connections.identify(channels.get(6), ana);
        assertThat(connections.count()).isEqualTo(4);
    }
}
