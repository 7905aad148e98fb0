package dev.millrace.cli.run;

import java.io.PrintWriter;
import java.util.List;

/** Writes results as they come, in memory that does not grow with them. */
interface Output {
    enum Format {
        TABLE,
        CSV,
        NDJSON;

        Output open(List<ResultShape> shapes, PrintWriter out) {
            return switch (this) {
                case TABLE -> new TableOutput(shapes, out);
                case CSV -> new CsvOutput(shapes, out);
                case NDJSON -> new NdjsonOutput(out);
            };
        }
    }

    /** One query's windows come in order. */
    void write(ResultWindow window);

    /** Writes whatever has been held back. */
    void finish();

    /** Whether it shows the window of an alert or an alarm too, which is when its record arrived. */
    default boolean timesEveryLine() {
        return false;
    }
}
