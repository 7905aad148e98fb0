package dev.millrace.bench.scenario;

import dev.millrace.bench.workload.QueryKind;

/** The storm with nothing changed. Each class of delay must keep the bound at p99. */
public final class PlainStorm implements Scenario {
    public static final String NAME = "storm";

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public Defaults defaults() {
        return new Defaults(3, 2_000_000, 30, 60, QueryKind.FULL_MIX, 1000, 600);
    }
}
