package dev.millrace.bench.workload;

import java.util.List;

/** One of the storm's queries with windows, on the time at which its records were due. */
public record MeasuredQuery(StormQuery onArrival, int waitMs) implements Query {
    public static final String STAMP = "ts";

    @Override
    public int id() {
        return onArrival.id();
    }

    @Override
    public int region() {
        return onArrival.region();
    }

    @Override
    public String label() {
        return onArrival.label();
    }

    @Override
    public boolean isJudgedApart() {
        return onArrival.isJudgedApart();
    }

    @Override
    public List<String> columns() {
        return onArrival.columns();
    }

    @Override
    public int slideMs() {
        return onArrival.slideMs();
    }

    @Override
    public String definition(String stream) {
        return onArrival.definition(stream, STAMP);
    }
}
