package dev.millrace.bench.scenario;

import java.util.List;

/** A storm small enough for two cores. It has no mark for delay, since it runs on any machine, with a cold JIT. */
public final class DemoStorm implements Scenario {
    @Override
    public String name() {
        return "demo";
    }

    @Override
    public Defaults defaults() {
        return new Defaults(3, 50_000, 14, 6, 2000, 40, 10);
    }

    @Override
    public List<String> shortfalls(Measured run) {
        return List.of();
    }
}
