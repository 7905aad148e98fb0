package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedRequestsTest {
    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void aNumberIsBoundToItsContentUntilItIsTooOldToCheck() {
        Ack first = scene.await(send(0, 0, 7));
        assertRefused(send(1, 0, 8), ErrorCode.SEQUENCE_REUSED);
        for (int number = 1; number < Limits.REMEMBERED_SEQUENCES; number++) {
            scene.await(send(number % 3, number, 7));
        }
        Ack repeat = scene.await(send(2, 0, 7));
        assertThat(repeat.duplicate()).isTrue();
        assertThat(repeat.firstOffset()).isEqualTo(first.firstOffset());

        Ack next = scene.await(send(0, Limits.REMEMBERED_SEQUENCES, 7));

        assertThat(next.firstOffset()).isEqualTo(Limits.REMEMBERED_SEQUENCES);
        assertRefused(send(1, 0, 7), ErrorCode.SEQUENCE_TOO_OLD);
    }

    @Test
    void aLateCopyOfAnOperatorsCommandDoesNothing() {
        Scene five = new Scene(5, "SELECT id FROM s");
        Host host = five.fleet.hosts().get(3);
        for (Member.Standing standing : List.of(Member.Standing.DRAINING, Member.Standing.LOST)) {
            ProducerNumber number = new ProducerNumber(standing.name(), 0);
            for (int copy = 0; copy < 2; copy++) {
                host.hold();
                host.machine().kill();
                five.world.runFor(2000);
                five.await(five.node(copy)
                        .setStanding(host.address(), standing, number)
                        .exceptionally(refusal -> null));
                assertThat(((Node) five.node(copy))
                                .view()
                                .member(host.address())
                                .standing())
                        .isEqualTo(copy == 0 ? standing : Member.Standing.ACTIVE);
                host.release();
                five.await(five.node(0).setStanding(host.address(), Member.Standing.ACTIVE));
                five.awaitReady();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateCopyOfAcceptLossDoesNotConsentToALaterLoss(boolean isNumbered) {
        ProducerNumber number = isNumbered ? new ProducerNumber("operator", 0) : null;
        scene.machine(0).pause();
        CompletableFuture<Void> copy = scene.node(0).acceptLoss(number);
        for (int node = 1; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().wipe();
        }
        scene.world.runFor(10_000);
        scene.machine(0).resume();
        scene.world.runFor(15_000);

        assertThat(isRefused(scene.node(0).status()))
                .as("the later loss still awaits consent")
                .isTrue();
        assertThatThrownBy(copy::join).hasMessageContaining("has just been paused");
        scene.await(scene.node(0).acceptLoss(new ProducerNumber("operator", 1)));
        scene.awaitReady();
    }

    /** The copy is the operator's request, or the word that other nodes passed on. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLateCopyOfDeclareLostDoesNotCoverALaterAbsence(boolean isAsked) {
        Host gone = scene.fleet.hosts().get(2);
        ProducerNumber number = new ProducerNumber("operator", 0);
        gone.hold();
        gone.machine().kill();
        scene.world.runFor(2000);
        scene.machine(0).pause();
        var unused = scene.node(isAsked ? 0 : 1).setStanding(gone.address(), Member.Standing.LOST, number);
        scene.world.runFor(70_000);
        scene.machine(1).kill();
        scene.world.runFor(10_000);
        scene.machine(0).resume();
        scene.world.runFor(15_000);

        assertThat(isRefused(scene.node(0).status()))
                .as("the absent voter is still awaited")
                .isTrue();
    }

    @Test
    void aDeclarationThatALinkHeldDoesNotCoverALaterAbsence() {
        Host gone = scene.fleet.hosts().get(2);
        gone.hold();
        gone.machine().kill();
        scene.world.runFor(2000);
        String deaf = scene.machine(0).address();
        scene.world.network().setSlowLinks((from, to) -> to.equals(deaf), 75_000);
        var unused = scene.node(1).setStanding(gone.address(), Member.Standing.LOST);
        scene.world.runFor(70_000);
        scene.world.network().setSlowLinks((from, to) -> false, 0);
        scene.machine(1).kill();
        scene.world.runFor(90_000);

        assertThat(isRefused(scene.node(0).status()))
                .as("the absent voter is still awaited")
                .isTrue();
    }

    @Test
    void consentThatWasHeldOnItsWayToTheLeaderIsNotTaken() {
        String leader = scene.await(scene.node(0).status()).leader();
        int asked = scene.machine(0).address().equals(leader) ? 1 : 0;
        String origin = scene.machine(asked).address();
        scene.world.network().setSlowLinks((from, to) -> from.equals(origin), 60_000);
        assertThat(isRefused(scene.node(asked).acceptLoss())).isTrue();
        long gaveUpAt = scene.world.wallMs();
        scene.world.network().setSlowLinks((from, to) -> false, 0);
        scene.world.runFor(70_000);

        assertThat(((Node) scene.node(2)).view().losses().acceptedAt())
                .as("when the log took the consent")
                .isLessThan(gaveUpAt);
    }

    /** The links begin to hold later and later on the request's way, until it gets through before they do. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noWordTakesEffectAfterItsOperatorWasToldThatItFailed(boolean isDeclaration) {
        int refusals = 0;
        while (isHeldAndHasNoEffect(isDeclaration, (1L << refusals) - 1)) {
            refusals++;
        }
        assertThat(refusals).isGreaterThan(1);
    }

    private static boolean isHeldAndHasNoEffect(boolean isDeclaration, long heldAfterMs) {
        Scene five = new Scene(5, "SELECT id FROM s");
        String leader = five.await(five.node(0).status()).leader();
        int[] others = IntStream.range(0, 5)
                .filter(node -> !five.machine(node).address().equals(leader))
                .toArray();
        Host gone = five.fleet.hosts().get(others[0]);
        String origin = five.machine(others[1]).address();
        ClusterView view = ((Node) five.node(others[2])).view();
        BooleanSupplier isTaken =
                () -> view.lossAcceptedThrough() > 0 || view.isDeclaredLost(view.member(gone.address()));
        gone.hold();
        gone.machine().kill();
        five.world.runFor(2000);

        CompletableFuture<Void> reply = isDeclaration
                ? five.node(others[1]).setStanding(gone.address(), Member.Standing.LOST)
                : five.node(others[1]).acceptLoss();
        long probeMs = isDeclaration ? 300 : 0;
        five.world.runFor(probeMs + heldAfterMs);
        five.world.network().setSlowLinks((from, to) -> from.equals(origin), 20_000);
        if (five.await(reply.handle((value, refusal) -> refusal == null || isTaken.getAsBoolean()))) {
            return false;
        }
        five.world.network().setSlowLinks((from, to) -> false, 0);
        five.world.runFor(30_000);

        assertThat(isTaken.getAsBoolean())
                .as("the log took a word that was held after %d ms", heldAfterMs)
                .isFalse();
        return true;
    }

    /** The deadline alone would not do, since the log's time can stand still while its voters are down. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void consentThatIsInTimeIsNotTakenIfANodeHasStartedAgainOnItsWay(boolean restarts) {
        Scene five = new Scene(5, "SELECT id FROM s");
        String leader = five.await(five.node(0).status()).leader();
        List<Host> others = five.fleet.hosts().stream()
                .filter(host -> !host.address().equals(leader))
                .toList();
        Host origin = others.get(0);
        Host third = others.get(1);
        NodeApi asked = five.node(five.fleet.hosts().indexOf(origin));

        CompletableFuture<Void> reply = asked.acceptLoss();
        five.world.runFor(1);
        five.world.network().setSlowLinks((from, to) -> from.equals(origin.address()), 2500);
        five.world.runFor(900);
        if (restarts) {
            third.hold();
            third.machine().kill();
            third.release();
        }

        five.world.runFor(10_000);

        assertThat(reply.isCompletedExceptionally()).isEqualTo(restarts);
        assertThat(((Node) asked).view().losses().acceptedAt() == 0).isEqualTo(restarts);
    }

    private boolean isRefused(CompletableFuture<?> reply) {
        return scene.await(reply.handle((value, refusal) -> refusal != null));
    }

    @Test
    void statementsRepeatTheirFirstReplyAndAClashUndoesItsWholeRequest() {
        String create = "CREATE QUERY once AS SELECT id FROM s";
        var created = scene.await(scene.node(0).sql(create, null));
        assertThat(scene.await(scene.node(1).sql(create, null))).isEqualTo(created);

        assertRefused(
                scene.node(2).sql("CREATE STREAM t (k INT); " + create + " WHERE id > 0", null), ErrorCode.NAME_IN_USE);
        assertRefused(scene.node(0).stream("t"), ErrorCode.UNKNOWN_STREAM);

        var dropped = scene.await(scene.node(1).sql("DROP QUERY once", null));
        assertThat(scene.await(scene.node(2).sql("DROP QUERY once", null))).isEqualTo(dropped);
    }

    @Test
    void aLateCopyOfRefusedStatementsIsRefusedToo() {
        String clash = "CREATE QUERY q AS SELECT id FROM s WHERE id > 0";
        assertRefused(scene.node(0).sql(clash, new ProducerNumber("p", 0)), ErrorCode.NAME_IN_USE);
        assertRefused(scene.node(0).sql("DROP QUERY later", new ProducerNumber("p", 1)), ErrorCode.UNKNOWN_QUERY);

        scene.await(scene.node(0).sql("DROP QUERY q; CREATE QUERY later AS SELECT id FROM s", null));

        assertRefused(scene.node(1).sql(clash, new ProducerNumber("p", 0)), ErrorCode.NAME_IN_USE);
        assertRefused(scene.node(1).sql("DROP QUERY later", new ProducerNumber("p", 1)), ErrorCode.UNKNOWN_QUERY);
    }

    @Test
    void aNumberedStatementKeepsItsReplyWhateverBecomesOfItsStream() {
        String create = "CREATE QUERY late AS SELECT extra FROM t";
        assertRefused(scene.node(0).sql(create, new ProducerNumber("p", 0)), ErrorCode.UNKNOWN_STREAM);
        scene.await(scene.node(0).sql("CREATE STREAM t (k INT)", null));
        assertRefused(scene.node(0).sql(create, new ProducerNumber("p", 1)), ErrorCode.BAD_SQL);
        scene.await(scene.node(0).sql("ALTER STREAM t ADD COLUMN extra INT", null));

        assertRefused(scene.node(1).sql(create, new ProducerNumber("p", 0)), ErrorCode.UNKNOWN_STREAM);
        assertRefused(scene.node(1).sql(create, new ProducerNumber("p", 1)), ErrorCode.BAD_SQL);

        var created = scene.await(scene.node(1).sql(create, new ProducerNumber("p", 2)));
        scene.await(scene.node(0).sql("DROP QUERY late; DROP STREAM t", null));
        assertThat(scene.await(scene.node(2).sql(create, new ProducerNumber("p", 2))))
                .isEqualTo(created);
    }

    private CompletableFuture<Ack> send(int node, long number, long id) {
        Bytes body = Bytes.of(("{\"id\": " + id + "}").getBytes(StandardCharsets.UTF_8));
        return scene.node(node).ingest("s", RecordFormat.NDJSON, body, new ProducerNumber("p", number));
    }

    private void assertRefused(CompletableFuture<?> reply, ErrorCode code) {
        assertThatThrownBy(() -> scene.await(reply))
                .cause()
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }
}
