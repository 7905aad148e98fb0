package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.ON_CLOCK;
import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;
import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.status.Waiting;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Spells;
import dev.millrace.records.Condition;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.SentThrough;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One node of four falls sick while meters read ten times a second. What that costs depends on whom it serves. */
final class SickNodeTest {
    private static final long PERIOD_MS = 100;
    private static final long HEDGE_MS = 100;
    private static final String RULES = ON_CLOCK
            + count("measured", "TUMBLE(s, ts, INTERVAL '1 s')")
            + count("arrival", "TUMBLE(s, accepted_at, INTERVAL '1 s')")
            + "CREATE ALARM low ON TUMBLE(s, ts, INTERVAL '1 s') RAISE WHEN SUM(kw) < 5;";

    enum Fault {
        KILLED,
        FROZEN,
        STUTTERING,
        CUT_OFF,
        DEAF,
        RESTARTED,
        JOINED_BY_ANOTHER,
        DRAINED
    }

    /** None of these sends a request again. */
    enum Stuck {
        NO_ID,
        NEW_IDS,
        ONE_NODE,
        BALANCED_IN_TURN,
        BALANCED_AT_RANDOM,
        BALANCED_ONE_AT_A_TIME
    }

    private final Desk desk = new Desk(Shape.ofNodes(4), RULES);
    private Host sick;
    private Host well;
    private int kw = 1;
    private long lateRows;
    private long longestWaitMs;

    @ParameterizedTest
    @EnumSource
    void aNodeThatServesNobodyCostsNothing(Fault fault) {
        begin(false);
        readThrough(number -> well, number -> null);
        suffer(fault, 24_000);

        assertThat(longestWaitMs).isZero();
        assertThat(spells().holds().all()).isEmpty();
        assertThat(spells().delayedBefore()).isZero();
        assertNoMarkAndAPromptAlarm();
    }

    @Test
    void aSlowStepThereKeepsWindowsOpenOnlyWhileItLasts() {
        begin(false);
        CompletableFuture<Void> step = new CompletableFuture<>();
        sick.node().watch(null, step);
        desk.world.runFor(300);
        step.complete(null);
        desk.world.runFor(200);

        ClusterView view = desk.view(index(well));
        assertThat(view.sealedThrough()).isEqualTo(view.time());
    }

    @Test
    void aNodeThatItsProducerHasLeftCostsNothing() {
        begin(false);
        readThrough(number -> number < 10 ? sick : well, number -> new ProducerNumber("meter", number));
        suffer(Fault.FROZEN, 3_000);

        assertThat(longestWaitMs).isZero();
        assertThat(spells().delayedBefore()).isZero();
    }

    @Test
    void norOneWhoseProducerHasSaidThatItIsDone() {
        begin(false);
        ProducerNumber end = new ProducerNumber("meter", 0, new Condition.Stated(SentThrough.END, null, false));
        send(sick, new ProducerNumber("meter", 0), () -> send(sick, end, Bytes.EMPTY, () -> {}));
        suffer(Fault.FROZEN, 3_000);

        assertThat(desk.view(index(well)).nextOffset(0)).isOne();
        assertThat(spells().delayedBefore()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"KILLED, false", "FROZEN, false", "CUT_OFF, false", "KILLED, true", "FROZEN, true"})
    void theWaitEndsOnceEachProducerGetsThroughElsewhere(Fault fault, boolean leads) {
        begin(leads);
        IntStream.range(0, 3).forEach(meter -> readWithFailover("meter" + meter, PERIOD_MS));
        readWithFailover("slow", 1_000);
        suffer(fault, 24_000);

        assertThat(spells().holds().all()).allMatch(hold -> hold.until() - hold.from() < 2_000);
        assertThat(spells().delayedBefore()).isLessThan(desk.now() - 18_000);
        assertThat(desk.view(index(well)).stranded()).isEmpty();
        assertNoMarkAndAPromptAlarm();
    }

    @Test
    void norDoesItsReturnCostAMarkOrANoticeThatReachesBack() {
        begin(false);
        desk.sql("CREATE STREAM pinned (kw INT)");
        desk.await(sick.node()
                .ingest("pinned", RecordFormat.NDJSON, Bytes.of("{}".getBytes(StandardCharsets.UTF_8)), null));
        readWithFailover("meter", PERIOD_MS);
        readThrough(number -> sick.machine().isPaused() ? well : sick, number -> new ProducerNumber("loyal", number));
        suffer(Fault.FROZEN, 24_000);
        long backAt = desk.now();
        sick.machine().resume();
        desk.world.runFor(8_000);

        assertThat(spells().markedBefore()).isZero();
        assertThat(desk.notices("arrival")).noneMatch(notice -> notice.covers(backAt - 10_000));
    }

    @ParameterizedTest
    @CsvSource({"KILLED, false", "FROZEN, false", "KILLED, true", "FROZEN, true"})
    void producersThatFailOverAtOnceCauseNoHold(Fault fault, boolean leads) {
        begin(leads);
        IntStream.range(0, 3).forEach(meter -> readWithFailover("meter" + meter, PERIOD_MS));
        suffer(fault, 5_000);

        assertThat(spells().holds().all()).isEmpty();
        assertThat(lateRows).isZero();
    }

    @Test
    void soDoesOneThatStatesItsProgressWhateverItsNumbers() {
        begin(false);
        desk.world.every(PERIOD_MS, () -> {
            Host entry = sick.machine().isPaused() ? well : sick;
            long now = desk.now();
            send(
                    entry,
                    new ProducerNumber("meter", now, new Condition.Stated(SentThrough.of(now), null, true)),
                    () -> {});
        });
        suffer(Fault.FROZEN, 24_000);

        assertThat(spells().holds().all()).isEmpty();
        assertNoMarkAndAPromptAlarm();
    }

    @ParameterizedTest
    @EnumSource
    void rowsThatWaitAtTheNodeStillCount(Stuck producer) {
        begin(false);
        List<Host> all = desk.fleet.hosts();
        Random random = new Random(1);
        LongFunction<ProducerNumber> named = number -> new ProducerNumber("meter", number);
        switch (producer) {
            case NO_ID -> readThrough(number -> number % 2 == 0 ? sick : well, number -> null);
            case NEW_IDS ->
                readThrough(number -> all.get((int) number % 4), number -> new ProducerNumber("m" + number, 0));
            case ONE_NODE -> readThrough(number -> sick, named);
            case BALANCED_IN_TURN -> readThrough(number -> all.get((int) number % 4), named);
            case BALANCED_AT_RANDOM -> readThrough(number -> all.get(random.nextInt(4)), named);
            case BALANCED_ONE_AT_A_TIME -> readInOrder(0, number -> all.get((int) number % 4));
        }
        // With no id, the wait for a backlog would join the rounds into one hold.
        for (int round = 0; round < (producer == Stuck.NO_ID ? 1 : 3); round++) {
            suffer(Fault.FROZEN, 5_000 + round * PERIOD_MS);
            sick.machine().resume();
            desk.world.runFor(2_000);
        }

        desk.world.runFor(20_000);

        assertThat(lateRows).isZero();
        assertThat(windows("measured")).hasSizeGreaterThan(20);
    }

    @Test
    void whoIsServedSurvivesAnElectionAndIsNamed() {
        begin(false);
        readThrough(number -> sick, number -> new ProducerNumber("gateway-7", number));
        suffer(Fault.KILLED, 1_000);
        Host leader = leader();
        var unused = ((Node) leader.node()).handOverLead();
        desk.world.runFor(1_000);
        assertThat(leader()).isNotEqualTo(leader);

        assertThat(spells().holds().lastUntil()).isGreaterThan(desk.now());
        assertThat(desk.status().problems())
                .anyMatch(problem -> problem.contains(sick.address()) && problem.contains("gateway-7 (s)"));
    }

    @Test
    void aNodeThatStartsAgainTellsOfNoWaitFromBeforeItsEnd() {
        begin(false);
        desk.world.runFor(8_000);
        readThrough(number -> sick, number -> null);
        suffer(Fault.KILLED, 8_000);
        long killedAt = desk.now() - 8_000;
        desk.fleet.hosts().forEach(host -> host.machine().disk().setLatencyMicros(20_000, 100));
        sick.release();
        desk.world.runFor(10_000);

        assertThat(desk.notices("arrival")).isNotEmpty().allMatch(notice -> notice.from() > killedAt - 500);
    }

    @Test
    void aNodeThatKeepsPausingIsNamedThoughItServesNobody() {
        begin(false);
        suffer(Fault.STUTTERING, 14_000);

        assertThat(desk.status().problems())
                .anyMatch(problem -> problem.startsWith(sick.address() + ": it keeps standing still"));
        assertThat(desk.await(((Node) sick.node()).vitals()).waiting().pauses()).isGreaterThanOrEqualTo(5);
        assertThat(waiting()).isEqualTo(new Waiting(0, 0, 0, 0, 0, 0));
    }

    @Test
    void anAlarmThatHoldsBackIsCountedAndJudgesAgainAtTheFirstSoundWindow() {
        begin(false);
        send(sick, new ProducerNumber("gateway", 0), () -> {});
        readThrough(number -> well, number -> new ProducerNumber("meter", number));
        suffer(Fault.FROZEN, 10_000);
        assertThat(waiting().streamsHeld()).isOne();
        kw = 0;
        desk.world.runFor(18_000);
        assertThat(waiting().streamsMarked()).isOne();
        assertThat(waiting().producersAwaited()).isOne();
        assertThat(desk.fleet.hosts().stream().filter(host -> !host.equals(sick)))
                .anyMatch(host ->
                        desk.await(((Node) host.node()).vitals()).waiting().alarmsHoldingBack() == 1);

        send(well, new ProducerNumber("gateway", 1), () -> {});
        desk.world.runFor(8_000);
        long firstSoundEnd = spells().markedBefore() + 1_000;
        assertThat(windows("low")).last().matches(raise -> raise.end() == firstSoundEnd);
    }

    private Waiting waiting() {
        return desk.await(((Node) well.node()).vitals()).waiting();
    }

    @Test
    void aStallMakesNoWorkForIdleStreams() {
        begin(false);
        desk.sql(IntStream.range(0, 20)
                .mapToObj(id -> ON_CLOCK.replace(" s ", " idle" + id + " "))
                .collect(Collectors.joining()));
        readThrough(number -> sick, number -> null);
        suffer(Fault.RESTARTED, 4_000);
        desk.fleet.hosts().forEach(host -> host.machine().pause());
        desk.world.runFor(2_000);
        desk.fleet.hosts().forEach(host -> host.machine().resume());
        desk.world.runFor(4_000);

        ClusterView view = desk.view(index(well));
        assertThat(spells().holds().all()).isNotEmpty();
        assertThat(IntStream.rangeClosed(1, 20).mapToObj(view::spells))
                .allMatch(idle -> idle.heldUntil() == 0 && idle.delayedBefore() == 0 && idle.markedBefore() == 0);
    }

    private void assertNoMarkAndAPromptAlarm() {
        assertThat(lateRows).isZero();
        assertThat(windows("measured")).hasSizeGreaterThan(20).noneMatch(ResultLine.Window::gap);
        assertThat(windows("low")).allMatch(firstWindow -> firstWindow.end() < desk.now() - 20_000);
        List<ResultLine> lines = desk.followOn(well, new Cursor("low", null));
        kw = 0;
        desk.world.runFor(4_300);
        assertThat(Desk.only(ResultLine.Window.class, lines)).singleElement().matches(raise -> !raise.gap());
    }

    private void begin(boolean leads) {
        Repeatable.watch(desk.fleet);
        Host leader = leader();
        List<Host> others =
                desk.fleet.hosts().stream().filter(host -> !host.equals(leader)).toList();
        sick = leads ? leader : others.get(2);
        well = others.get(0);
    }

    private Host leader() {
        desk.world.runFor(500);
        String address = desk.await(desk.fleet.hosts().get(0).node().status()).leader();
        return desk.fleet.hosts().stream()
                .filter(host -> host.address().equals(address))
                .findAny()
                .orElseThrow();
    }

    private void suffer(Fault fault, long forMs) {
        desk.world.runFor(4_000);
        desk.world.every(5, () -> {
            ClusterView view = desk.view(index(well));
            longestWaitMs = Math.max(longestWaitMs, view.time() - view.sealedThrough());
        });
        switch (fault) {
            case KILLED -> kill();
            case FROZEN -> sick.machine().pause();
            case STUTTERING ->
                desk.world.every(2_500, () -> {
                    sick.machine().pause();
                    desk.world.after(600, sick.machine()::resume);
                });
            case CUT_OFF -> desk.world.network().isolate(sick.address());
            case DEAF ->
                desk.world
                        .network()
                        .partitionOneWay(
                                desk.fleet.hosts().stream()
                                        .filter(host -> !host.equals(sick))
                                        .map(Host::address)
                                        .toList(),
                                List.of(sick.address()));
            case RESTARTED -> sick.machine().kill();
            case JOINED_BY_ANOTHER -> desk.fleet.addHost();
            case DRAINED -> {
                desk.await(well.node().setStanding(sick.address(), Member.Standing.DRAINING));
                desk.world.after(10_000, () -> ((Node) sick.node()).onPortClosed());
                desk.world.after(11_000, this::kill);
            }
        }
        desk.world.runFor(forMs);
    }

    private void kill() {
        sick.hold();
        sick.machine().kill();
    }

    private void readThrough(LongFunction<Host> entry, LongFunction<@Nullable ProducerNumber> numbers) {
        long[] sent = {0};
        desk.world.every(PERIOD_MS, () -> send(entry.apply(sent[0]), numbers.apply(sent[0]++), () -> {}));
    }

    private void readInOrder(long number, LongFunction<Host> entry) {
        send(
                entry.apply(number),
                new ProducerNumber("meter", number),
                () -> desk.world.after(PERIOD_MS, () -> readInOrder(number + 1, entry)));
    }

    /** As the Java client does, it sends a copy to another node if no reply comes, and then stays there. */
    private void readWithFailover(String id, long periodMs) {
        long[] sent = {0};
        Host[] entry = {sick};
        desk.world.every(periodMs, () -> {
            ProducerNumber number = new ProducerNumber(id, sent[0]++);
            Bytes row = row();
            boolean[] isAnswered = {false};
            send(entry[0], number, row, () -> isAnswered[0] = true);
            desk.world.after(HEDGE_MS, () -> {
                if (!isAnswered[0]) {
                    send(well, number, row, () -> entry[0] = well);
                }
            });
        });
    }

    private Bytes row() {
        return Bytes.of(("{\"ts\":" + desk.now() + ",\"kw\":" + kw + "}").getBytes(StandardCharsets.UTF_8));
    }

    private void send(Host entry, @Nullable ProducerNumber number, Runnable then) {
        send(entry, number, row(), then);
    }

    private void send(Host entry, @Nullable ProducerNumber number, Bytes row, Runnable then) {
        desk.fleet.call(
                "ingest",
                entry,
                node -> node.ingest("s", RecordFormat.NDJSON, row, number),
                ack -> {
                    lateRows += Objects.requireNonNullElse(ack.late(), 0);
                    then.run();
                },
                error -> {});
    }

    private int index(Host host) {
        return desk.fleet.hosts().indexOf(host);
    }

    private Spells spells() {
        return desk.view(index(well)).spells(0);
    }

    private List<ResultLine.Window> windows(String name) {
        return Desk.only(ResultLine.Window.class, desk.followOn(well, new Cursor(name, 0L)));
    }
}
