package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TreeMessages.ViewPiece;
import dev.millrace.cluster.ticks.TreeMessages.ViewPieceWanted;
import dev.millrace.cluster.ticks.TreeMessages.WholeView;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Gets the rest of one whole view at a time. If a piece does not come, the view is offered again. */
final class ViewDownload {
    private static final long PIECE_WITHIN_MS = 1000;

    private final Messenger messenger;
    private final Runnable onPiece;
    private final Consumer<ClusterView.Snapshot> onView;
    private final Deque<Bytes> pieces = new ArrayDeque<>();

    ViewDownload(Messenger messenger, Runnable onPiece, Consumer<ClusterView.Snapshot> onView) {
        this.messenger = messenger;
        this.onPiece = onPiece;
        this.onView = onView;
    }

    /** Does nothing while another is under way. */
    void begin(String from, WholeView whole) {
        if (pieces.isEmpty()) {
            take(from, whole, whole.firstPiece(), 0);
        }
    }

    private void take(String from, WholeView whole, Bytes piece, long bytesBefore) {
        pieces.add(piece);
        onPiece.run();
        long bytes = bytesBefore + piece.length();
        if (bytes == whole.length()) {
            onView.accept(Codec.of(ClusterView.Snapshot.class).decodeRest(new ByteReader(bytes, this::next)));
            return;
        }
        messenger.ask(
                from,
                new ViewPieceWanted(whole.tickIndex(), pieces.size()),
                ViewPiece.class,
                PIECE_WITHIN_MS,
                reply -> take(from, whole, reply.bytes(), bytes),
                pieces::clear);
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
