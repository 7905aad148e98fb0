package dev.millrace.bench.reference;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.bench.subject.MeasuredStorm;
import dev.millrace.bench.subject.StormSubject;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MeasuredReferenceTest {
    private static final long STARTED_AT = 1_000_000;

    private final StormSubject storm = new StormSubject(Workload.of(5, new Load(1000, 1000, 3000, 40, 100, 100)));
    private final Subject measured = new MeasuredStorm(storm);
    private final List<Request> requests = LongStream.range(0, 60)
            .mapToObj(number -> new Request(0, number, 100 * number, 500, 0))
            .toList();

    @Test
    void delaysWithinTheWatermarksChangeNoWindow() {
        List<ExpectedWindow> delayed = windowsOf(measured, requests, request -> request.number() * 700 % 1400);

        assertThat(digestsOf(delayed))
                .hasSizeGreaterThan(100)
                .isEqualTo(digestsOf(windowsOf(storm, requests, any -> 0)));
        assertThat(delayed).noneMatch(ExpectedWindow::needsMark);
    }

    @Test
    void aRequestThatComesAfterItsWindowIsLeftOutAndOwesAMark() {
        Request late = requests.get(12);
        List<Request> others =
                requests.stream().filter(each -> !each.equals(late)).toList();

        List<ExpectedWindow> windows = windowsOf(measured, requests, request -> request.equals(late) ? 6000 : 0);

        assertThat(digestsOf(windows)).isEqualTo(digestsOf(windowsOf(storm, others, any -> 0)));
        assertThat(windows).anyMatch(ExpectedWindow::needsMark);
    }

    private static List<ExpectedWindow> windowsOf(
            Subject subject, List<Request> sent, ToLongFunction<Request> delayMs) {
        List<LiveQuery> queries = subject.standing(4000).stream()
                .filter(query -> query.region() == 0 && query.slideMs() > 1)
                .map(query -> new LiveQuery(query, STARTED_AT - 500, LiveQuery.NOT_DROPPED))
                .toList();
        List<ExpectedWindow> windows = new ArrayList<>();
        Reference reference = subject.reference(0, queries, STARTED_AT, windows::add);
        sent.stream()
                .map(each -> new AcceptedRequest(each, STARTED_AT + each.dueMs() + delayMs.applyAsLong(each), 0))
                .sorted(Comparator.comparingLong(AcceptedRequest::acceptedAt))
                .forEach(reference::add);
        reference.finish(STARTED_AT + 8000);
        return windows;
    }

    private static List<String> digestsOf(List<ExpectedWindow> windows) {
        return windows.stream()
                .map(window -> window.query().id() + " " + window.end() + " " + window.digest())
                .sorted()
                .toList();
    }
}
