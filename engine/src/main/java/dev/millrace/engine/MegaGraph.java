package dev.millrace.engine;

import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.wire.Bytes;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * All plans merged into one: the match and fold steps. One thread uses it at a time, so a node has one for
 * each thread that folds.
 *
 * <p>A batch is evaluated with the queries of its own {@code accepted_at}, however late that happens. The caller has
 * passed on every start and end at or before that instant, and may be any distance ahead. Two graphs that learnt of
 * queries at different times, or have forgotten different ones, give partials that mean the same.
 */
public interface MegaGraph {
    /** See {@link RuleChange}. It comes before anything else, and again in the log's order if the time was not yet known. */
    void changeRulesAt(Edition edition, long time);

    /** Each stream's queries come in order of start, and then of id. */
    void add(RegisteredQuery query);

    /** Records accepted at or after {@code endsAt} no longer matter to the query, and cost it nothing. The earliest end counts. */
    void end(long queryId, long endsAt);

    /** From this time on, the query's twin tells of the rows that it leaves out. It comes as an {@link #end} does. */
    void takeOver(long queryId, long time);

    /** Frees the queries that ended at or before this instant. No earlier batch will come again. */
    void forgetEndedBy(long time);

    /** Holds for everything from now on. There are none at first. */
    void limitTo(FoldLimits limits);

    /** Lets it keep about so many bytes of recent texts and of what follows from them, if that is more than it would anyway. */
    void rememberTextsIn(long bytes);

    /** The action is run often during long work, with the bytes that this holds. It may make the thread wait. */
    void pauseWith(LongConsumer action);

    /** Starts a partial. Several may be open at once, for one epoch too. */
    default Fold open(Lane lane, long epochEnd) {
        return open(lane, epochEnd, List.of(KeyRange.ALL));
    }

    /**
     * In a graph of one partition, starts a partial that has a piece for each of these rising ranges. Where the queries' rows cannot be
     * told apart by key, each piece has them all.
     */
    Fold open(Lane lane, long epochEnd, List<KeyRange> slices);

    /** Decodes a batch once and adds it to each fold, of which no two are of one lane. Batches of an epoch may come in any order. */
    default void fold(LoggedRows batch, Tables tables, List<Fold> into) {
        begin(batch, tables, into).advance(Long.MAX_VALUE);
    }

    /** The same in steps. Nothing else may use the graph until the last. */
    Pass begin(LoggedRows batch, Tables tables, List<Fold> into);

    /** Rising keys that cut the batch's groups in a range into about so many equal parts. None if they cannot be cut. */
    List<Bytes> keyBounds(LoggedRows batch, Tables tables, Lane lane, KeyRange range, int parts);

    /** All the work that it has counted, in about nanoseconds. */
    long work();

    /** Of all the plans that it has been given. */
    long learntBytes();

    /** What it keeps from earlier partials, to start the next ones with. */
    long retainedBytes();

    /** Lets go of that, as far as it can. Only between passes. */
    void releaseScratch();

    /** For a stream that no query joins to a table. */
    default void fold(LoggedRows batch, List<Fold> into) {
        fold(batch, Tables.NONE, into);
    }

    interface Pass {
        /** Goes on for about so many nanoseconds of counted work. Returns whether the batch is done, or given up. */
        boolean advance(long work);
    }

    /** A partial that is being built. Its methods belong to the graph's thread. */
    interface Fold {
        /** About what it holds. */
        long bytes();

        /** A piece for each partition or slice, with no bytes where nothing matched, or none if it overflows. The fold is then spent. */
        List<Bytes> finish();

        /** Null unless it passed the {@linkplain #limitTo limits}, with a batch or as it was finished. It is then spent. */
        @Nullable
        Overflow overflow();
    }
}
