package dev.millrace.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.sequencer.batches.ConditionsTest;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Proposal;
import dev.millrace.cluster.sequencer.statements.CatalogRoom;
import dev.millrace.cluster.sequencer.statements.Instalments;
import dev.millrace.cluster.sequencer.statements.Pieces;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.BatchId;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.engine.Lane;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.Column;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Priority;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.Schema;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerStateTest {
    private static final Schema SCHEMA = new Schema(List.of(new Column(Name.unquoted("id"), ColumnType.BIGINT)), false);
    private static final Definition STREAM = new Definition.OfStream(
            new Statement.CreateStream(Name.unquoted("s"), 1, "stream", SCHEMA, 1_000, Priority.NORMAL));
    private static final long RETENTION_MS = 100;

    private final SequencerState state = new SequencerState();
    private long envelopesMade;

    SequencerStateTest() {
        decide(new Decision.Admit("a:1", "a", 1, false));
        define(STREAM);
    }

    @Test
    void aSnapshotThatIsEncodedLaterHasTheQueriesOfItsOwnTime() {
        define(query("kept", "kept"), query("dropped", "dropped"));
        byte[] atOnce = SequencerState.Saved.CODEC.encode(state.snapshot()).toArray();
        SequencerState.Saved unread = state.snapshot();

        define(drop("dropped"), query("later", "later"));

        assertThat(SequencerState.Saved.CODEC.encode(unread).toArray())
                .isEqualTo(atOnce)
                .isNotEqualTo(
                        SequencerState.Saved.CODEC.encode(state.snapshot()).toArray());
    }

    /** The leader's state stands for one of release 0.6.0, which had spared the producer that the log trims, or the reverse. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplayJudgesASkippedNumberAsTheLeaderDid(boolean leaderSpared) {
        submit(batch(Long.MAX_VALUE, 1));
        SequencerState spared = state.restoredCopy();
        long time = state.view().time() + 20;
        spared.apply(new Proposal(time, List.of(), List.of()));
        decide(new Decision.TrimProducers(0));
        SequencerState leader = leaderSpared ? spared : state;
        SequencerState replay = leaderSpared ? state : spared;
        Proposal skipped = proposal(envelope(batch(Long.MAX_VALUE, 0, 2)));
        assertThat(state.mayDifferFromLeader(Proposal.CODEC.encode(skipped))).isTrue();

        Tick recorded = leader.apply(skipped);
        Tick again = replay.apply(skipped, recorded);

        assertThat(recorded.batches().get(0).rowCount()).isEqualTo(leaderSpared ? 20 : 10);
        assertThat(again.withoutReceipts()).usingRecursiveComparison().isEqualTo(recorded.withoutReceipts());
        if (leaderSpared) {
            decide(new Decision.TrimProducers(0));
            Tick repeats = state.apply(proposal(envelope(batch(Long.MAX_VALUE, 0, 1, 2))));
            assertThat(repeats.batches().get(0).rowCount()).isZero();
        }
    }

    @Test
    void aRequestIsAppliedWholeOrNotAtAll() {
        assertRefused(define(query("q", "one"), drop("absent")), ErrorCode.UNKNOWN_QUERY);
        assertThat(state.view().catalog().queries()).isEmpty();

        define(query("q", "one"), query("r", "two"));
        assertThat(state.view().catalog().queries()).extracting(QueryInfo::id).containsExactly(0L, 1L);
    }

    @Test
    void aLostEndIsRememberedThroughASnapshotUntilTheNextTick() {
        state.onEndLost();
        assertThat(state.restoredCopy().hasLostEnd()).isTrue();

        define(STREAM);
        assertThat(state.restoredCopy().hasLostEnd()).isFalse();
    }

    @Test
    void aRepeatedStatementGetsTheFirstReplyAndAnotherTextIsRefused() {
        Outcome created = define(STREAM, query("q", "one"));
        assertThat(define(STREAM, query("q", "one"))).isEqualTo(created).isInstanceOf(Outcome.Defined.class);
        assertRefused(define(query("q", "two")), ErrorCode.NAME_IN_USE);
        assertRefused(define(query("r", "one"), query("r", "two")), ErrorCode.NAME_IN_USE);

        Outcome dropped = define(drop("q"));
        assertThat(define(drop("q"))).isEqualTo(dropped).isInstanceOf(Outcome.Defined.class);
    }

    @Test
    void aCreateAfterADropBeginsANewLife() {
        define(query("q", "one"));
        define(drop("q"), query("q", "two"));

        List<QueryInfo> lives = state.view().catalog().lives(Name.unquoted("q"));
        assertThat(lives).extracting(QueryInfo::isDropped).containsExactly(true, false);
        assertThat(lives.get(1).startsAt()).isEqualTo(lives.get(0).endsAt());
        assertRefused(define(query("r", "one"), drop("r"), query("r", "one")), ErrorCode.BAD_SQL);
    }

    @Test
    void aLongRequestIsCheckedWholeAndThenAppliedOverSeveralTicksThroughARestore() {
        List<Definition> many =
                IntStream.range(0, 2000).mapToObj(n -> query("m" + n, "text")).toList();
        define(query("q", "one"));
        assertRefused(
                submit(inInstalments(Stream.concat(many.stream(), Stream.of(query("q", "two")))
                        .toList())),
                ErrorCode.NAME_IN_USE);
        assertThat(state.view().catalog().liveQueryCount()).isOne();

        Submission request = inInstalments(many);
        Envelope rival = envelope(definitions(query("m1999", "other")));
        assertThat(state.apply(proposal(envelope(request), rival)).receipts()).isEmpty();
        assertThat(state.view().catalog().liveQueryCount()).isBetween(2, 1000);
        assertThat(define(drop("q"))).isInstanceOf(Outcome.Defined.class);
        state.restore(SequencerState.Saved.CODEC.decode(SequencerState.Saved.CODEC.encode(state.snapshot())));

        List<Tick.Receipt> receipts = List.of();
        while (receipts.isEmpty()) {
            receipts = state.apply(proposal(rival)).receipts();
        }
        Outcome outcome = receipts.get(0).outcome();
        assertThat(((Outcome.Defined) outcome).results()).hasSize(2000);
        assertThat(state.view().catalog().liveQueryCount()).isEqualTo(2000);
        assertRefused(state.apply(proposal(rival)).receipts().get(0).outcome(), ErrorCode.NAME_IN_USE);
        assertThat(submit(request)).isEqualTo(outcome);
    }

    @Test
    void aStreamWithManyQueriesIsDroppedOverSeveralTicksThroughARestore() {
        decide(new Decision.Make(new Change.RulesChanged(state.view().time())));
        List<String> names = IntStream.range(0, 1700).mapToObj(n -> "m" + n).toList();
        define(names.stream().map(name -> query(name, "text")).toArray(Definition[]::new));
        Name stream = Name.unquoted("s");
        assertRefused(
                define(
                        new Definition.OfStreamDrop(new Statement.DropStream(stream, 1, true)),
                        new Definition.OfStreamDrop(new Statement.DropStream(Name.unquoted("absent"), 2, true))),
                ErrorCode.UNKNOWN_STREAM);

        Envelope request =
                envelope(definitions(new Definition.OfStreamDrop(new Statement.DropStream(stream, 1, true))));
        Envelope rival = envelope(definitions(query("late", "text")));
        assertThat(state.apply(proposal(request, rival)).receipts()).isEmpty();
        assertThat(state.view().catalog().liveQueryCount()).isEqualTo(1200);
        state.restore(SequencerState.Saved.CODEC.decode(SequencerState.Saved.CODEC.encode(state.snapshot())));
        List<Tick.Receipt> receipts = List.of();
        while (receipts.isEmpty()) {
            receipts = state.apply(proposal(rival)).receipts();
        }
        assertThat(((Outcome.Defined) receipts.get(0).outcome()).results())
                .containsExactly(StatementResult.ofDroppedStream("s", names));
        assertThat(state.view().catalog().liveQueryCount()).isZero();
        assertRefused(state.apply(proposal(rival)).receipts().get(0).outcome(), ErrorCode.UNKNOWN_STREAM);
    }

    @Test
    void aGuardIsNeverPartedFromItsStatement() {
        List<Definition> guarded = IntStream.range(0, 2000)
                .boxed()
                .<Definition>flatMap(n -> Stream.of(
                        new Definition.OfGuard(new Statement.Guard(Name.unquoted("m" + n / 2), true, false), 1),
                        query("m" + n / 2, "text " + n)))
                .toList();
        List<Tick.Receipt> receipts =
                state.apply(proposal(envelope(inInstalments(guarded)))).receipts();
        assertThat(receipts).isEmpty();
        while (receipts.isEmpty()) {
            receipts = state.apply(proposal()).receipts();
        }
        assertThat(((Outcome.Defined) receipts.get(0).outcome()).results()).hasSize(2000);
        assertThat(state.view().catalog().liveQueryCount()).isEqualTo(1000);
    }

    @Test
    void aMixedListGoesOnAlikeFromEachSnapshotButOnlyFromTheFifthEdition() {
        Definition[] redefinition = Stream.concat(
                        IntStream.range(0, 1200).mapToObj(n -> drop("m" + n)),
                        IntStream.range(0, 1200).mapToObj(n -> query("m" + n, "again")))
                .toArray(Definition[]::new);
        define(IntStream.range(0, 1200).mapToObj(n -> query("m" + n, "first")).toArray(Definition[]::new));
        assertThat(define(redefinition)).isInstanceOf(Outcome.Defined.class);
        decide(new Decision.BeginEdition(Edition.FIFTH));

        Tick tick = state.apply(proposal(envelope(definitions(redefinition))));
        assertThat(tick.receipts()).isEmpty();
        while (tick.receipts().isEmpty()) {
            Proposal next = proposal();
            SequencerState restored = state.restoredCopy();
            restored.apply(next);
            tick = state.apply(next);
            assertThat(restored.view().checksum()).isEqualTo(state.view().checksum());
        }
        assertThat(((Outcome.Defined) tick.receipts().get(0).outcome()).results())
                .hasSize(2400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"creates", "drops", "both"})
    void aRequestInPiecesIsCheckedOverManyTicksAndGoesOnAlikeFromEachSnapshot(String kind) {
        int queries = 5000;
        define(IntStream.range(0, queries)
                .mapToObj(n -> query("m" + n, "first"))
                .toArray(Definition[]::new));
        List<Definition> statements = new ArrayList<>();
        IntStream.range(0, kind.equals("creates") ? 0 : queries).forEach(n -> statements.add(drop("m" + n)));
        IntStream.range(0, kind.equals("drops") ? 0 : queries).forEach(n -> statements.add(query("n" + n, "new")));
        Iterator<Submission.Definitions> pieces = Pieces.of(
                        (Submission.Definitions) inInstalments(statements), 1, statements.size())
                .iterator();

        while (pieces.hasNext()) {
            applyBesideARestoredCopy(proposal(envelope(pieces.next())));
        }
        // Any voter may lead by now.
        SequencerState leader = state.restoredCopy();
        Optional<Decision> verdict = Optional.empty();
        int ticksOfCheck = 0;
        for (; verdict.isEmpty(); ticksOfCheck++) {
            Proposal next = proposal(envelope(definitions(drop("m0"))));
            leader.apply(next);
            assertThat(applyBesideARestoredCopy(next).receipts()).isEmpty();
            verdict = leader.vet(() -> CatalogRoom.UNLIMITED);
        }
        Tick tick;
        do {
            tick = applyBesideARestoredCopy(new Proposal(proposal().time(), List.of(), List.of(verdict.orElseThrow())));
            assertThat(tick.changes()).hasSizeLessThan(600);
        } while (tick.receipts().isEmpty());

        assertThat(ticksOfCheck).isGreaterThan(3);
        assertThat(((Outcome.Defined) tick.receipts().get(0).outcome()).results())
                .hasSameSizeAs(statements);
    }

    @Test
    void anAbandonedRequestGivesWayAndItsLaterPiecesAreRefused() {
        Submission.Definitions request = (Submission.Definitions) inInstalments(
                IntStream.range(0, 3000).mapToObj(n -> query("n" + n, "new")).collect(Collectors.toList()));
        List<Submission.Definitions> abandoned = Pieces.of(request, 1, 3000);
        assertThat(submit(abandoned.get(0))).isEqualTo(new Outcome.Done());
        long abandonedAt = state.view().time();

        Envelope other = envelope(Pieces.of(request, 2, 3000).get(0));
        while (state.isNew(other)) {
            state.apply(proposal(other));
        }

        assertThat(state.view().time() - abandonedAt).isBetween(2000L, 4000L);
        abandoned.stream().skip(1).forEach(piece -> assertRefused(submit(piece), ErrorCode.UNAVAILABLE));
        assertThat(state.hasLongRequest()).isFalse();
    }

    private Tick applyBesideARestoredCopy(Proposal proposal) {
        SequencerState restored = state.restoredCopy();
        Tick tick = state.apply(proposal);
        assertThat(Codec.of(Tick.class).encode(restored.apply(proposal)))
                .isEqualTo(Codec.of(Tick.class).encode(tick));
        return tick;
    }

    private Submission inInstalments(List<Definition> statements) {
        return new Submission.Definitions(
                Caller.ANYONE, Instalments.of(statements), new ProducerNumber("p", envelopesMade), 9);
    }

    @Test
    void aRefusalIsRememberedUnderItsNumber() {
        define(query("q", "one"));
        Submission late =
                new Submission.Definitions(Caller.ANYONE, List.of(query("q", "two")), new ProducerNumber("p", 0), 9);
        assertRefused(submit(late), ErrorCode.NAME_IN_USE);
        define(drop("q"));

        assertRefused(submit(late), ErrorCode.NAME_IN_USE);
    }

    @Test
    void aRepeatedEnvelopeIsAppliedOnceAndOneFromAFormerStartNever() {
        Envelope envelope = envelope(batch(Long.MAX_VALUE, 0));
        assertThat(state.apply(proposal(envelope, envelope)).receipts()).hasSize(1);
        assertThat(state.apply(proposal(envelope)).receipts()).isEmpty();

        decide(new Decision.Admit("a:1", "a", 2, false));
        assertThat(state.apply(proposal(envelope(batch(Long.MAX_VALUE, 1)))).receipts())
                .isEmpty();
        assertThat(state.view().nextOffset(0)).isEqualTo(10);
    }

    @Test
    void repeatedRequestsAndLateBatchesTakeNoOffsets() {
        TickBatch logged = state.apply(proposal(envelope(batch(Long.MAX_VALUE, 0, 0, 1))))
                .batches()
                .get(0);
        assertThat(logged.skipped()).containsExactly(10, 20);

        assertRefused(submit(batch(state.view().time(), 2)), ErrorCode.UNAVAILABLE);
        assertThat(state.view().nextOffset(0)).isEqualTo(20);
    }

    @Test
    void aRestoredCopyMakesTheSameTicksAndSnapshots() {
        Codec<SequencerState.Saved> snapshots = Codec.of(SequencerState.Saved.class);
        Codec<Tick> ticks = Codec.of(Tick.class);
        Random random = new Random(1);
        SequencerState copy = new SequencerState();
        for (int step = 0; step < 1_000; step++) {
            if (step % 50 == 0) {
                copy.restore(snapshots.decode(snapshots.encode(state.snapshot())));
            }
            Proposal proposal = randomProposal(random, step);
            assertThat(ticks.encode(copy.apply(proposal))).isEqualTo(ticks.encode(state.apply(proposal)));
            assertThat(snapshots.encode(copy.snapshot())).isEqualTo(snapshots.encode(state.snapshot()));
        }
        Name name = Name.unquoted("q0");
        assertThat(copy.view().catalog().rememberedLives(name))
                .hasSizeGreaterThan(copy.view().catalog().lives(name).size());
    }

    @Test
    void aRestoredCopyKnowsWhereForgottenLivesEnded() {
        for (int life = 0; life <= 1_000; life++) {
            define(query("q" + life, "text"));
            define(drop("q" + life));
        }
        for (int step = 0; step < 1_000; step++) {
            decide(new Decision.ShardsSaved(state.view().time()));
        }
        Codec<SequencerState.Saved> snapshots = Codec.of(SequencerState.Saved.class);
        SequencerState copy = new SequencerState();

        copy.restore(snapshots.decode(snapshots.encode(state.snapshot())));

        Name name = Name.unquoted("q0");
        assertThat(copy.view().catalog().forgottenThrough(name))
                .isPositive()
                .isEqualTo(state.view().catalog().forgottenThrough(name));
        assertThat(snapshots.encode(copy.snapshot())).isEqualTo(snapshots.encode(state.snapshot()));
    }

    @Test
    void statementsStillHaveRoomOnceRecordsHaveFilledTheProducerTable() {
        List<Submission.Request> requests = LongStream.rangeClosed(0, Limits.PRODUCERS)
                .mapToObj(id -> new Submission.Request(1, new ProducerNumber("p" + id, 0), 0))
                .toList();
        Outcome filled =
                submit(new Submission.DurableBatch(new BatchId(1, 0), 0, 0, new int[] {0}, requests, Long.MAX_VALUE));
        assertThat(((Outcome.Logged) filled).exceptions())
                .extracting(Outcome.LeftOut::request)
                .containsExactly(Limits.PRODUCERS);
        define(query("q", "one"));
        Submission drop =
                new Submission.Definitions(Caller.ANYONE, List.of(drop("q")), new ProducerNumber("sql", 0), 0);
        assertRefused(submit(drop), ErrorCode.LIMIT_EXCEEDED);

        decide(new Decision.ChangeRules());
        Outcome dropped = submit(drop);
        define(query("q", "two"));
        assertThat(submit(drop))
                .as("a repeat leaves the new query alone")
                .isInstanceOf(Outcome.Defined.class)
                .isEqualTo(dropped);
    }

    @Test
    void aBatchIsRefusedIfAHolderThatSyncedItHasStartedAgain() {
        decide(new Decision.Admit("holder:1", "rack", 7, false));
        int[] syncedBy = {
            1, Objects.requireNonNull(state.view().member("holder:1")).incarnation()
        };
        assertThat(submit(new Submission.SyncedBatch(batch(Long.MAX_VALUE, 0), syncedBy)))
                .isInstanceOf(Outcome.Logged.class);

        decide(new Decision.Admit("holder:1", "rack", 8, false));
        assertRefused(submit(new Submission.SyncedBatch(batch(Long.MAX_VALUE, 1), syncedBy)), ErrorCode.UNAVAILABLE);
        assertThat(state.view().nextOffset(0)).isEqualTo(10);
    }

    @Test
    void aSnapshotKnowsThePointsThatWereTaken() {
        submit(points(1, 2));
        state.restore(SequencerState.Saved.CODEC.decode(SequencerState.Saved.CODEC.encode(state.snapshot())));

        TickBatch batch =
                state.apply(proposal(envelope(points(3, 2, 4)))).batches().get(0);
        assertThat(batch.skipped()).containsExactly(1, 2);
        assertThat(state.view().nextOffset(0)).isEqualTo(4);
    }

    private Submission points(long... numbers) {
        Submission.Request request =
                new Submission.Request(numbers.length, new ProducerNumber("p", 0, ConditionsTest.pointsOf(numbers)), 0);
        return new Submission.DurableBatch(
                new BatchId(1, envelopesMade), 0, 0, new int[] {0}, List.of(request), Long.MAX_VALUE);
    }

    @Test
    void aQueryThatTheLeaderStopsIsFoldedNoMoreAndItsMoveIsCalledOff() {
        define(query("q", "one"));
        state.apply(new Proposal(
                state.view().time() + 20, List.of(), List.of(new Decision.MoveQuery(0), stop(0), stop(0))));
        long time = state.view().time();
        decide(new Decision.MoveQuery(0));

        assertThat(state.view().catalog().standingStops())
                .extracting(Change.QueryStopped::stop)
                .containsExactly(new QueryStop(0, time + 1, "no room"));
        assertThat(state.view().catalog().understudies()).isEmpty();
        assertThat(laneMaskOfNextBatch(0)).isZero();

        define(drop("q"), query("q", "one"));
        assertThat(state.view().catalog().standingStops()).isEmpty();
        assertThat(laneMaskOfNextBatch(1)).isEqualTo(TickBatch.bitOf(Lane.ALERTS));
    }

    @Test
    void aStopThatIsRecordedAfterAMoveStopsTheHeirToo() {
        define(query("q", "one"));
        long stoppedAt = state.view().time() + 1;
        decide(new Decision.MoveQuery(0));
        decide(new Decision.StopQuery(new QueryStop(0, stoppedAt, "too many rows")));

        assertThat(state.view().catalog().standingStops())
                .extracting(Change.QueryStopped::queryId)
                .containsExactly(1L);
    }

    @Test
    void aReplacementThatStopsNeverTakesOverUntilItIsGivenAgain() {
        define(query("q", "one"));
        Envelope replacement = envelope(definitions(query("q", "two", true)));
        state.apply(new Proposal(state.view().time() + 20, List.of(replacement), List.of(stop(1))));
        assertThat(state.view().catalog().lives(Name.unquoted("q")))
                .extracting(QueryInfo::isDropped)
                .containsExactly(false);

        define(query("q", "two", true));
        assertThat(state.view().catalog().lives(Name.unquoted("q")))
                .extracting(QueryInfo::id)
                .containsExactly(0L, 2L);
        assertThat(state.view().catalog().standingStops()).isEmpty();
    }

    @Test
    void aNameIsPurgedOnceInARequest() {
        for (int life = 0; life < 30; life++) {
            define(query("q", "one"));
            define(drop("q"));
        }
        Definition[] purges = new Definition[100];
        Arrays.fill(purges, new Definition.OfPurge(new Statement.PurgeQuery(Name.unquoted("q"), 1)));

        assertThat(state.apply(proposal(envelope(definitions(purges)))).changes())
                .filteredOn(Change.ResultsPurged.class::isInstance)
                .hasSize(30);
    }

    @Test
    void onlyTheRoomThatItsTickRecordsRefusesADefinitionAndNeverADrop() {
        define(query("q", "x".repeat(60_000)));
        state.restore(SequencerState.Saved.CODEC.decode(SequencerState.Saved.CODEC.encode(state.snapshot())));

        assertRefused(defineWithin(100_000, query("r", "short")), ErrorCode.LIMIT_EXCEEDED);
        assertThat(defineWithin(0, drop("q"))).isInstanceOf(Outcome.Defined.class);
        assertThat(defineWithin(100_000, query("r", "short"))).isInstanceOf(Outcome.Defined.class);
    }

    @Test
    void streamsCanBeCreatedAndDroppedWithoutEnd() {
        decide(new Decision.BeginEdition(Edition.THIRD));
        Definition drop = new Definition.OfStreamDrop(new Statement.DropStream(Name.unquoted("s"), 1, false));
        Definition[] cycles = IntStream.range(0, 2000)
                .mapToObj(n -> n % 2 == 0 ? drop : STREAM)
                .toArray(Definition[]::new);

        for (int made = 0; made <= Limits.STREAMS_EVER; made += 1000) {
            assertThat(define(cycles)).isInstanceOf(Outcome.Defined.class);
            int[] unused = state.view().catalog().unusedStreams().stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            decide(new Decision.Make(new Change.StreamsForgotten(unused)));
            decide(new Decision.TicksArchived(state.view().tickIndex()));
        }

        assertThat(state.restoredCopy().view().catalog().streams())
                .extracting(StreamInfo::id)
                .containsExactly(101_000);
    }

    private Outcome defineWithin(long roomBytes, Definition statement) {
        List<Decision> room = List.of(new Decision.Room(roomBytes, 0));
        return state.apply(new Proposal(state.view().time() + 20, List.of(envelope(definitions(statement))), room))
                .receipts()
                .get(0)
                .outcome();
    }

    private static Decision stop(long queryId) {
        return new Decision.StopQuery(new QueryStop(queryId, Long.MAX_VALUE, "no room"));
    }

    private int laneMaskOfNextBatch(long sequence) {
        return state.apply(proposal(envelope(batch(Long.MAX_VALUE, sequence))))
                .batches()
                .get(0)
                .laneMask();
    }

    private Proposal randomProposal(Random random, int step) {
        String name = "q" + random.nextInt(4);
        Submission submission = random.nextBoolean()
                ? batch(Long.MAX_VALUE, step / 2 + random.nextInt(20))
                : definitions(random.nextInt(3) == 0 ? drop(name) : query(name, "text" + random.nextInt(2)));
        long time = state.view().time();
        Decision decision = random.nextBoolean()
                ? new Decision.ShardsSaved(time - 60)
                : step % 7 == 0 ? stop(step / 10) : new Decision.MoveQuery(random.nextInt(1 + step / 5));
        return new Proposal(time + 20, List.of(envelope(submission)), List.of(decision));
    }

    private void decide(Decision decision) {
        state.apply(new Proposal(state.view().time() + 20, List.of(), List.of(decision)));
    }

    private Outcome define(Definition... statements) {
        return submit(definitions(statements));
    }

    private Outcome submit(Submission submission) {
        return state.apply(proposal(envelope(submission))).receipts().get(0).outcome();
    }

    private Proposal proposal(Envelope... envelopes) {
        return new Proposal(state.view().time() + 20, List.of(envelopes), List.of());
    }

    private Envelope envelope(Submission submission) {
        return new Envelope(1, envelopesMade++, 0, submission);
    }

    private static Submission definitions(Definition... statements) {
        return new Submission.Definitions(Caller.ANYONE, List.of(statements), null, 0);
    }

    /** A request of ten rows for each number. */
    private Submission.DurableBatch batch(long deadline, long... sequences) {
        List<Submission.Request> requests = LongStream.of(sequences)
                .mapToObj(sequence -> new Submission.Request(10, new ProducerNumber("p", sequence), sequence))
                .toList();
        return new Submission.DurableBatch(new BatchId(1, envelopesMade), 0, 0, new int[] {0}, requests, deadline);
    }

    private static Definition query(String name, String text) {
        return query(name, text, false);
    }

    private static Definition query(String name, String text, boolean replaces) {
        String sql = "CREATE QUERY q AS SELECT id FROM s WHERE id > " + name.hashCode();
        Statement.CreateQuery compiled = (Statement.CreateQuery)
                SqlCompiler.compile(sql, stream -> SCHEMA).get(0);
        return new Definition.OfQuery(
                Name.unquoted(name),
                1,
                text,
                Name.unquoted("s"),
                Definition.checksumOf(SCHEMA),
                Lane.ALERTS,
                0,
                Codec.of(QueryPlan.class).encode(compiled.plan()).toArray(),
                List.of("id"),
                1,
                false,
                RETENTION_MS,
                replaces);
    }

    private static Definition drop(String name) {
        return new Definition.OfDrop(new Statement.DropQuery(Name.unquoted(name), 1));
    }

    private static void assertRefused(Outcome outcome, ErrorCode code) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo(code));
    }
}
