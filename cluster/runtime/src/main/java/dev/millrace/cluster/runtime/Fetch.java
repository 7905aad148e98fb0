package dev.millrace.cluster.runtime;

import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Brings one large value from another node: a file, a checkpoint or a view. It asks for one {@link Piece} at a time, at its own {@link Pace},
 * and goes on from the same place if one is lost or late.
 */
public final class Fetch {
    private static final int MOST_PIECE_BYTES = 1 << 20;

    /** Small, since hundreds of fetches may begin together. */
    private static final int FIRST_PIECE_BYTES = 2 << 10;

    /** The other node may have to make the value first. */
    private static final long FIRST_PIECE_WITHIN_MS = 2000;

    private static final long PIECE_WITHIN_MS = 1000;
    private static final int TRIES = 4;

    /** A node that keeps a value only for a fetch can let go of it after so long with no request. */
    public static final long LONGEST_PAUSE_MS = (PIECE_WITHIN_MS << (TRIES - 1)) + PIECE_WITHIN_MS;

    /** How a fetch ended. */
    public enum End {
        WHOLE,
        /** The node said that it has no such value. */
        DENIED,
        /** The node fell silent or replaced the value, or the receiver would take no more. */
        BROKEN_OFF
    }

    /** Where the pieces go, in order. */
    public interface Receiver {
        /** Says, now or later, whether to go on. */
        void take(Piece piece, long offset, Consumer<Boolean> goOn);

        void onEnd(End end);
    }

    private final Clock clock;
    private final Messenger messenger;
    private final String from;
    private final Function<Piece.Wanted, Record> requestFor;
    private final Receiver receiver;
    private final Pace pace = new Pace(MOST_PIECE_BYTES);
    private long version;
    private long offset;

    public Fetch(
            Clock clock,
            Messenger messenger,
            String from,
            Function<Piece.Wanted, Record> requestFor,
            Receiver receiver) {
        this.clock = clock;
        this.messenger = messenger;
        this.from = from;
        this.requestFor = requestFor;
        this.receiver = receiver;
    }

    /** The first piece is asked for only once, since nothing is yet lost by turning to another node. */
    public void begin() {
        ask(1, FIRST_PIECE_WITHIN_MS);
    }

    /** For a first piece that came unasked. */
    public void beginWith(Piece first) {
        take(first);
    }

    private void ask(int triesLeft, long withinMs) {
        long askedAtMs = clock.steadyMs();
        messenger.ask(
                from,
                requestFor.apply(new Piece.Wanted(version, offset, offset == 0 ? FIRST_PIECE_BYTES : pace.bytes())),
                Piece.class,
                withinMs,
                piece -> {
                    pace.onAnswer(clock.steadyMs() - askedAtMs);
                    take(piece);
                },
                () -> askAgain(triesLeft - 1, withinMs));
    }

    /** If other messages get through, the piece is only slow, and deserves more time. */
    private void askAgain(int triesLeft, long waitedMs) {
        boolean isHeard = messenger.silenceMs(from) < waitedMs;
        if (triesLeft == 0 || (!isHeard && messenger.isRefusedBy(from))) {
            receiver.onEnd(End.BROKEN_OFF);
        } else {
            pace.slowDown();
            ask(triesLeft, isHeard ? 2 * waitedMs : waitedMs);
        }
    }

    private void take(Piece piece) {
        if (piece.isNone() || (offset > 0 && piece.version() != version)) {
            receiver.onEnd(offset == 0 ? End.DENIED : End.BROKEN_OFF);
            return;
        }
        version = piece.version();
        receiver.take(piece, offset, goesOn -> {
            offset += piece.bytes().length();
            if (goesOn && offset < piece.wholeBytes()) {
                ask(TRIES, PIECE_WITHIN_MS);
            } else {
                receiver.onEnd(goesOn ? End.WHOLE : End.BROKEN_OFF);
            }
        });
    }
}
