package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/** How many replies have had each status. Safe from any thread. */
final class ReplyCounts {
    private final Map<Integer, LongAdder> byStatus = new TreeMap<>();

    /** Every status starts at 0, since Prometheus sees no increase in a series that has only just appeared. */
    ReplyCounts() {
        byStatus.put(200, new LongAdder());
        for (ErrorCode code : ErrorCode.values()) {
            byStatus.put(code.httpStatus(), new LongAdder());
        }
    }

    /** Any success counts as 200. */
    void count(int status) {
        Objects.requireNonNull(byStatus.get(status < 400 ? 200 : status)).increment();
    }

    void forEach(BiConsumer<Integer, Long> action) {
        byStatus.forEach((status, count) -> action.accept(status, count.sum()));
    }
}
