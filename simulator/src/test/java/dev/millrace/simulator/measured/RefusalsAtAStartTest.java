package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.records.Ack;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that serves nobody is started again, and refuses a request before it has heard that it is admitted. */
final class RefusalsAtAStartTest {
    private static final long DELAY_MS = 2_000;

    /** The request used up the rest of its time while it lay unread. */
    private static final long SPARE_MS = 200;

    private final Desk desk =
            new Desk(Shape.ofNodes(5), ReportedTimeFaultsTest.ON_CLOCK + ReportedTimeFaultsTest.countPer("100 ms"));

    @ParameterizedTest
    @CsvSource({"0, 286", "60, 286", "120, 1000", "180, 2400"})
    void aPromptRetryLandsInsideTheHold(long phaseMs, long retryAfterMs) {
        String leader = desk.status().leader();
        List<Host> followers = desk.fleet.hosts().stream()
                .filter(host -> !host.address().equals(leader))
                .toList();
        Host starting = followers.get(0);
        startDeaf(starting);
        desk.world.runFor(4_000 + phaseMs);

        long stamp = desk.now() - DELAY_MS + SPARE_MS;
        CompletableFuture<Ack> refused = send(starting, stamp);
        assertThat(desk.world.runUntil(refused::isDone, 10)).isTrue();
        assertThatThrownBy(refused::join).hasMessageContaining("send it to another node");
        desk.world.runFor(retryAfterMs);

        assertThat(desk.await(send(followers.get(1), stamp)).late()).isZero();
        desk.world.network().heal();
        desk.world.runFor(10_000);
        assertThat(Desk.only(ResultLine.Window.class, desk.follow(new Cursor("q", 0L))))
                .extracting(Desk::shown)
                .containsExactly("1");
    }

    private void startDeaf(Host host) {
        host.hold();
        host.machine().kill();
        desk.world.runFor(10_000);
        List<String> others = desk.fleet.hosts().stream()
                .filter(each -> !each.equals(host))
                .map(Host::address)
                .toList();
        desk.world.network().partitionOneWay(others, List.of(host.address()));
        host.release();
    }

    private static CompletableFuture<Ack> send(Host host, long stamp) {
        Bytes row = Bytes.of(("{\"ts\":" + stamp + ",\"kw\":1}").getBytes(StandardCharsets.UTF_8));
        return Objects.requireNonNull(host.node())
                .ingest("s", RecordFormat.NDJSON, row, new ProducerNumber("meter", 0));
    }
}
