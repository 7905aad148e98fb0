package dev.millrace.cluster.view;

import dev.millrace.records.wire.Bytes;
import java.util.List;

/**
 * What the log keeps of a sink's post before it is sent. Windows are final, so with the stored results any node can make the same body.
 *
 * @param time which the body's alerts are dated by
 * @param windows how many it takes rows from, after the sink's position
 * @param leftOut the bits of those of their rows that it omits, as they were shelved
 * @param to where the sink is once it has been received
 */
public record Parcel(
        long time, int windows, List<Aside> asides, Bytes leftOut, int length, int checksum, SinkPosition to) {
    /** An element that is no window. A subscription may give it elsewhere or otherwise the next time, so it is kept as it was. */
    public record Aside(int afterWindows, String json) {}
}
