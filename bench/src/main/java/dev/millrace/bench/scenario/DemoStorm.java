package dev.millrace.bench.scenario;

import java.util.List;
import java.util.stream.Stream;

/** A storm small enough for two cores. It has no mark for delay, since it runs on any machine, with a cold JIT. */
public final class DemoStorm implements Scenario {
    @Override
    public String name() {
        return "demo";
    }

    @Override
    public Defaults defaults() {
        return new Defaults(3, 50_000, 34, 6, 2000, 40, 10);
    }

    /** For the console. The alarms follow the storm from region to region. */
    @Override
    public List<String> exhibits(String stream) {
        return Stream.of("""
                        CREATE ALARM surge ON TUMBLE(%s, accepted_at, INTERVAL '1' SECOND) PER region
                        RAISE WHEN COUNT(*) > 2000 CLEAR WHEN COUNT(*) < 1000
                        REPORT COUNT(*) AS readings""", """
                        CREATE ALARM overload ON TUMBLE(%s, accepted_at, INTERVAL '1' SECOND) PER substation_id
                        RAISE WHEN SUM(kw) > 2050 CLEAR WHEN SUM(kw) < 1900
                        REPORT ROUND(SUM(kw)) AS total_kw""", """
                        CREATE QUERY grid_load AS SELECT ROUND(SUM(kw)) AS total_kw
                        FROM TUMBLE(%s, accepted_at, INTERVAL '1' SECOND) GROUP BY window_end""")
                .map(statement -> statement.replace("%s", stream))
                .toList();
    }

    @Override
    public List<String> shortfalls(Measured run) {
        return List.of();
    }
}
