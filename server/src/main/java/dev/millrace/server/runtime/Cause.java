package dev.millrace.server.runtime;

import java.util.Comparator;
import java.util.Map;

/** What a task's CPU time is for. It follows from where the task's code is, so no caller has to name it. */
public enum Cause {
    REQUESTS,
    BATCHES,
    TICKS,
    FOLDING,
    WINDOWS,
    DELIVERY,
    TABLES,
    STATEMENTS,
    PEERS,
    OTHER;

    private static final String CLUSTER = "dev.millrace.cluster.";
    private static final String SERVER = "dev.millrace.server.";

    /** By how the names of classes begin. The longest that fits decides. */
    private static final Map<String, Cause> BY_PREFIX = Map.ofEntries(
            Map.entry(CLUSTER + "Node", REQUESTS),
            Map.entry(CLUSTER + "access.", REQUESTS),
            Map.entry(CLUSTER + "admission.", REQUESTS),
            Map.entry(CLUSTER + "routing.", REQUESTS),
            Map.entry(CLUSTER + "log.Intake", REQUESTS),
            Map.entry(CLUSTER + "log.Parsers", REQUESTS),
            Map.entry(CLUSTER + "log.", BATCHES),
            Map.entry(CLUSTER + "log.history.", TICKS),
            Map.entry(CLUSTER + "consensus.", TICKS),
            Map.entry(CLUSTER + "control.", TICKS),
            Map.entry(CLUSTER + "sequencer.", TICKS),
            Map.entry(CLUSTER + "ticks.", TICKS),
            Map.entry("io.microraft.", TICKS),
            Map.entry(CLUSTER + "fold.", FOLDING),
            Map.entry(CLUSTER + "reduce.", FOLDING),
            Map.entry(CLUSTER + "reruns.", FOLDING),
            Map.entry(CLUSTER + "coverage.", WINDOWS),
            Map.entry(CLUSTER + "shards.", WINDOWS),
            Map.entry(CLUSTER + "alarms.", DELIVERY),
            Map.entry(CLUSTER + "delivery.", DELIVERY),
            Map.entry(CLUSTER + "derived.", DELIVERY),
            Map.entry(CLUSTER + "results.", DELIVERY),
            Map.entry(SERVER + "http.LineStream", DELIVERY),
            Map.entry(SERVER + "http.SubscriptionReply", DELIVERY),
            Map.entry(CLUSTER + "tables.", TABLES),
            Map.entry(CLUSTER + "definitions.", STATEMENTS),
            Map.entry(SERVER + "peer.", PEERS));

    private static final ClassValue<Cause> OF_CLASS = new ClassValue<>() {
        @Override
        protected Cause computeValue(Class<?> code) {
            return BY_PREFIX.entrySet().stream()
                    .filter(entry -> code.getName().startsWith(entry.getKey()))
                    .max(Comparator.comparingInt(entry -> entry.getKey().length()))
                    .map(Map.Entry::getValue)
                    .orElse(OTHER);
        }
    };

    /** A lambda's class is named after the class that it is written in. */
    static Cause of(Class<?> code) {
        return OF_CLASS.get(code);
    }
}
