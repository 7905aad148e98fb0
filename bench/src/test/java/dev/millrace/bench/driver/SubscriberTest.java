package dev.millrace.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.Observer;
import dev.millrace.bench.check.Ledger;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Workload;
import dev.millrace.client.MillraceClient;
import dev.millrace.records.Notice;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SubscriberTest {
    @Test
    void eachLossAndNoticeIsOneMark(@TempDir Path dir) {
        Workload workload = Workload.of(1, new Load(1000, 0, 1000, 40, 100, 100));
        Ledger ledger = new Ledger(workload.schedule(), dir);
        try (MillraceClient neverCalled = MillraceClient.connect(List.of(URI.create("http://127.0.0.1:1")))) {
            Session session = new Session(neverCalled, workload, new StormSubject(workload), ledger, Share.alone());
            Subscriber subscriber = new Subscriber(session, List.of(), Observer.NONE);
            assertThat(ledger.marks().shortfalls()).isEmpty();

            subscriber.onLoss("q", 1, 2);
            for (Notice.Cause cause : Notice.Cause.values()) {
                subscriber.onShort("q", new Notice(cause, 1, 2, 0));
            }
        }

        assertThat(ledger.marks().summary().byKind())
                .isEqualTo(Map.of(
                        "lost", 1L, "late_notice", 1L, "delayed_notice", 1L, "lost_notice", 1L, "rejected_notice", 1L));
    }
}
