package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Credentials;
import java.net.URI;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All nodes count as well, so none is probed and nothing is sent. */
class RecentServersTest {
    private final Dispatcher dispatcher = new Dispatcher("test", 1);
    private final List<Node> nodes = IntStream.range(0, 4)
            .mapToObj(n -> new Node(URI.create("http://127.0.0.1:" + (21400 + n)), new Security(Credentials.NONE)))
            .toList();
    private final Node home = nodes.get(0);
    private final Route route = new Route(dispatcher, nodes.subList(0, 3), 0, 1);

    @AfterEach
    void close() {
        dispatcher.close();
    }

    @Test
    void aCopyGoesToANodeThatHasServedALaterRequest() {
        serve(nodes.get(2), 100);

        assertThat(route.bestSince(50, home::equals)).isSameAs(nodes.get(2));
        assertThat(route.bestSince(150, home::equals)).as("its usual stand-in").isSameAs(nodes.get(1));
    }

    @Test
    void butNotToOneThatTheRouteWasNotGiven() {
        serve(nodes.get(3), 100);

        assertThat(route.bestSince(50, home::equals)).isSameAs(nodes.get(1));
    }

    @Test
    void aHomeThatStandsStillIsLeftForAWarmNodeUntilItIsHeard() {
        serve(nodes.get(2), Dispatcher.nowMs() + 60_000);
        home.stalls().onOverdue(0);
        assertThat(route.best(node -> false)).isSameAs(nodes.get(2));

        home.onHeard();
        assertThat(route.best(node -> false)).isSameAs(home);
    }

    @Test
    void butNotForNodesThatAreBusy() {
        nodes.forEach(node -> node.onBacklog(500));
        serve(nodes.get(2), Dispatcher.nowMs() + 60_000);
        home.stalls().onOverdue(0);

        assertThat(route.best(node -> false)).isSameAs(home);
    }

    private void serve(Node node, long sentAtMs) {
        node.service().onServed(sentAtMs, sentAtMs + 10);
        dispatcher.servers().add(node);
    }
}
