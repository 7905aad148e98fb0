package dev.millrace.cli.input;

import dev.millrace.cli.output.Terminal;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Locale;

/** Says how far a long job has got: on a terminal in one line that is redrawn, and elsewhere in a line now and then. */
public final class Progress implements AutoCloseable {
    private static final long TERMINAL_PERIOD_NANOS = 250_000_000;
    private static final long LOG_PERIOD_NANOS = 5_000_000_000L;
    private static final String ERASE_LINE = "\r\033[K";

    private final PrintWriter err;
    private final boolean redraws = Terminal.showsErrors();
    private final long periodNanos = redraws ? TERMINAL_PERIOD_NANOS : LOG_PERIOD_NANOS;
    private long dueNanos = System.nanoTime() + periodNanos;
    private String step = "";
    private long stepBeganNanos;
    private boolean drawn;

    public Progress(PrintWriter err) {
        this.err = err;
    }

    public void begin(String newStep) {
        step = Terminal.plain(newStep);
        stepBeganNanos = System.nanoTime();
    }

    /** The share is how much of the step is done, or NaN if nobody knows. */
    public void show(long records, double share) {
        show(records, "records", share);
    }

    /** The same in another unit. */
    public void show(long amount, String unit, double share) {
        long now = System.nanoTime();
        if (now < dueNanos) {
            return;
        }
        dueNanos = now + periodNanos;
        double seconds = (now - stepBeganNanos) / 1e9;
        String line = String.format(Locale.ROOT, "%s: %,d %s, %,.0f a second", step, amount, unit, amount / seconds)
                + (share > 0
                        ? String.format(
                                Locale.ROOT, ", %.0f%%, %.0f s left", 100 * share, seconds * (1 - share) / share)
                        : "");
        err.print(redraws ? ERASE_LINE + line : "-- " + line + "\n");
        err.flush();
        drawn = redraws;
    }

    /** Standard output, which ends the progress with its first text if both are on the terminal. */
    public PrintWriter yieldingTo(PrintWriter out) {
        if (!redraws || !Terminal.showsOutput()) {
            return out;
        }
        return new PrintWriter(new Writer() {
            @Override
            public void write(char[] text, int offset, int length) {
                Progress.this.close();
                out.write(text, offset, length);
            }

            @Override
            public void flush() {
                out.flush();
            }

            @Override
            public void close() {
                out.close();
            }
        });
    }

    @Override
    public void close() {
        dueNanos = Long.MAX_VALUE;
        if (drawn) {
            err.print(ERASE_LINE);
            err.flush();
            drawn = false;
        }
    }
}
