package dev.millrace.cli.run;

import dev.millrace.cli.output.Terminal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/** Tells which results have a gap. A table or a sheet cannot show that for an alarm, or for a window with no rows. */
final class MarkedResults {
    private static final int MOST_LISTED = 5;

    private static final class Tally {
        final List<String> firstEnds = new ArrayList<>();
        long count;
    }

    private final Map<String, Tally> byQuery = new LinkedHashMap<>();

    void add(ResultWindow window) {
        if (window.gap()) {
            Tally tally = byQuery.computeIfAbsent(window.shape().name(), name -> new Tally());
            if (tally.count++ < MOST_LISTED) {
                tally.firstEnds.add(Terminal.time(window.end()) + (window.isLoss() ? " (no rows)" : ""));
            }
        }
    }

    void tell(Consumer<String> notes) {
        byQuery.forEach((name, tally) -> notes.accept(String.format(
                Locale.ROOT,
                "%s: windows with a gap: %,d, ending at %s%s",
                name,
                tally.count,
                String.join(", ", tally.firstEnds),
                tally.count > MOST_LISTED ? ", ..." : "")));
    }
}
