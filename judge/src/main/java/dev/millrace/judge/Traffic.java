package dev.millrace.judge;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The requests of one stream, in the order of their first tries, and the faults that they met. */
final class Traffic {
    final StreamRule rule;
    final long ordinaryMs;
    final List<Request> requests;
    final List<Fault> faults;

    /** By time, the highest stamp that had been sent. */
    private final NavigableMap<Long, Long> highestStamps = new TreeMap<>();

    Traffic(StreamRule rule, Recording recording) {
        this.rule = rule;
        ordinaryMs = recording.ordinaryMs();
        faults = recording.faults();
        requests = recording.requests().stream()
                .filter(request -> request.stream().equals(rule.name()))
                .sorted(Comparator.comparingLong(Request::firstSentAt))
                .toList();
        long highest = Long.MIN_VALUE;
        for (Request request : requests) {
            highest = Math.max(highest, Collections.max(request.stamps()));
            highestStamps.put(request.firstSentAt(), highest);
        }
    }

    Map<String, List<Request>> by(Function<Request, String> key) {
        return requests.stream().collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
    }

    boolean hasFault(Fault.Reach reach, Span span) {
        return faults.stream()
                .anyMatch(fault -> fault.reach() == reach && fault.span().overlaps(span));
    }

    /** It was sent with half of the watermark's delay to spare. */
    boolean isSurelyOnTime(long stamp, Request.Try attempt) {
        return lagOf(stamp, attempt) <= rule.delayMs() / 2;
    }

    boolean mayBeOnTime(Request request, Request.Try attempt) {
        return lagOf(Collections.max(request.stamps()), attempt) <= rule.delayMs();
    }

    /** How far the stamps are behind the clock, as in a replay. */
    long behindMs() {
        return requests.isEmpty() || rule.watermark() != StreamRule.Watermark.DATA
                ? 0
                : requests.get(0).madeAt() - Collections.min(requests.get(0).stamps());
    }

    private long lagOf(long stamp, Request.Try attempt) {
        return switch (rule.watermark()) {
            case NONE -> 0;
            case CLOCK -> attempt.sentAt() - stamp;
            case DATA -> highestStamps.floorEntry(attempt.sentAt()).getValue() - stamp;
        };
    }
}
