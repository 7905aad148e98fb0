package dev.millrace.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacerTest {
    private final Schedule schedule = new Schedule(3, new Load(20_000, 0, 1000, 200, 20, 100), 10);
    private final Pacer pacer = new Pacer(schedule, IntStream.range(0, 200));

    @Test
    void sendsEveryRequestOnceAndNoneEarly() {
        LoadClock clock = new LoadClock(System.currentTimeMillis() - 800);
        List<Request> sent = new ArrayList<>();

        pacer.run(clock, beat -> beat, due -> {
            assertThat(due).allMatch(request -> request.dueMs() <= clock.nowMs());
            sent.addAll(due);
        });

        assertThat(sent).doesNotHaveDuplicates();
        assertThat(sent.stream().mapToLong(Request::rows).sum()).isEqualTo(schedule.totalRows());
        assertThat(pacer.nextDueMs()).isEmpty();
    }

    @Test
    void afterAPauseItGivesAllThatFellDueInOrder() {
        List<Request> due = pacer.takeDue(500, beat -> beat);

        assertThat(due.stream().map(Request::dueMs).toList()).isSorted().allMatch(dueMs -> dueMs <= 500);
        assertThat(pacer.nextDueMs().orElseThrow()).isGreaterThan(500);
        assertThat(pacer.takeDue(1000, beat -> beat)).isNotEmpty().allMatch(request -> request.dueMs() > 500);
    }
}
