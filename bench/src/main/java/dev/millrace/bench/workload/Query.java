package dev.millrace.bench.workload;

import java.math.BigDecimal;
import java.util.List;

/** What the driver and the check need to know of a query. */
public interface Query {
    /** The slide and size of a query that has no window. */
    int INSTANT_MS = 1;

    /** The label of queries whose shape is new in the middle of a run. */
    String NEW_SHAPE = "new_shape";

    /** Unique in a run. */
    int id();

    /** The region whose records it reads. */
    int region();

    /** The class of delay that its results count in. */
    String label();

    /** Whether a scenario judges it by itself, so that it counts in no other class. */
    boolean isJudgedApart();

    List<String> columns();

    int slideMs();

    /** How long after its end a window is meant to wait for a watermark. That is the user's choice, and no delay. */
    default int waitMs() {
        return 0;
    }

    /** The word after CREATE and DROP. */
    default String noun() {
        return "QUERY";
    }

    /** The statement that creates it, from after its name and options. */
    String definition(String stream);

    /** The source of a query over windows. */
    static String windows(String stream, String clock, int slideMs, int sizeMs) {
        return slideMs == sizeMs
                ? "TUMBLE(%s, %s, %s)".formatted(stream, clock, interval(sizeMs))
                : "HOP(%s, %s, %s, %s)".formatted(stream, clock, interval(slideMs), interval(sizeMs));
    }

    static String interval(int ms) {
        return "INTERVAL '" + BigDecimal.valueOf(ms, 3).stripTrailingZeros().toPlainString() + "' SECOND";
    }
}
