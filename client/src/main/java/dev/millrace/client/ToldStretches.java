package dev.millrace.client;

import dev.millrace.records.Notice;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a subscription's notices of stalls and losses have covered. They have no position, so a node that is resumed on may send them again. */
final class ToldStretches {
    /** What is forgotten may be told again. */
    private static final int MOST_SUBJECTS = 64;

    private static final int MOST_STRETCHES = 512;

    private record Subject(String stream, Notice.Cause cause, boolean onward, List<String> queries) {}

    /** Each stretch's end by its start. No two touch. */
    private final Map<Subject, TreeMap<Long, Long>> bySubject = new LinkedHashMap<>(16, 0.75f, true);

    /** Returns whether any of it is news. */
    boolean add(String stream, Notice notice, List<String> queries) {
        TreeMap<Long, Long> told = bySubject.computeIfAbsent(
                new Subject(stream, notice.cause(), notice.onward(), queries), subject -> new TreeMap<>());
        long from = notice.from();
        long to = notice.to();
        Map.Entry<Long, Long> around = told.floorEntry(from);
        if (around != null && around.getValue() >= to) {
            return false;
        }
        for (var near = told.floorEntry(to); near != null && near.getValue() >= from; near = told.floorEntry(to)) {
            from = Math.min(from, near.getKey());
            to = Math.max(to, near.getValue());
            told.remove(near.getKey());
        }
        told.put(from, to);
        if (told.size() > MOST_STRETCHES) {
            told.pollFirstEntry();
        }
        if (bySubject.size() > MOST_SUBJECTS) {
            bySubject.remove(bySubject.keySet().iterator().next());
        }
        return true;
    }
}
