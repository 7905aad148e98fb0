package dev.millrace.cli.storm;

import dev.millrace.bench.Observer;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.client.Window;
import java.io.PrintStream;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Prints each second's figures, and under them one real result: each kind of query in turn, from the storm if it can. */
final class LiveView implements Observer {
    private final PrintStream out;
    private int stormRegion = Schedule.NO_REGION;
    private long second;
    private @Nullable String sample;
    private int sampleInterest;

    LiveView(PrintStream out) {
        this.out = out;
    }

    @Override
    public void say(String line) {
        out.println(line);
    }

    @Override
    public void onPulse(Pulse pulse) {
        String shown;
        synchronized (this) {
            shown = sample;
            sample = null;
            stormRegion = pulse.stormRegion();
            second = pulse.second();
        }
        out.println(pulse.describe());
        if (shown != null) {
            out.println("          " + shown);
        }
    }

    @Override
    public synchronized void onWindow(Query shown, Window window) {
        StormQuery query = (StormQuery) shown;
        List<QueryKind> kinds = QueryKind.MIXED;
        int interest = (query.kind() == kinds.get((int) (second % kinds.size())) ? 2 : 0)
                + (query.region() == stormRegion ? 1 : 0);
        if (sample == null || interest > sampleInterest) {
            sample = title(query)
                    + (window.partial() ? " (partial window)" : "")
                    + (window.gap() ? " (gap): " : ": ")
                    + firstRow(window);
            sampleInterest = interest;
        }
    }

    private static String title(StormQuery query) {
        String span = ", last " + query.sizeMs() / 1000 + " s";
        return switch (query.kind()) {
            case FEEDER_AVERAGE -> "average " + query.measure().column() + " on feeder " + query.target() + span;
            case ALERT, NEW_SHAPE -> "ALERT, voltage sag on feeder " + query.target();
            case FEEDER_SUMS -> "kw by feeder in substation " + query.target() + span;
            case LOW_VOLTAGE -> "low voltage at substation " + query.target() + span;
            case REGION_PEAKS -> "peak kw by feeder in region " + query.target() + span;
            case METER_WATCH, METER_FLOOD, METER_LEADER -> "every meter in region " + query.target() + span;
            case METER_SUMS -> "heaviest meters in region " + query.target() + span;
        };
    }

    private static String firstRow(Window window) {
        StringJoiner row = new StringJoiner(" ");
        for (int column = 0; column < window.columnCount(); column++) {
            Object value = window.get(0, column);
            row.add(window.columns().get(column) + "="
                    + (value instanceof Double number ? String.format(Locale.ROOT, "%.2f", number) : value));
        }
        return row + (window.rowCount() > 1 ? " (1 of " + window.rowCount() + " rows)" : "");
    }
}
