package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.sequencer.history.AuditEntry;
import dev.millrace.cluster.status.DelayMeter;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeDisk;
import dev.millrace.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tokens, owners and the audit record on three nodes. A token's secret is its name. */
class AccessTest {
    private static final String FIRST = "the first";
    private static final String ALARM = "CREATE ALARM high ON s PER id RAISE WHEN id > 5";
    private static final long PAST_A_SNAPSHOT_MS = 45_000;

    private final Scene scene = new Scene(3, "SELECT id FROM s");
    private final List<Gate> gates = new ArrayList<>(List.of(gate(0), gate(1), gate(2)));

    @Test
    void eachCallNeedsItsRoleAndANewTokenWorksOnAnyNodeAtOnce() {
        Session reader = user("reader", Role.READ);
        Session writer = user("writer", Role.INGEST);
        Session definer = user("definer", Role.DEFINE);
        assertRefused(gates.get(0).admit(null), ErrorCode.UNAUTHENTICATED);
        assertRefused(gates.get(0).admit("guess"), ErrorCode.UNAUTHENTICATED);

        scene.await(ingest(writer, 1, null));
        scene.await(definer.sql("CREATE STREAM t (k INT)", null));
        StreamInfo stream = scene.await(writer.stream("s"));
        assertThat(scene.await(reader.read(stream, 0)).nextOffset()).isEqualTo(1);
        assertThat(scene.await(reader.sql("SHOW STREAMS", null))).hasSize(1);
        for (CompletableFuture<?> call : List.of(
                ingest(reader, 1, null),
                ingest(definer, 1, null),
                reader.sql("CREATE STREAM u (k INT)", null),
                writer.sql("CREATE STREAM u (k INT)", null),
                writer.read(stream, 0),
                writer.subscribe(List.of(new Cursor("q", 0L)), (lines, sent) -> {}),
                writer.status(),
                writer.vitals(),
                definer.setStanding(scene.machine(0).address(), Member.Standing.LOST),
                definer.sql("DROP STREAM t", null),
                writer.sql("SHOW CREATE ALL", null),
                definer.init(),
                definer.tokens(),
                definer.revokeToken("reader"),
                definer.createToken(token("mine", "definer", Role.ADMIN)),
                reader.audit(0))) {
            assertRefused(call, ErrorCode.FORBIDDEN);
        }
    }

    @Test
    void replacingATablesRowsNeedsBothRolesAndIsRecorded() {
        Session definer = user("definer", Role.DEFINE);
        Session writer = user("writer", Role.INGEST);
        Session admin = admit(0, FIRST);
        scene.await(definer.sql("CREATE TABLE t (k INT PRIMARY KEY)", null));
        assertRefused(writer.sql("ALTER TABLE t ADD v INT", null), ErrorCode.FORBIDDEN);
        scene.await(definer.sql("ALTER TABLE t ADD v INT", null));
        String staged = scene.await(admin.sql("ALTER TABLE t BEGIN REPLACE", null))
                .get(0)
                .name();
        String commit = "ALTER TABLE t COMMIT REPLACE '" + staged + "'";
        for (Session half : List.of(definer, writer)) {
            for (String step : List.of("ALTER TABLE t BEGIN REPLACE", commit, commit.replace("COMMIT", "ROLLBACK"))) {
                assertRefused(half.sql(step, null), ErrorCode.FORBIDDEN);
            }
        }
        scene.await(admin.sql(commit, null));

        assertThat(scene.await(admin.audit(1)))
                .map(entry -> entry.action() + " " + entry.subjects())
                .contains("replace_rows [t]");
    }

    @Test
    void ownersAndTheAuditRecordSurviveASnapshotAndAPowerCut() {
        scene.await(user("ana", Role.DEFINE)
                .sql("CREATE QUERY a AS SELECT id FROM s; CREATE QUERY b AS SELECT id FROM s", null));
        user("bob", Role.DEFINE);
        scene.await(admit(0, FIRST).createToken(token("ana-2", "ana", Role.DEFINE)));
        scene.world.runFor(PAST_A_SNAPSHOT_MS);
        restart(0, 1, 2);

        Session bob = admit(1, "bob");
        assertRefused(bob.sql("CREATE STREAM t (k INT); DROP QUERY a", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.sql("CREATE OR REPLACE QUERY a AS SELECT v FROM s", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.sql("DROP QUERY q", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.stream("t"), ErrorCode.UNKNOWN_STREAM);
        scene.await(admit(2, "ana-2").sql("DROP QUERY a", null));
        scene.await(admit(0, FIRST).sql("DROP QUERY b", null));
        scene.await(bob.sql("CREATE QUERY a AS SELECT v FROM s", null));
        assertRefused(admit(2, "ana").sql("DROP QUERY a", null), ErrorCode.FORBIDDEN);

        assertThat(scene.await(admit(1, FIRST).audit(1)))
                .map(entry -> entry.number() + " " + entry.user() + " " + entry.action() + " " + entry.subjects())
                .containsExactly(
                        "1 admin create_token [ana]",
                        "2 ana create_query [a, b]",
                        "3 admin create_token [bob]",
                        "4 admin create_token [ana-2]",
                        "5 ana drop_query [a]",
                        "6 admin drop_query [b]",
                        "7 bob create_query [a]");
    }

    @Test
    void aCascadeNeedsTheRightToDropEachReader() {
        Session ana = user("ana", Role.DEFINE);
        Session bob = user("bob", Role.DEFINE);
        scene.await(ana.sql("CREATE QUERY a AS SELECT id FROM s", null));
        scene.await(bob.sql("CREATE QUERY b AS SELECT id FROM (SELECT id FROM a)", null));
        assertRefused(ana.sql("DROP QUERY b CASCADE", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.sql("DROP QUERY a CASCADE", null), ErrorCode.FORBIDDEN);
        assertRefused(ana.sql("DROP QUERY a CASCADE", null), ErrorCode.FORBIDDEN);
        assertThat(scene.await(admit(0, FIRST).sql("DROP QUERY a CASCADE", null))
                        .get(0)
                        .droppedQueries())
                .containsExactly("b");
    }

    @Test
    void onlyItsOwnerOrAnAdministratorPurgesAQuery() {
        Session ana = user("ana", Role.DEFINE);
        Session bob = user("bob", Role.DEFINE);
        scene.await(ana.sql("CREATE QUERY a AS SELECT id FROM s", null));
        assertRefused(user("cy", Role.READ).sql("PURGE QUERY a", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.sql("PURGE QUERY a", null), ErrorCode.FORBIDDEN);
        assertRefused(ana.sql("PURGE QUERY none", null), ErrorCode.UNKNOWN_QUERY);
        scene.await(ana.sql("DROP QUERY a; PURGE QUERY a", null));
        scene.await(bob.sql("CREATE QUERY a AS SELECT v FROM s", null));
        assertRefused(bob.sql("PURGE QUERY a", null), ErrorCode.FORBIDDEN);
        scene.await(admit(0, FIRST).sql("PURGE QUERY a", null));

        assertThat(scene.await(admit(0, FIRST).audit(1)))
                .filteredOn(entry -> entry.action().equals("purge_query"))
                .map(entry -> entry.user() + " " + entry.subjects())
                .containsExactly("ana [a]", "admin [a]");
    }

    @Test
    void anyoneWhoDefinesMayAcknowledgeAnAlarmButOnlyItsOwnerChangesItsResults() {
        Session ana = user("ana", Role.DEFINE);
        Session bob = user("bob", Role.DEFINE);
        String replace = "CREATE OR REPLACE ALARM a ON s PER id RAISE WHEN id > ";
        scene.await(ana.sql(replace + 1, null));
        assertRefused(user("cy", Role.READ).sql("ACKNOWLEDGE ALARM a", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.sql("CLEAR ALARM a", null), ErrorCode.FORBIDDEN);
        assertRefused(bob.sql(replace + 2, null), ErrorCode.FORBIDDEN);
        scene.await(bob.sql("ACKNOWLEDGE ALARM a WHERE id = 2; SHELVE ALARM a FOR 1 HOUR", null));
        scene.await(ana.sql("CLEAR ALARM a", null));

        assertThat(scene.await(admit(0, FIRST).audit(1)))
                .filteredOn(entry -> entry.action().endsWith("_alarm"))
                .map(entry -> entry.user() + " " + entry.subjects())
                .containsExactly(
                        "bob [ACKNOWLEDGE ALARM a WHERE id = 2]",
                        "bob [SHELVE ALARM a FOR 1 HOUR]",
                        "ana [CLEAR ALARM a]");
    }

    @Test
    void theAuditRecordNamesWhatWasDoneToTablesAndByReplacing() {
        Session admin = admit(0, FIRST);
        for (String statement : List.of(
                "CREATE TABLE t (id BIGINT PRIMARY KEY)",
                "INSERT INTO t VALUES (1)",
                "CREATE QUERY j AS SELECT id FROM s JOIN t USING (id)",
                "CREATE OR REPLACE QUERY j AS SELECT v FROM s JOIN t USING (id)",
                "DROP QUERY j; DROP TABLE t")) {
            scene.await(admin.sql(statement, null));
        }

        assertThat(scene.await(admin.audit(1)))
                .map(entry -> entry.action() + " " + entry.subjects())
                .containsExactly(
                        "create_stream [t]",
                        "write_rows [t]",
                        "create_query [j]",
                        "replace_query [j]",
                        "drop_query [j]",
                        "drop_stream [t]");
    }

    @Test
    void producerIdsAreEachUsersOwnWhicheverTokenIsUsed() {
        Session ana = user("ana", Role.INGEST);
        Session bob = user("bob", Role.INGEST);
        Ack first = scene.await(ingest(ana, 1, new ProducerNumber("p", 0)));
        for (long sequence = 0; sequence < 2 * Limits.REMEMBERED_SEQUENCES; sequence++) {
            assertThat(scene.await(ingest(bob, 2, new ProducerNumber("p", sequence)))
                            .duplicate())
                    .isFalse();
        }
        assertThat(scene.await(ingest(bob, 1, new ProducerNumber("ana\np", 0))).duplicate())
                .isFalse();

        scene.await(admit(0, FIRST).createToken(token("ana-2", "ana", Role.INGEST)));
        Ack repeat = scene.await(ingest(admit(1, "ana-2"), 1, new ProducerNumber("p", 0)));
        assertThat(repeat).isEqualTo(new Ack(1, first.acceptedAt(), first.firstOffset(), true));
    }

    @Test
    void revokingEndsSubscriptionsAndOpenSessions() {
        Session ana = user("ana", Role.READ);
        List<ResultLine> lines = subscribe(ana);
        scene.await(admit(0, FIRST).revokeToken("ana"));
        scene.await(scene.ingest(0, 7, 1));
        scene.world.runFor(1000);

        assertThat(lines).noneMatch(ResultLine.Window.class::isInstance);
        assertThat(lines).filteredOn(ResultLine.Failed.class::isInstance).containsExactly(lines.get(lines.size() - 1));
        assertRefused(ana.status(), ErrorCode.UNAUTHENTICATED);
        assertRefused(gates.get(1).admit("ana"), ErrorCode.UNAUTHENTICATED);
        assertRefused(admit(0, FIRST).createToken(token("ana", "ana", Role.READ)), ErrorCode.NAME_IN_USE);
    }

    /** In the second case it wakes to ticks from before the revocation. */
    @ParameterizedTest
    @CsvSource({"0, false", "300, false", "0, true"})
    void aNodeThatStoodStillAndIsCutOffGivesARevokedTokenNothing(int linkedForMs, boolean fromRaised) {
        scene.sql(0, ALARM);
        List<ResultLine> lines = subscribe(user("ana", Role.READ), new Cursor("high", null, fromRaised));
        scene.world.runFor(500);
        scene.machine(2).pause();
        scene.world.runFor(linkedForMs);
        scene.world.network().isolate(scene.machine(2).address());
        scene.world.runFor(3000);
        scene.await(admit(0, FIRST).revokeToken("ana"));
        scene.world.runFor(2000);
        lines.clear();
        scene.machine(2).resume();
        scene.world.runFor(2200);

        assertThat(lines).singleElement().isInstanceOf(ResultLine.Failed.class);
    }

    @Test
    void norWhatIsRaisedIfItsSubscriptionHadYetToBegin() {
        scene.sql(0, ALARM);
        List<ResultLine> lines = new ArrayList<>();
        Subscription subscription = scene.await(user("ana", Role.READ)
                .subscribe(List.of(new Cursor("high", null, true)), (more, sent) -> lines.addAll(more)));
        scene.world.network().isolate(scene.machine(2).address());
        scene.world.runFor(3000);
        subscription.start();
        scene.world.runFor(2200);

        assertThat(lines).singleElement().isInstanceOf(ResultLine.Failed.class);
    }

    @Test
    void aGoodTokenKeepsItsSubscriptionWhileItsNodeStandsStill() {
        List<ResultLine> lines = subscribe(user("ana", Role.READ));
        scene.world.runFor(500);
        scene.await(scene.ingest(0, 7, 1));
        scene.world.machines().forEach(machine -> machine.pause());
        scene.world.runFor(3000);
        scene.world.machines().forEach(machine -> machine.resume());
        scene.world.runFor(3000);
        scene.await(scene.ingest(0, 8, 1));
        scene.world.runFor(1000);

        assertThat(lines).noneMatch(ResultLine.Failed.class::isInstance);
        assertThat(lines).filteredOn(ResultLine.Window.class::isInstance).hasSize(2);
    }

    @Test
    void aNodeThatIsCutOffServesOnlyItsOwnFigures() {
        Session ana = user("ana", Role.READ);
        scene.world.network().isolate(scene.machine(2).address());
        scene.world.runFor(3000);
        scene.await(admit(0, FIRST).revokeToken("ana"));
        assertRefused(ana.stream("s"), ErrorCode.UNAVAILABLE);
        assertThat(scene.await(ana.vitals()).tickSilenceMs()).isGreaterThan(2000);

        scene.world.network().heal();
        scene.world.runFor(3000);
        assertRefused(ana.vitals(), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void rowsThatAreRefusedForWantOfATokenCheckHoldTheWatermark() {
        scene.sql(0, "CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");
        Session writer = user("writer", Role.INGEST);
        String late = scene.machine(2).address();
        for (int delayMs = 500; delayMs <= 6000; delayMs += 500) {
            scene.world.network().setSlowLinks((from, to) -> to.equals(late), delayMs);
            scene.world.runFor(1000);
        }
        scene.world.runFor(40_000);
        long sentAt = scene.world.wallMs();
        assertRefused(writer.ingest("m", RecordFormat.CSV, Bytes.EMPTY, null), ErrorCode.UNAVAILABLE);
        scene.world.runFor(500);

        assertThat(scene.await(scene.node(0).holds(scene.await(scene.node(0).stream("m")))))
                .anyMatch(hold -> hold.from() >= sentAt - 100);
    }

    @Test
    void ticksThatComeLateDoNotKeepARevokedTokenAlive() {
        Session ana = user("ana", Role.READ);
        List<ResultLine> lines = subscribe(ana);
        String late = scene.machine(2).address();
        for (int delayMs = 500; delayMs <= 6000; delayMs += 500) {
            scene.world.network().setSlowLinks((from, to) -> to.equals(late), delayMs);
            scene.world.runFor(1000);
        }
        scene.await(admit(0, FIRST).revokeToken("ana"));
        scene.world.runFor(2100);

        assertRefused(ana.stream("s"), ErrorCode.UNAVAILABLE);
        assertThat(lines).last().isInstanceOf(ResultLine.Failed.class);
    }

    @Test
    void tokensWorkWhileTheLogsTimeRunsSlow() {
        Session ana = user("ana", Role.READ);
        scene.world.machines().forEach(machine -> machine.setClockErrorMs(-3_600_000));
        scene.world.runFor(300_000);

        for (int step = 0; step < 40; step++) {
            scene.world.runFor(250);
            assertThat(scene.await(ana.stream("s"))).isNotNull();
        }
    }

    @Test
    void withNoLeaderARestartedNodeKnowsWhoMayDeclareAnotherLost() {
        Session first = admit(0, FIRST);
        assertRefused(first.revokeToken(first.caller().token()), ErrorCode.BAD_REQUEST);
        scene.await(user("root", Role.ADMIN).revokeToken(first.caller().token()));
        scene.world.runFor(1000);
        Host gone = scene.fleet.hosts().get(2);
        gone.hold();
        gone.machine().kill();
        restart(0, 1);

        assertRefused(gates.get(0).admit(FIRST), ErrorCode.UNAUTHENTICATED);
        Session root = admit(0, "root");
        assertRefused(root.tokens(), ErrorCode.UNAVAILABLE);
        scene.await(root.setStanding(gone.address(), Member.Standing.LOST));
        assertThat(scene.await(root.tokens())).map(Token::isLive).containsExactly(false, true);
    }

    @Test
    void aNodeThatMissedARevocationAsksTheOthersBeforeItActs() {
        user("root", Role.ADMIN);
        scene.world.runFor(1000);
        Host late = scene.fleet.hosts().get(2);
        late.hold();
        late.machine().kill();
        scene.await(admit(0, FIRST).revokeToken("root"));
        scene.world.runFor(1000);
        Host gone = scene.fleet.hosts().get(1);
        gone.hold();
        gone.machine().kill();
        scene.world.network().isolate(late.address());
        late.release();
        gates.set(2, gate(2));

        Session root = admit(2, "root");
        scene.world.network().heal();
        assertRefused(root.setStanding(gone.address(), Member.Standing.LOST), ErrorCode.UNAUTHENTICATED);
        assertThat(root.isRevoked()).isTrue();
        scene.world.runFor(10_000);
        assertRefused(admit(0, FIRST).tokens(), ErrorCode.UNAVAILABLE);
    }

    @Test
    void theSequencerRefusesWhatARevokedTokenSubmits() {
        Caller root = user("root", Role.ADMIN).caller();
        scene.await(admit(0, FIRST).revokeToken("root"));
        Node stale = (Node) scene.node(2);
        String many = IntStream.range(0, 1200)
                .mapToObj(number -> "CREATE QUERY q" + number + " AS SELECT id FROM s;")
                .collect(Collectors.joining());
        for (CompletableFuture<?> call : List.of(
                stale.sql(root, "DROP QUERY q", null),
                stale.sql(root, many, null),
                stale.acceptLoss(root, null),
                stale.setStanding(root, scene.machine(1).address(), Member.Standing.ACTIVE, null))) {
            assertRefused(call, ErrorCode.UNAUTHENTICATED);
        }
        assertThat(scene.await(admit(0, FIRST).audit(0)))
                .noneMatch(
                        entry -> entry.token().equals("root") && !entry.action().endsWith("_unconfirmed"));
    }

    @Test
    void aNodeThatLagsTakesNoRecordsFromARevokedToken() {
        scene.await(ingest(user("ana", Role.INGEST), 1, null));
        Session admin = admit(0, FIRST);
        StreamInfo stream = scene.await(admin.stream("s"));
        String lagging = scene.machine(2).address();
        scene.world.network().setSlowLinks((from, to) -> to.equals(lagging), 300);
        scene.await(admin.revokeToken("ana"));

        scene.await(gates.get(2)
                .admitProducer("ana", null)
                .thenCompose(session -> ingest(session, 2, null))
                .handle((ack, refusal) -> true));
        scene.world.runFor(3000);

        assertRefused(gates.get(2).admitProducer("ana", null), ErrorCode.UNAUTHENTICATED);
        assertThat(scene.await(admin.read(stream, 0)).nextOffset() - 1)
                .as("records taken from a revoked token")
                .isZero();
    }

    @Test
    void aWordThatReachedOnlyRaftIsAuditedToo() {
        Session root = user("root", Role.ADMIN);
        List<Host> gone = scene.fleet.hosts().subList(0, 2);
        gone.forEach(host -> {
            host.hold();
            host.machine().kill();
        });
        assertRefused(root.setStanding(gone.get(0).address(), Member.Standing.LOST), ErrorCode.UNAVAILABLE);
        scene.world.runFor(20_000);
        gone.get(1).release();
        scene.world.runFor(20_000);
        assertThat(scene.await(root.audit(0)))
                .anyMatch(entry -> entry.action().equals("declare_node_lost_unconfirmed"));
    }

    @Test
    void soIsOneWhoseNodeLostPowerBeforeThereWasALeader() {
        Session root = user("root", Role.ADMIN);
        List<Host> gone = scene.fleet.hosts().subList(0, 2);
        gone.forEach(host -> {
            host.hold();
            host.machine().kill();
        });
        List<CompletableFuture<Void>> words =
                List.of(root.setStanding(gone.get(0).address(), Member.Standing.LOST), root.acceptLoss());
        scene.world.runFor(2000);
        assertThat(words).noneMatch(CompletableFuture::isDone);
        scene.machine(2).cutPower();
        gone.forEach(Host::release);
        scene.world.runFor(20_000);
        scene.machine(2).cutPower();
        scene.world.runFor(20_000);
        assertThat(actionsOf("root"))
                .containsExactlyInAnyOrder("declare_node_lost_unconfirmed", "accept_loss_unconfirmed");
    }

    @Test
    void aWordThatWasAnsweredIsAuditedOnce() {
        scene.await(user("root", Role.ADMIN).acceptLoss());
        scene.machine(2).cutPower();
        scene.world.runFor(20_000);
        assertThat(actionsOf("root")).containsExactly("accept_loss");
    }

    @Test
    void aWordThatAHungDiskHoldsUpIsRefusedAndDoesNotActLater() {
        Session root = user("root", Role.ADMIN);
        scene.machine(2).disk().setLatencyMicros(6_000_000, 0);
        CompletableFuture<Void> word = root.acceptLoss();
        scene.world.runFor(5000);
        assertThat(word).isDone();
        assertRefused(word, ErrorCode.UNAVAILABLE);

        scene.machine(2).disk().setLatencyMicros(100, 0);
        scene.world.runFor(60_000);
        scene.machine(2).cutPower();
        scene.world.runFor(20_000);
        assertThat(actionsOf("root")).isEmpty();
    }

    @Test
    void aCopyOfTheAuditRecordThatGoesOnAfterARestoreMissesNothingAndShowsTheLoss() {
        user("kept", Role.READ);
        scene.world.runFor(1000);
        List<FakeDisk.Image> backup = scene.fleet.hosts().stream()
                .map(host -> host.machine().disk().copy())
                .toList();
        user("lost", Role.READ);
        long next = scene.await(admit(0, FIRST).audit(0)).size();
        for (int node = 0; node < 3; node++) {
            scene.machine(node).kill();
            scene.machine(node).disk().restoreFileByFile(backup.get(node));
        }
        scene.world.runFor(10_000);
        IntStream.range(0, 3).forEach(node -> gates.set(node, gate(node)));
        user("later", Role.ADMIN);

        List<AuditEntry> rest = scene.await(admit(0, FIRST).audit(next));
        assertThat(rest).extracting(AuditEntry::action).containsExactly("end_of_log_lost", "create_token");
        assertThat(rest.get(0).number()).isGreaterThan(next);
    }

    @Test
    void aStatementIsRecordedAsItsOwnDeedAlone() {
        Session root = user("root", Role.ADMIN);
        String count = " AS SELECT COUNT(*) AS n FROM TUMBLE(m, ts, INTERVAL '1' SECOND) GROUP BY window_end";
        for (String statement : List.of(
                "CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS ts)",
                "CREATE QUERY counts" + count,
                "CREATE QUERY reader AS SELECT n FROM (SELECT n FROM counts) AS inside",
                "DROP QUERY reader",
                "PURGE QUERY counts")) {
            scene.await(root.sql(statement, null));
        }
        assertThat(scene.await(root.audit(0)))
                .filteredOn(entry -> entry.user().equals("root"))
                .extracting(entry -> entry.action() + " " + entry.subjects())
                .containsExactly(
                        "create_stream [m]",
                        "create_query [counts]",
                        "create_query [reader]",
                        "drop_query [reader]",
                        "purge_query [counts]");
    }

    /** The only stream's records expire at once, so nothing else keeps the log's ticks. */
    @Test
    void aUserCannotPushItsOwnDeedsOutOfTheAuditRecord() {
        Session max = user("max", Role.ADMIN);
        scene.await(max.sql("""
                DROP STREAM s CASCADE;
                CREATE STREAM doors (name VARCHAR) WITH (retention = '1 second');
                CREATE ALARM opened ON doors PER name RAISE WHEN name IS NOT NULL""", null));
        String order = "CLEAR ALARM opened WHERE name = '%s'";
        scene.await(max.sql(order.formatted("backdoor"), null));
        int noise = 2 * Limits.AUDIT_CHARS / 60_000;
        for (int number = 0; number < noise; number++) {
            scene.await(max.sql(order.formatted(number + "x".repeat(60_000)), null));
        }
        scene.world.runFor(PAST_A_SNAPSHOT_MS);
        restart(0, 1, 2);
        scene.machine(2).kill();
        scene.machine(2).disk().wipe();
        restart(2);

        Session reader = admit(2, FIRST);
        List<AuditEntry> all = new ArrayList<>();
        for (List<AuditEntry> page = scene.await(reader.audit(0)); !page.isEmpty(); ) {
            all.addAll(page);
            page = scene.await(reader.audit(page.get(page.size() - 1).number() + 1));
        }
        List<AuditEntry> orders = all.stream()
                .filter(entry -> entry.action().equals("clear_alarm"))
                .toList();
        assertThat(orders.get(0).subjects()).containsExactly(order.formatted("backdoor"));
        assertThat(orders.size()).isEqualTo(1 + noise);
        assertThat(all.stream().map(AuditEntry::number))
                .isEqualTo(LongStream.range(0, all.size()).boxed().toList());
    }

    @Test
    void aRevokedFirstTokenStaysRevokedOnAnEmptyNode() {
        scene.await(
                user("root", Role.ADMIN).revokeToken(admit(0, FIRST).caller().token()));
        scene.world.runFor(1000);
        Host gone = scene.fleet.hosts().get(1);
        gone.hold();
        gone.machine().kill();
        scene.machine(2).kill();
        scene.machine(2).disk().wipe();
        restart(2);
        assertRefused(gates.get(2).admit(FIRST), ErrorCode.UNAUTHENTICATED);
    }

    @Test
    void aFirstTokenIsGoodAtEveryMomentOfAStart() {
        scene.machine(2).kill();
        scene.machine(2).disk().wipe();
        scene.fleet.hosts().get(2).hold();
        scene.fleet.hosts().get(2).release();
        Gate gate = gate(2);
        List<CompletableFuture<Session>> admissions = new ArrayList<>();
        for (int step = 0; step < 2000; step++) {
            admissions.add(gate.admit(FIRST));
            scene.world.runFor(1);
        }
        assertThat(admissions)
                .allSatisfy(admission ->
                        assertThat(scene.await(admission).isRevoked()).isFalse());
    }

    @Test
    void aStrangerHoldsNoWatermarkButAProducerWhoseTokenCouldNotBeCheckedDoes() {
        scene.sql(0, "CREATE STREAM m (ts TIMESTAMP, WATERMARK FOR ts AS accepted_at - INTERVAL '2' SECOND)");
        scene.sql(0, "CREATE QUERY reads_m AS SELECT ts FROM m");
        StreamInfo stream = scene.await(scene.node(0).stream("m"));
        String late = scene.machine(2).address();
        for (int delayMs = 500; delayMs <= 6000; delayMs += 500) {
            scene.world.network().setSlowLinks((from, to) -> to.equals(late), delayMs);
            scene.world.runFor(1000);
        }
        scene.world.runFor(40_000);
        long sentAt = scene.world.wallMs();
        assertRefused(gates.get(2).admitProducer(null, null), ErrorCode.UNAUTHENTICATED);
        assertRefused(gates.get(2).admitProducer("guess", null), ErrorCode.UNAVAILABLE);
        scene.world.runFor(8000);
        assertThat(scene.await(scene.node(0).holds(stream))).noneMatch(hold -> hold.from() >= sentAt - 100);

        scene.await(admit(0, FIRST).sql("CREATE STREAM other (id INT)", null));
        scene.world.runFor(8000);
        scene.await(admit(0, FIRST).createToken(token("newer", "newer", Role.INGEST)));
        assertRefused(gates.get(2).admitProducer("newer", "other"), ErrorCode.UNAVAILABLE);
        scene.world.runFor(8000);
        assertThat(scene.await(scene.node(0).holds(stream))).noneMatch(hold -> hold.from() >= sentAt - 100);

        scene.await(admit(0, FIRST).createToken(token("newest", "newest", Role.INGEST)));
        assertRefused(gates.get(2).admitProducer("newest", stream.name().key()), ErrorCode.UNAVAILABLE);
        scene.world.runFor(8000);
        assertThat(scene.await(scene.node(0).holds(stream))).anyMatch(hold -> hold.from() >= sentAt);
    }

    @Test
    void aCascadeCannotTakeTheNameOfAnothersReader() {
        Session max = user("max", Role.DEFINE);
        Session ana = user("ana", Role.DEFINE);
        scene.await(max.sql("CREATE QUERY mine AS SELECT id FROM s", null));
        scene.await(ana.sql("CREATE QUERY theirs AS SELECT id FROM mine", null));
        assertRefused(
                max.sql("DROP QUERY mine CASCADE; CREATE QUERY theirs AS SELECT v FROM s", null), ErrorCode.FORBIDDEN);
        assertRefused(max.sql("DROP QUERY theirs", null), ErrorCode.FORBIDDEN);
        scene.await(ana.sql("DROP QUERY theirs", null));
    }

    @KnownBug(value = "H13", shows = "files with the secret")
    @Test
    void noFileHoldsASinksSecretInTheClear() {
        Scene lone = new Scene(1, "SELECT id FROM s");
        lone.sql(
                0,
                "CREATE SINK k FROM q WITH (connector = 'http', url = 'http://hooks/', format = 'json', authorization = 'Bearer opensesame')");
        lone.fleet.hosts().get(0).hold();
        lone.machine(0).kill();
        List<String> commands = new ArrayList<>();
        RaftConsensus.forEachStoredCommand(
                lone.machine(0).start().disk(),
                command -> commands.add(new String(command.toArray(), StandardCharsets.ISO_8859_1)));

        assertThat(commands.stream().anyMatch(command -> command.contains("opensesame")))
                .as("files with the secret")
                .isFalse();
    }

    @Test
    void resultDelaysLeaveOutWindowsFromBeforeTheSubscription() {
        Session ana = user("ana", Role.READ);
        scene.await(scene.ingest(0, 1, 1));
        scene.world.runFor(5000);
        scene.await(ana.subscribe(List.of(new Cursor("q", 0L)), (lines, sent) -> sent.run()))
                .start();
        scene.world.runFor(100);
        scene.await(scene.ingest(0, 2, 1));
        scene.world.runFor(1000);

        DelayMeter.Counts delays = scene.await(ana.vitals()).resultDelays();
        assertThat(LongStream.of(delays.byBucket()).sum()).isEqualTo(1);
        assertThat(delays.sumMs()).isLessThan(300);
    }

    /** Made on one node, and used on another. */
    private Session user(String name, Role role) {
        scene.await(admit(0, FIRST).createToken(token(name, name, role)));
        return admit(2, name);
    }

    private List<ResultLine> subscribe(Session session) {
        return subscribe(session, new Cursor("q", 0L));
    }

    /** The list gains the lines as they come. */
    private List<ResultLine> subscribe(Session session, Cursor cursor) {
        List<ResultLine> lines = new ArrayList<>();
        scene.await(session.subscribe(List.of(cursor), (more, sent) -> {
                    lines.addAll(more);
                    sent.run();
                }))
                .start();
        return lines;
    }

    /** By a new gate, since the node may have started again. */
    private List<String> actionsOf(String token) {
        gates.set(2, gate(2));
        scene.world.runFor(5000);
        return scene.await(admit(2, FIRST).audit(0)).stream()
                .filter(entry -> entry.token().equals(token))
                .map(AuditEntry::action)
                .toList();
    }

    private Session admit(int node, String secret) {
        return scene.await(gates.get(node).admit(secret));
    }

    private Gate gate(int node) {
        return scene.gate(node, FIRST);
    }

    private void restart(int... nodes) {
        IntStream.of(nodes).forEach(node -> scene.machine(node).cutPower());
        for (int node : nodes) {
            scene.fleet.hosts().get(node).hold();
            scene.fleet.hosts().get(node).release();
        }
        IntStream.of(nodes).forEach(node -> gates.set(node, gate(node)));
        scene.world.runFor(10_000);
    }

    private static Token token(String name, String user, Role role) {
        return Token.wanted(name, user, List.of(role), Token.hashOf(name));
    }

    private static CompletableFuture<Ack> ingest(Session session, long id, ProducerNumber number) {
        Bytes body = Bytes.of(("{\"id\": " + id + "}").getBytes(StandardCharsets.UTF_8));
        return session.ingest("s", RecordFormat.NDJSON, body, number);
    }

    private void assertRefused(CompletableFuture<?> call, ErrorCode code) {
        Throwable failure = scene.await(call.handle((value, thrown) -> thrown));
        assertThat(failure instanceof CompletionException ? failure.getCause() : failure)
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(code));
    }
}
