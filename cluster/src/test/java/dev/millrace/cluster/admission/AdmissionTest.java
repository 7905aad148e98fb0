package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.Priority;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The leader's word on the shards, as it falls on each priority. */
class AdmissionTest {
    private static final List<Sender> STEADY = Stream.of(Priority.values())
            .map(priority -> new Sender(null, priority))
            .toList();

    private final ClusterView view = new ClusterView();
    private final Admission admission = new Admission(new StoppedClock(), view, () -> 0, () -> false);

    @Test
    void aLimitOnProducersReachesLowPriorityFirstAndHighLast() {
        STEADY.forEach(sender -> admission.charge(sender, 30_000));

        assertThat(refusedUnder(10_000_000)).isEmpty();
        assertThat(refusedUnder(1_000_000)).containsExactly(Priority.LOW);
        assertThat(refusedUnder(50_000)).containsExactly(Priority.LOW, Priority.NORMAL);
        assertThat(refusedUnder(5000)).containsExactly(Priority.values());
    }

    @Test
    void tripsGetThroughWhenEverythingElseIsRefused() {
        view.apply(new Change.OverloadChanged(true));
        STEADY.forEach(sender -> admission.charge(sender, 100));
        assertThat(refusedUnder(0)).containsExactly(Priority.LOW, Priority.NORMAL);

        STEADY.forEach(sender -> admission.charge(sender, 30_000));
        assertThat(refusedUnder(0)).containsExactly(Priority.values());
    }

    private List<Priority> refusedUnder(long limit) {
        view.apply(new Change.ProducerLimitChanged(limit));
        return STEADY.stream()
                .filter(sender -> admission.clusterRefusal(sender) != null)
                .map(Sender::priority)
                .toList();
    }

    private static final class StoppedClock implements Clock {
        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public long steadyNanos() {
            return 0;
        }
    }
}
