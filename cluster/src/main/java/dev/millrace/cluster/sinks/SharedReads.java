package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.engine.Lookup;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads what a cohort's alarms have raised or shelved with one request. */
final class SharedReads {
    /** A shard answers between two of its steps. */
    private static final int MOST_IN_A_READ = 2_000;

    private record Kind(Cohort cohort, @Nullable Lookup lookup) {}

    private record Read(Name alarm, Consumer<ResultLine> then, Consumer<MillraceException> otherwise) {}

    private final PatternAttempt whole;
    private final Gatherer<Kind, Read> reads;

    SharedReads(PatternAttempt whole) {
        this.whole = whole;
        reads = new Gatherer<>(whole, MOST_IN_A_READ, this::send);
    }

    void read(
            Cohort cohort,
            Name alarm,
            @Nullable Lookup lookup,
            Consumer<ResultLine> then,
            Consumer<MillraceException> otherwise) {
        reads.add(new Kind(cohort, lookup), new Read(alarm, then, otherwise));
    }

    private void send(Kind kind, List<Read> some) {
        whole.context
                .alarms()
                .readForCluster(
                        some.stream().map(read -> read.alarm().key()).toList(),
                        kind.lookup(),
                        whole.replyTo(
                                lines -> {
                                    for (int at = 0; at < some.size(); at++) {
                                        some.get(at).then().accept(lines.get(at));
                                    }
                                },
                                error -> onRefusal(kind, some, error)));
    }

    /** One alarm may have gone, or the answers may be too long together. */
    private void onRefusal(Kind kind, List<Read> some, MillraceException error) {
        if (some.size() == 1 || error.code().retryable()) {
            some.forEach(read -> read.otherwise().accept(error));
        } else {
            send(kind, some.subList(0, some.size() / 2));
            send(kind, some.subList(some.size() / 2, some.size()));
        }
    }
}
