package dev.millrace.cli.input;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file's records, as parts of some megabytes. A regular file gives the same parts each time. */
public interface Parts<T> extends Closeable {
    /** Null at the end. */
    RecordFile.@Nullable Part<T> next() throws IOException;

    /** Where the part that was last given, or refused, begins: "line 17", say. */
    String place();

    /** From 0 to 1, or NaN for a pipe. */
    double shareRead() throws IOException;
}
