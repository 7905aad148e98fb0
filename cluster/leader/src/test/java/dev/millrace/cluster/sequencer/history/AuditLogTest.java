package dev.millrace.cluster.sequencer.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.Token;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.Limits;
import dev.millrace.testkit.KnownBug;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private static final int MORE_THAN_FIT = Limits.AUDIT_CHARS / 64;

    private final ClusterView view = new ClusterView();
    private final Map<Long, Tick> ticks = new HashMap<>();
    private final AuditLog log = new AuditLog();

    AuditLogTest() {
        view.apply(new Change.EditionBegun(Edition.SEVENTH, 1));
    }

    @Test
    void aBusyUserPushesNothingOutOfTheRecordAndOnlyItsOwnEntriesOutOfMemory() {
        act(log, "admin", 3);
        act(log, "busy", MORE_THAN_FIT);
        act(log, "ana", 1);

        List<AuditEntry> kept = log.snapshot();
        assertThat(kept.stream().filter(entry -> !entry.user().equals("busy")).map(AuditEntry::number))
                .containsExactly(0L, 1L, 2L, 3L + MORE_THAN_FIT);
        assertThat(kept.stream().mapToLong(AuditEntry::chars).sum())
                .isBetween(Limits.AUDIT_CHARS - 100L, Limits.AUDIT_CHARS + 100L);
        assertThat(numbers()).isEqualTo(upTo(MORE_THAN_FIT + 4));
    }

    @Test
    void norDoesAFloodInsideOneTick() {
        Caller busy = new Caller("busy", "busy", List.of(Role.DEFINE));
        for (int deed = 0; deed < 3 * MORE_THAN_FIT; deed++) {
            log.add(busy, List.of(new Change.LossAccepted(0)), view);
        }
        tick(log, 1);

        assertThat(log.snapshot().stream().mapToLong(AuditEntry::chars).sum())
                .isLessThan(2L * Limits.AUDIT_CHARS + 100);
        assertThat(numbers()).isEqualTo(upTo(3 * MORE_THAN_FIT));
    }

    @Test
    void filedEntriesHoldTheirTicksUntilTheyExpireAndRarerDeedsOutlastThem() {
        Caller busy = new Caller("busy", "busy", List.of(Role.ADMIN));
        log.add(busy, List.of(new Change.TokenChanged(Token.first(Token.hashOf("secret")))), view);
        act(log, "busy", MORE_THAN_FIT);
        long firstFiledAt =
                Objects.requireNonNull(ticks.get(log.page(0).filedInTick())).time();

        while (view.time() < firstFiledAt + Limits.AUDIT_RETENTION_MS - 1000) {
            tick(log, 1000);
        }
        assertThat(log.filed().expire(view)).isEqualTo(firstFiledAt);
        assertThat(numbers()).isEqualTo(upTo(MORE_THAN_FIT + 1));

        for (int second = 0; second < 200; second++) {
            tick(log, 1000);
        }
        assertThat(log.filed().expire(view)).isEqualTo(Long.MAX_VALUE);
        assertThat(log.page(0).entries().get(0).action()).isEqualTo("create_token");
        assertThat(log.page(1).entries().get(0).number()).isGreaterThan(1);
    }

    @KnownBug(value = "N21", shows = "the oldest entry")
    @Test
    void anEntryOutlastsAFloodOfTheSameActionByItsUser() {
        act(log, "busy", MORE_THAN_FIT);
        while (log.filed().expire(view) != Long.MAX_VALUE) {
            tick(log, 1000);
        }
        assertThat(numbers().get(0)).as("the oldest entry").isZero();
    }

    @Test
    void aRestoredLogFilesAndForgetsTheSameEntries() {
        act(log, "bob", MORE_THAN_FIT);
        AuditLog restored = new AuditLog();
        act(restored, "stale", 5);
        restored.restore(log.snapshot(), log.filed().snapshot());

        Caller ana = new Caller("ana", "ana", List.of(Role.DEFINE));
        for (int deed = 0; deed < MORE_THAN_FIT; deed++) {
            view.apply(new Tick(view.tickIndex() + 1, view.time() + 1, List.of(), List.of(), List.of()));
            for (AuditLog each : List.of(log, restored)) {
                each.add(ana, List.of(new Change.LossAccepted(0)), view);
                each.makeRoom(view, change -> {});
            }
        }

        assertThat(restored.snapshot()).isEqualTo(log.snapshot());
        assertThat(restored.filed().snapshot()).isEqualTo(log.filed().snapshot());
    }

    private void act(AuditLog audit, String user, int times) {
        Caller caller = new Caller(user, user, List.of(Role.DEFINE));
        for (int deed = 0; deed < times; deed++) {
            audit.add(caller, List.of(new Change.LossAccepted(0)), view);
            tick(audit, 1);
        }
    }

    private void tick(AuditLog audit, long afterMs) {
        view.apply(new Tick(view.tickIndex() + 1, view.time() + afterMs, List.of(), List.of(), List.of()));
        audit.makeRoom(
                view,
                change -> ticks.put(
                        view.tickIndex(),
                        new Tick(view.tickIndex(), view.time(), List.of(), List.of(change), List.of())));
    }

    private List<Long> numbers() {
        List<Long> numbers = new ArrayList<>();
        for (long from = 0; ; from = numbers.get(numbers.size() - 1) + 1) {
            AuditLog.Page page = log.page(from);
            List<AuditEntry> entries = page.filedInTick() == 0
                    ? page.entries()
                    : AuditLog.pageIn(Objects.requireNonNull(ticks.get(page.filedInTick())), from);
            if (entries.isEmpty()) {
                return numbers;
            }
            entries.forEach(entry -> numbers.add(entry.number()));
        }
    }

    private static List<Long> upTo(long end) {
        return LongStream.range(0, end).boxed().toList();
    }
}
