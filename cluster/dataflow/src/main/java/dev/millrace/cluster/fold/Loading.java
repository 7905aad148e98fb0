package dev.millrace.cluster.fold;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Fetches some batches, several at a time. A second of one node's batches may be hundreds, each a round trip away. */
final class Loading {
    private static final int MOST_AT_ONCE = 64;

    private final List<BatchRef> refs;
    private final BatchSource source;
    private final Consumer<List<LoadedBatch>> then;
    private final BiConsumer<BatchRef, BatchSource.Fetched> otherwise;
    private final LoadedBatch[] loaded;
    private int next;
    private int underWay;
    private boolean failed;

    Loading(
            List<BatchRef> refs,
            BatchSource source,
            Consumer<List<LoadedBatch>> then,
            BiConsumer<BatchRef, BatchSource.Fetched> otherwise) {
        this.refs = refs;
        this.source = source;
        this.then = then;
        this.otherwise = otherwise;
        loaded = new LoadedBatch[refs.size()];
    }

    void goOn() {
        while (next < refs.size() && underWay < MOST_AT_ONCE) {
            int place = next++;
            BatchRef ref = refs.get(place);
            Bytes cached = source.cached(ref.batch().id());
            if (cached == null) {
                underWay++;
                source.fetch(ref.batch(), fetched -> take(place, fetched));
            } else {
                loaded[place] = new LoadedBatch(ref, cached);
            }
        }
        if (underWay == 0) {
            then.accept(List.of(loaded));
        }
    }

    private void take(int place, BatchSource.Fetched fetched) {
        BatchRef ref = refs.get(place);
        Bytes rows = fetched instanceof BatchSource.Fetched.Found found ? found.rows() : null;
        if (failed) {
            return;
        }
        if (rows == null) {
            failed = true;
            otherwise.accept(ref, fetched);
        } else {
            loaded[place] = new LoadedBatch(ref, rows);
            underWay--;
            goOn();
        }
    }
}
