package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.Spill;
import dev.millrace.engine.QueryStop;
import dev.millrace.engine.ResultBlock;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Where one replica of a shard puts its results, for subscribers on any node to read. */
public interface ShardResults {
    /**
     * Adds all the shard's results with {@code from < window_end <= to}. After a restart the span may repeat what is
     * stored. After the replica has taken another's checkpoint it may leave a gap, which is filled from the other
     * replicas. A replica that starts from nothing begins with {@code from} = 0.
     *
     * @param stops every live query of the shard that has stopped so far
     */
    void append(long from, long to, ResultBlock results, List<QueryStop> stops);

    /**
     * As the other, for results that were too many for memory. Subscribers hear of them with the next of those, which may be from and to
     * this span's end.
     */
    void append(long from, long to, Spill results);

    /** For a fork. It begins a spill of the results after a given time, on any thread. */
    LongFunction<Spill> spills();

    /** False while this node has no room for more of the shard's results. The shard then closes nothing, and asks again later. */
    boolean hasRoom();

    /** Syncs what has been appended. */
    void save(Runnable then);

    /** This disk has synced every kept result through this time, with no gap. 0 if that is not yet known. */
    long savedThrough();

    /**
     * Copies the results after {@link #savedThrough} from the other replicas, and says whether this disk now has them
     * through the given time, which the view must have reached.
     */
    void copyAhead(long through, Consumer<Boolean> then);

    /** Deletes the results that a loss has made void. Appends then go on from the last that is sound. */
    void onLossNamed();

    /** Tells subscribers why this replica cannot go on. The next append clears it. */
    void reportDataLost(String message);

    /** This node is no longer a replica, so the results are deleted. */
    void discard();
}
