package dev.millrace.engine;

import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/**
 * All plans merged into one: the match, fold and combine steps. One thread uses it at a time, so a node has one for
 * each thread that folds.
 *
 * <p>A batch is evaluated with the queries of its own {@code accepted_at}, however late that happens. The caller has
 * passed on every start and end at or before that instant, and may be any distance ahead. Two graphs that learnt of
 * queries at different times, or have forgotten different ones, give partials that mean the same.
 */
public interface MegaGraph {
    /** See {@link RuleChange}. It comes before anything else, and again in the log's order if the time was not yet known. */
    void changeRulesAt(long time);

    /** Queries come in order of id. */
    void add(RegisteredQuery query);

    /** Records accepted at or after {@code endsAt} no longer matter to the query. */
    void end(long queryId, long endsAt);

    /** Frees the queries that ended at or before this instant. No earlier batch will come again. */
    void forgetEndedBy(long time);

    /** Starts a partial. Several may be open at once, for one epoch too. */
    Fold open(Lane lane, long epochEnd);

    /** Decodes a batch once and adds it to each fold. Batches of an epoch may come in any order. */
    void fold(LoggedRows batch, Tables tables, List<Fold> into);

    /** For a stream that no query joins to a table. */
    default void fold(LoggedRows batch, List<Fold> into) {
        fold(batch, Tables.NONE, into);
    }

    /** Merges partials of one shard and epoch into one that means the same. */
    Bytes combine(Lane lane, List<Bytes> partials);

    /** A partial that is being built. Its methods belong to the graph's thread. */
    interface Fold {
        /** One partial for each partition, with no bytes where nothing matched. The fold is then spent. */
        List<Bytes> finish();
    }
}
