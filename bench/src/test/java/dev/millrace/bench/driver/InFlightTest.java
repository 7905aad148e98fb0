package dev.millrace.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import java.util.List;
import org.junit.jupiter.api.Test;

class InFlightTest {
    @Test
    void aProducerThatIsPastTheBoundOnDelayWaitsForItsOwnAnswersAndHoldsUpNoOther() {
        Schedule schedule = new Schedule(1, new Load(100_000, 1000, 1000, 40, 100, 100), Schedule.MAX_REQUEST_ROWS);
        InFlight inFlight = new InFlight(schedule);
        for (int beat = 0; beat <= 3; beat++) {
            assertThat(inFlight.onDue(schedule.requests(0, beat))).hasSize(1);
        }

        assertThat(inFlight.onDue(schedule.requests(0, 4))).isEmpty();
        assertThat(inFlight.onDue(schedule.requests(0, 5))).isEmpty();
        List<Request> another = inFlight.onDue(schedule.requests(1, 0));
        assertThat(another).hasSize(1);
        assertThat(inFlight.onAnswered(another.get(0))).isEmpty();
        assertThat(inFlight.onAnswered(schedule.requests(0, 2).get(0))).isEqualTo(schedule.requests(0, 4));
        assertThat(inFlight.unansweredDueTimes()).hasSize(5).contains(schedule.dueMs(0, 0), schedule.dueMs(0, 5));
    }
}
