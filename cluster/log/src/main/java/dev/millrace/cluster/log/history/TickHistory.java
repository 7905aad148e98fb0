package dev.millrace.cluster.log.history;

import dev.millrace.cluster.view.Tick;
import java.util.List;
import java.util.function.Consumer;

/** Every kept tick, on this node's disk. It fills its own gaps from other nodes. */
public interface TickHistory {
    /** Gives some consecutive ticks from this index, on a later turn of the loop. None if no node gave them in time. */
    void read(long fromIndex, Consumer<List<Tick>> then);

    /** Gives an index, from this one on, before which no tick that is later than the time has moved the stream's footing. */
    void findFootingMove(int streamId, long afterTime, long fromIndex, Consumer<Long> then);

    /** This disk has synced every tick from the first kept one through this index. */
    long syncedThrough();

    /** The quickest of its last few syncs, which shows a slow disk on a node that stores nothing else. */
    long syncMs();
}
