package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Fetch;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.ticks.TreeMessages.ViewPieceWanted;
import dev.millrace.cluster.ticks.TreeMessages.WholeView;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Gets the rest of one whole view at a time. If that fails, the view is offered again. */
final class ViewDownload implements Fetch.Receiver {
    private final Clock clock;
    private final Messenger messenger;
    private final Runnable onPiece;
    private final Consumer<ClusterView.Snapshot> onView;
    private final Deque<Bytes> pieces = new ArrayDeque<>();

    ViewDownload(Clock clock, Messenger messenger, Runnable onPiece, Consumer<ClusterView.Snapshot> onView) {
        this.clock = clock;
        this.messenger = messenger;
        this.onPiece = onPiece;
        this.onView = onView;
    }

    /** Does nothing while another is under way. */
    void begin(String from, WholeView whole) {
        if (pieces.isEmpty()) {
            new Fetch(clock, messenger, from, ViewPieceWanted::new, this)
                    .beginWith(new Piece(whole.tickIndex(), whole.length(), whole.firstPiece(), Bytes.EMPTY));
        }
    }

    @Override
    public void take(Piece piece, long offset, Consumer<Boolean> goOn) {
        pieces.add(piece.bytes());
        onPiece.run();
        goOn.accept(true);
    }

    @Override
    public void onEnd(Fetch.End end) {
        if (end == Fetch.End.WHOLE) {
            long bytes = pieces.stream().mapToLong(Bytes::length).sum();
            onView.accept(Codec.of(ClusterView.Snapshot.class).decodeRest(new ByteReader(bytes, this::next)));
        }
        pieces.clear();
    }

    /** Each piece is let go of once it has been read. */
    private Bytes next(int most) {
        Bytes piece = pieces.removeFirst();
        if (piece.length() <= most) {
            return piece;
        }
        pieces.addFirst(piece.slice(most, piece.length() - most));
        return piece.slice(0, most);
    }
}
