package dev.millrace.cluster.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditLogTest {
    private static final int MORE_THAN_FIT = Limits.AUDIT_CHARS / 64;

    private final ClusterView view = new ClusterView();

    @Test
    void aBusyUserPushesOutOnlyItsOwnEntries() {
        AuditLog log = new AuditLog();
        act(log, "admin", 3);
        act(log, "busy", MORE_THAN_FIT);
        act(log, "ana", 1);

        List<AuditEntry> kept = log.snapshot();
        assertThat(kept.stream().filter(entry -> !entry.user().equals("busy")).map(AuditEntry::number))
                .containsExactly(0L, 1L, 2L, 3L + MORE_THAN_FIT);
        assertThat(kept.stream().mapToLong(AuditEntry::chars).sum())
                .isBetween(Limits.AUDIT_CHARS - 100L, Limits.AUDIT_CHARS + 100L);
        assertThat(log.page(3).get(0)).isEqualTo(kept.get(3));
    }

    @Test
    void norItsOwnRarerDeeds() {
        AuditLog log = new AuditLog();
        Caller busy = new Caller("busy", "busy", List.of(Role.ADMIN));
        log.add(busy, List.of(new Change.TokenChanged(Token.first(Token.hashOf("secret")))), view);
        act(log, "busy", MORE_THAN_FIT);

        assertThat(log.page(0).get(0).action()).isEqualTo("create_token");
        assertThat(log.page(1).get(0).number()).isGreaterThan(1);
    }

    @Test
    void aRestoredLogForgetsTheSameEntries() {
        AuditLog log = new AuditLog();
        act(log, "bob", MORE_THAN_FIT);
        AuditLog restored = new AuditLog();
        act(restored, "stale", 5);
        restored.restore(log.snapshot());

        act(log, "ana", MORE_THAN_FIT);
        act(restored, "ana", MORE_THAN_FIT);

        assertThat(restored.snapshot()).isEqualTo(log.snapshot());
    }

    private void act(AuditLog log, String user, int times) {
        Caller caller = new Caller(user, user, List.of(Role.DEFINE));
        for (int deed = 0; deed < times; deed++) {
            log.add(caller, List.of(new Change.LossAccepted(0)), view);
        }
    }
}
