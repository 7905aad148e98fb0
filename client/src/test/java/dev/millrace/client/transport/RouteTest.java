package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Credentials;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The home has been restarted, and is not yet ready. */
final class RouteTest {
    private final Dispatcher dispatcher = new Dispatcher("test", 1);
    private final Node home = node();
    private final Node other = node();
    private final Route route = new Route(dispatcher, List.of(home, other), 0, 0);

    @BeforeEach
    void restartTheHome() {
        home.onProbed(Node.Health.SILENT);
        home.onProbed(Node.Health.AILING);
    }

    @AfterEach
    void close() {
        dispatcher.close();
    }

    @Test
    void aBacklogsAgeIsToldOnceASecond() {
        assertThat(route.ageToTell(1_000, 1_499)).isZero();
        assertThat(route.ageToTell(1_000, 9_000)).isEqualTo(8_000);
        assertThat(route.ageToTell(2_000, 9_900)).isZero();
        assertThat(route.ageToTell(3_000, 10_000)).isEqualTo(7_000);
    }

    @Test
    void itIsSparedUntilItSaysThatItIsReady() {
        home.onServed();
        assertThat(route.isSpared(home)).isTrue();
        assertThat(home.health()).isEqualTo(Node.Health.AILING);

        home.onProbed(Node.Health.WELL);
        assertThat(route.isSpared(home)).isFalse();
    }

    @Test
    void itIsUsedIfTheOtherFailsOrHasGoneToo() {
        other.onFailedToServe();
        assertThat(route.isSpared(home)).isFalse();

        other.onProbed(Node.Health.SILENT);
        assertThat(route.isSpared(home)).isFalse();
    }

    /** Nothing is sent to it. */
    private static Node node() {
        Node node = new Node(URI.create("http://node.invalid"), new Security(Credentials.NONE));
        node.onHeard();
        return node;
    }
}
