package dev.millrace.bench.measure;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.millrace.bench.workload.Load;
import java.util.Locale;

/** The two parts of a run that are reported apart. Times count from the start of the load. */
public enum Phase {
    CALM,
    STORM;

    public long fromMs(Load load) {
        return this == CALM ? 0 : load.warmupMs();
    }

    public long untilMs(Load load) {
        return this == CALM ? load.warmupMs() : load.stormEndMs();
    }

    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
