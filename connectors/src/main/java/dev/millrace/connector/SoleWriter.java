package dev.millrace.connector;

import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.SentThrough;
import org.jspecify.annotations.Nullable;

/**
 * Lets one copy of a connector write at a time. Each write moves a position to a text that no copy has used, and the others stand by while it
 * keeps moving. After any failure, such as that another copy has moved it, go on with {@link #standBy}.
 */
public final class SoleWriter {
    /** A writer that has nothing to write must move the position so often. */
    public static final long SIGN_OF_LIFE_MS = 250;

    private static final long LOOK_MS = 100;

    /** They are counted, and not timed, so that a stall of the cluster does not look like the writer's. */
    private static final int QUIET_LOOKS = 10;

    private final Source source;

    /** The positions that this copy last wrote, and last tried to. */
    private String written = "";

    private String tried = "";

    public SoleWriter(Source.Destination stream, String name) {
        source = new Source(stream, name);
    }

    /** As this copy last knew it. */
    public String position() {
        return source.position();
    }

    public void load() {
        Attempts.await(source.load());
    }

    /** Waits until no other copy has written for over a second, unless the last write is its own. It calls back the first time that it sees one write. */
    public void standBy(Runnable onRival) {
        load();
        boolean hasSeenRival = false;
        for (int quiet = 0; quiet < QUIET_LOOKS && isAnothers(); ) {
            String seen = position();
            Attempts.sleep(LOOK_MS);
            load();
            quiet = position().equals(seen) ? quiet + 1 : 0;
            if (quiet == 0 && !hasSeenRival) {
                hasSeenRival = true;
                onRival.run();
            }
        }
    }

    private boolean isAnothers() {
        return !position().isEmpty()
                && !position().equals(written)
                && !position().equals(tried);
    }

    /** See {@link Source#move}. */
    public Ack write(EncodedRows rows, String to, @Nullable SentThrough through) {
        written = position().equals(tried) ? tried : written;
        tried = to;
        Ack ack = Attempts.await(source.move(rows, to, through));
        written = to;
        return ack;
    }
}
