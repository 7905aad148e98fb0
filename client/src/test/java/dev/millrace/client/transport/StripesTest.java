package dev.millrace.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.Credentials;
import java.net.URI;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nothing is sent to the nodes. */
class StripesTest {
    private static final int BYTES = 220_000;

    private final List<Node> nodes = Stream.generate(
                    () -> new Node(URI.create("http://node.invalid"), new Security(Credentials.NONE)))
            .limit(24)
            .toList();
    private final Node home = nodes.get(0);
    private Stripes stripes = new Stripes(nodes.size());
    private long nowMs = 1_000_000;

    @Test
    void homesGrowWithTheRateAndShrinkAgain() {
        assertThat(homesOf(20, 2)).containsOnly(home);
        assertThat(homesOf(20, 15)).hasSizeBetween(3, 5);
        assertThat(homesOf(20, 60)).hasSize(8);

        homesOf(100, 2);
        assertThat(homesOf(20, 2)).containsOnly(home);
    }

    @Test
    void aSmallClusterHasNoStripes() {
        stripes = new Stripes(5);
        assertThat(homesOf(20, 60)).containsOnly(home);
    }

    @Test
    void aRefusedProducerKeepsToOneHomeForAWhile() {
        homesOf(20, 15);
        stripes.onRefused(nowMs);
        assertThat(homesOf((int) (Stripes.REST_MS / 100) - 1, 15)).containsOnly(home);
        assertThat(homesOf(5, 15)).hasSizeGreaterThan(2);
    }

    @Test
    void aHomeThatStallsOrIsBusyIsReplaced() {
        int count = homesOf(20, 15).size();
        nodes.get(1).stalls().onOverdue(nowMs);
        nodes.get(2).onBacklog(500);

        assertThat(homesOf(5, 15)).hasSize(count).doesNotContain(nodes.get(1), nodes.get(2));
    }

    /** A beat comes every 100 ms. */
    private Set<Node> homesOf(int beats, int requestsInABeat) {
        Set<Node> used = new HashSet<>();
        for (int request = 0; request < beats * requestsInABeat; request++) {
            nowMs += request % requestsInABeat == 0 ? 100 : 0;
            used.add(stripes.weigh(BYTES, nowMs) ? Objects.requireNonNullElse(deal(), home) : home);
        }
        return used;
    }

    private Node deal() {
        return stripes.deal(
                node -> !node.stalls().isAvoided(),
                isTaken -> nodes.stream()
                        .filter(node -> node != home && !node.stalls().isAvoided() && node.backlogMs() == 0)
                        .filter(isTaken.negate())
                        .findFirst()
                        .orElse(null));
    }
}
