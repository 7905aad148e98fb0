package dev.millrace.cluster.results;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A set of instants, as disjoint spans in order. Immutable. */
record Spans(List<Span> spans) {
    static final Spans NONE = new Spans(List.of());

    /** The instants with {@code from < t <= to}. */
    record Span(long from, long to) {}

    Spans plus(long from, long to) {
        if (from >= to) {
            return this;
        }
        List<Span> result = new ArrayList<>();
        Span merged = new Span(from, to);
        for (Span span : spans) {
            if (span.to() < from || span.from() > to) {
                result.add(span);
            } else {
                merged = new Span(Math.min(merged.from(), span.from()), Math.max(merged.to(), span.to()));
            }
        }
        result.add(merged);
        result.sort(Comparator.comparingLong(Span::from));
        return new Spans(result);
    }

    Spans minus(long from, long to) {
        Spans result = NONE;
        for (Span span : spans) {
            result = result.plus(span.from(), Math.min(span.to(), from)).plus(Math.max(span.from(), to), span.to());
        }
        return result;
    }

    /** The parts of {@code (from, to]} that are not in the set. */
    List<Span> gapsIn(long from, long to) {
        Spans gaps = NONE.plus(from, to);
        for (Span span : spans) {
            gaps = gaps.minus(span.from(), span.to());
        }
        return gaps.spans();
    }

    /** The first span after this instant that is not in the set. The last one ends at Long.MAX_VALUE. */
    Span firstGapAfter(long after) {
        return gapsIn(after, Long.MAX_VALUE).get(0);
    }

    /** 0 if the set is empty. */
    long end() {
        return spans.isEmpty() ? 0 : spans.get(spans.size() - 1).to();
    }
}
