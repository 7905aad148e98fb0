package dev.millrace.cluster.sequencer.batches;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.sequencer.batches.ProducerTable.Lookup;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.RunningTime;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
    private static final int WINDOW = Limits.REMEMBERED_SEQUENCES;
    private static final long HOUR_MS = 3_600_000;

    private final ProducerTable table = new ProducerTable();

    @Test
    void aRepeatGetsTheFirstReplyAndOtherContentIsRefused() {
        table.rememberRecords(number(5), 77, 3, 1_000, 40, 555);

        assertThat(table.lookUp(number(5), 77, 2_000))
                .isEqualTo(new Lookup.Repeat(new Ack(3, 999, 40, true), 555, null));
        assertThat(verdict(table, 5)).isEqualTo("SEQUENCE_REUSED");
        assertThat(table.lookUp(new ProducerNumber("other", 5), 77, 2_000)).isInstanceOf(Lookup.New.class);
    }

    @Test
    void toAskAfterARequestSparesNoProducerFromATrim() {
        ProducerNumber idle = new ProducerNumber("idle", 1);
        ProducerNumber busy = new ProducerNumber("busy", 1);
        table.rememberRecords(idle, 77, 3, 1_000, 0, 0);
        table.rememberRecords(busy, 77, 3, 2_000, 3, 0);

        assertThat(table.isPast("idle", 2)).isFalse();
        table.trimTo(table.bytes() - 1);

        assertThat(table.lookUp(busy, 77, 3_000)).isInstanceOf(Lookup.Repeat.class);
        assertThat(table.lookUp(idle, 77, 3_000)).isInstanceOf(Lookup.Refusal.class);
    }

    @Test
    void theLowestNumberIsForgottenOnlyOnceTheWindowOverflows() {
        LongStream.range(0, WINDOW).forEach(this::remember);
        assertThat(verdict(table, 0)).isEqualTo("repeat");

        remember(WINDOW);

        assertThat(verdict(table, 0)).isEqualTo("SEQUENCE_TOO_OLD");
        assertThat(verdict(table, 1)).isEqualTo("repeat");
        assertThat(verdict(table, WINDOW + 1)).isEqualTo("new");
    }

    @Test
    void aRestoredTableGoesOnFromAnyTurnOfItsRing() {
        for (long highest = 0; highest < 3 * WINDOW; highest++) {
            remember(highest);
            table.restore(table.snapshot(), List.of());
            for (long sequence = 0; sequence <= highest; sequence++) {
                assertThat(verdict(table, sequence))
                        .isEqualTo(highest - sequence < WINDOW ? "repeat" : "SEQUENCE_TOO_OLD");
            }
        }
    }

    @Test
    void inAnyOrderItKnowsTheHighestAndTakesNoNumberTwice() {
        Random random = new Random(1);
        TreeSet<Long> taken = new TreeSet<>();
        for (int step = 0; step < 5_000; step++) {
            long sequence = step / 2L + random.nextInt(3 * WINDOW);
            String expected = taken.tailSet(sequence).size() > WINDOW
                    ? "SEQUENCE_TOO_OLD"
                    : taken.contains(sequence) ? "repeat" : "new";
            assertThat(verdict(table, sequence)).as("step %d", step).isEqualTo(expected);
            if (expected.equals("new")) {
                remember(sequence);
                taken.add(sequence);
            }
        }
    }

    @Test
    void aSnapshotIsNotChangedByLaterRequests() {
        LongStream.range(0, WINDOW).forEach(this::remember);
        List<ProducerTable.Saved> saved = table.snapshot();
        LongStream.range(WINDOW, 2L * WINDOW).forEach(this::remember);

        for (int round = 0; round < 2; round++) {
            table.restore(saved, List.of());
            assertThat(verdict(table, 0)).isEqualTo("repeat");
            assertThat(verdict(table, WINDOW)).isEqualTo("new");
            remember(WINDOW);
        }
    }

    @Test
    void beforeLevel9AProducerIsKeptForADayAfterItsLastRequest() {
        remember(0);
        table.lookUp(number(0), 0, 20 * HOUR_MS);

        table.forgetIdle(44 * HOUR_MS, RunningTime.UNBROKEN);
        assertThat(table.snapshot()).hasSize(1);
        table.forgetIdle(46 * HOUR_MS, RunningTime.UNBROKEN);
        assertThat(table.snapshot()).isEmpty();
    }

    @Test
    void aRepeatGetsTheFirstReplyAfterAYearOfSilence() {
        LongStream.of(0, 1, 3).forEach(this::remember);
        retireAndRestart();

        assertThat(table.bytes()).isZero();
        assertThat(verdict(table, 2)).as("one that never arrived").isEqualTo("new");
        assertThat(table.lookUp(number(3), 3, 1)).isEqualTo(new Lookup.Repeat(new Ack(1, 0, 3, true), 0, null));
        assertThat(verdict(table, 4)).isEqualTo("new");
    }

    @Test
    void soDoesARepeatedStatementUnlessItsReplyWasLong() {
        Outcome brief = new Outcome.Defined(List.of());
        table.rememberDefinitions(number(0), 0, 1, brief, 1);
        table.rememberDefinitions(number(1), 1, 1, new Outcome.Refused(ErrorCode.UNKNOWN_STREAM, "x".repeat(999)), 1);
        retireAndRestart();

        assertThat(table.longReplies().bytes()).isZero();
        assertThat(((Lookup.Repeat) table.lookUp(number(0), 0, 1)).definitions())
                .isEqualTo(brief);
        assertThat(((Lookup.Repeat) table.lookUp(number(1), 1, 1)).definitions())
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo(ErrorCode.SEQUENCE_TOO_OLD));
    }

    @Test
    void anIdleIdMayBeginAgainWithOtherContent() {
        LongStream.of(0, 1).forEach(this::remember);
        retireAndRestart();

        assertThat(table.lookUp(number(0), 70, 1)).isInstanceOf(Lookup.New.class);
        assertThat(table.lookUp(number(1), 71, 1)).isInstanceOf(Lookup.New.class);
    }

    @Test
    void behindManyIdleProducersARepeatIsRefusedAndNewOnesAreNot() {
        remember(7);
        addIdleProducers(Limits.IDLE_PRODUCERS);

        assertThat(verdict(table, 7)).isEqualTo("SEQUENCE_TOO_OLD");
        assertThat(verdict(table, 8)).isEqualTo("new");
        assertThat(table.lookUp(new ProducerNumber("fresh", 0), 0, 1)).isInstanceOf(Lookup.New.class);
    }

    @Test
    void idleProducersTakeBoundedRoom() {
        addIdleProducers(2 * Limits.IDLE_PRODUCERS);

        assertThat(table.snapshot().stream()
                        .mapToLong(ProducerTable.Saved::bytes)
                        .sum())
                .isLessThan(Limits.IDLE_PRODUCER_BYTES + 2L * Long.BYTES * Limits.IDLE_PRODUCERS);
    }

    @Test
    void pastALimitTheIdlestProducerLosesItsNumbersAndNoneIsTakenAgain() {
        LongStream.range(0, WINDOW).forEach(this::remember);
        ProducerNumber busy = new ProducerNumber("busy", 0);
        table.rememberRecords(busy, 0, 1, 1, 0, 0);
        long bytes = table.bytes();
        table.restore(table.snapshot(), List.of());
        assertThat(table.bytes()).isEqualTo(bytes);

        table.trimTo(bytes - 1);

        assertThat(table.bytes()).isEqualTo(bytes / (WINDOW + 1));
        assertThat(table.lookUp(busy, 0, 1)).isInstanceOf(Lookup.Repeat.class);
        assertThat(verdict(table, WINDOW - 1)).isEqualTo("SEQUENCE_TOO_OLD");
        assertThat(verdict(table, WINDOW)).isEqualTo("new");
    }

    private void addIdleProducers(int count) {
        for (int id = 0; id < count; id++) {
            table.rememberRecords(new ProducerNumber("once" + id, 0), 0, 1, 1, id, 0);
            table.retireIdle(26 * HOUR_MS, RunningTime.UNBROKEN);
        }
        retireAndRestart();
    }

    private void retireAndRestart() {
        table.retireIdle(365 * 24 * HOUR_MS, RunningTime.UNBROKEN);
        table.restore(table.snapshot(), table.longReplies().snapshot());
    }

    private void remember(long sequence) {
        table.rememberRecords(number(sequence), sequence, 1, 1, sequence, 0);
    }

    private static String verdict(ProducerTable table, long sequence) {
        Lookup lookup = table.lookUp(number(sequence), sequence, 1);
        if (lookup instanceof Lookup.Refusal refusal) {
            return refusal.refused().code().name();
        }
        return lookup instanceof Lookup.Repeat ? "repeat" : "new";
    }

    private static ProducerNumber number(long sequence) {
        return new ProducerNumber("p", sequence);
    }

    @Test
    void oneUserCannotFillTheTable() {
        ProducerTable shared = new ProducerTable();
        for (int id = 0; id < Limits.PRODUCERS_PER_USER; id++) {
            shared.rememberRecords(new ProducerNumber("p" + id, 0).ofUser("ana"), 0, 1, 1, id, 0);
        }
        ProducerTable restored = new ProducerTable();
        restored.restore(shared.snapshot(), List.of());
        ProducerNumber another = new ProducerNumber("another", 0);
        assertThat(restored.lookUp(another.ofUser("ana"), 0, 2)).isInstanceOf(ProducerTable.Lookup.Refusal.class);
        assertThat(restored.lookUp(another.ofUser("bob"), 0, 2)).isInstanceOf(ProducerTable.Lookup.New.class);
        restored.retireIdle(26 * 3_600_000L, RunningTime.UNBROKEN);
        assertThat(restored.lookUp(another.ofUser("ana"), 0, 3)).isInstanceOf(ProducerTable.Lookup.New.class);
    }
}
