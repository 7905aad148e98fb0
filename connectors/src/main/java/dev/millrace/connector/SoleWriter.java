package dev.millrace.connector;

import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.SentThrough;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

    private static final int QUIET_LOOKS_IN_A_PAUSE = 200;

    private final String name;
    private final Source source;
    private final Pulse pulse;

    /** The positions that this copy last wrote, and last tried to. */
    private String written = "";

    private String tried = "";

    SoleWriter(Source.Destination stream, Source.Destination forPulse, String name) {
        this.name = name;
        source = new Source(stream, name);
        pulse = new Pulse(forPulse, name);
    }

    public String name() {
        return name;
    }

    /** As this copy last knew it. */
    public String position() {
        return source.position();
    }

    public void load() {
        Attempts.await(source.load());
    }

    /**
     * Waits until no other copy has shown life for over a second, unless the last write is its own.
     *
     * @param onRival called the first time that it sees one do so
     * @param check given each position that it sees, first
     */
    public void standBy(Runnable onRival, Consumer<String> check) {
        String signs = look(check);
        boolean hasSeenRival = false;
        for (int quiet = 0; quiet < quietLooks() && !position().isEmpty() && !isWriter(); ) {
            String seen = signs;
            Attempts.sleep(LOOK_MS);
            signs = look(check);
            quiet = signs.equals(seen) ? quiet + 1 : 0;
            if (quiet == 0 && !hasSeenRival) {
                hasSeenRival = true;
                onRival.run();
            }
        }
    }

    /** Whether the last write that it knows of is its own. */
    public boolean isWriter() {
        return !position().isEmpty()
                && (position().equals(written) || position().equals(tried));
    }

    /** The other copies go on standing by for as long as the work takes, if this one runs and reaches the cluster. */
    public <T> T whileBusy(Supplier<T> work) {
        return pulse.during(work);
    }

    /**
     * While this holds, the other copies wait for 20 s of silence. It is for a writer that would lose much work with its turn, and whose
     * heap is so full that collecting it stops every thread for seconds.
     */
    public void warnOfPauses(boolean mayPause) {
        pulse.warnOfPauses(mayPause);
    }

    private int quietLooks() {
        return pulse.warnsOfPauses() ? QUIET_LOOKS_IN_A_PAUSE : QUIET_LOOKS;
    }

    private String look(Consumer<String> check) {
        CompletableFuture<String> beat = pulse.look();
        load();
        check.accept(position());
        return position() + Attempts.await(beat);
    }

    /** See {@link Source#move}. */
    public Ack write(EncodedRows rows, String to, @Nullable SentThrough through) {
        written = position().equals(tried) ? tried : written;
        tried = to;
        Ack ack = whileBusy(() -> Attempts.await(source.move(rows, to, through)));
        written = to;
        return ack;
    }
}
