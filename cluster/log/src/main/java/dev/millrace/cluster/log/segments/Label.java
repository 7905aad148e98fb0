package dev.millrace.cluster.log.segments;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a record of an {@link LabelledLog} holds, or roughly what a whole segment does.
 *
 * @param spans at most one for each key
 * @param latestTime no tick that it concerns has a later time
 */
public record Label(List<Span> spans, long latestTime) {
    static final Label NOTHING = new Label(List.of(), 0);

    /** The numbers from first to last, both included, in the series that the key names. */
    public record Span(int key, long first, long last) {
        Span widenedBy(Span other) {
            return new Span(key, Math.min(first, other.first), Math.max(last, other.last));
        }
    }

    /** The narrowest label that takes in all these spans. */
    public static Label around(Stream<Span> spans, long latestTime) {
        Map<Integer, Span> byKey = new TreeMap<>();
        spans.forEach(span -> byKey.merge(span.key(), span, Span::widenedBy));
        return new Label(List.copyOf(byKey.values()), latestTime);
    }

    static Label around(List<Label> labels) {
        long latestTime = labels.stream().mapToLong(Label::latestTime).max().orElse(0);
        return around(labels.stream().flatMap(label -> label.spans.stream()), latestTime);
    }

    /** Two labels that between them take in all these: one for each side of the widest gap in their times. */
    static List<Label> aroundOldAndNew(List<Label> labels) {
        List<Label> sorted = labels.stream()
                .sorted(Comparator.comparingLong(Label::latestTime))
                .toList();
        int split = IntStream.range(1, sorted.size())
                .boxed()
                .max(Comparator.comparingLong(at -> sorted.get(at).latestTime - sorted.get(at - 1).latestTime))
                .orElse(0);
        return List.of(around(sorted.subList(0, split)), around(sorted.subList(split, sorted.size())));
    }

    public boolean overlaps(int key, long first, long last) {
        Span span = span(key);
        return span != null && span.first <= last && first <= span.last;
    }

    @Nullable
    public Span span(int key) {
        for (Span span : spans) {
            if (span.key == key) {
                return span;
            }
        }
        return null;
    }

    public boolean overlaps(Label other) {
        return other.spans.stream().anyMatch(span -> overlaps(span.key, span.first, span.last));
    }

    /** For a label from {@link #around}, the span with the lowest key. */
    public Span firstSpan() {
        return spans.get(0);
    }
}
