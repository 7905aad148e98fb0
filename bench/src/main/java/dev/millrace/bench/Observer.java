package dev.millrace.bench;

import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.Window;
import java.util.Locale;

/** Hears how a run is going. */
public interface Observer {
    Observer NONE = new Observer() {
        @Override
        public void say(String line) {}

        @Override
        public void onPulse(Pulse pulse) {}
    };

    /**
     * One second of the load.
     *
     * @param stormRegion or {@link Schedule#NO_REGION} in the calm
     * @param records accepted in this second
     * @param resultRows received in this second
     * @param slowestMs the longest from a window's end to its result, among those received
     */
    record Pulse(long second, int stormRegion, long records, long resultRows, long slowestMs) {
        public String describe() {
            String weather = stormRegion == Schedule.NO_REGION ? "calm" : "storm in region " + stormRegion;
            return String.format(
                    Locale.ROOT,
                    "%4d s  %-18s %,11d records/s in %,8d rows/s out, the slowest after %,d ms",
                    second,
                    weather,
                    records,
                    resultRows,
                    slowestMs);
        }
    }

    /** A step of the run, in words. Called from any thread. */
    void say(String line);

    void onPulse(Pulse pulse);

    /** Called on the subscribers' threads, which are being timed. The window is reused after the call. */
    default void onWindow(Query query, Window window) {}
}
