package dev.millrace.engine;

import dev.millrace.engine.alarm.Leans;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.AlarmAction;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The window step for the queries of one lane and partition. One thread uses it at a time. Its results are a pure
 * function of the queries and the records, however these were grouped into partials or ordered within an epoch.
 *
 * <p>Epochs come in order: {@link #add} and {@link #end} for every change up to the epoch's end, {@link #merge} for
 * each partial, then {@link #advanceTo} its end. Changes may come between the merges too, and any distance early, but a
 * query is added before any partial that was built with a record it sees, and every change before an epoch is known
 * before its first partial.
 */
public interface WindowShard {
    /**
     * A unit of work is a group read for a window, a result row written, an alarm's reading, or so many bytes of a partial merged. Merging weighs little, since it also grows with the number of nodes that fold, which is no query's doing.
     */
    int MERGED_BYTES_PER_UNIT = 512;

    /** See {@link RuleChange}. It comes before anything else, and again in the log's order if the time was not yet known. */
    void changeRulesAt(Edition edition, long time);

    /** Queries come in order of start, and then of id. */
    void add(RegisteredQuery query);

    /** The query, which keeps latest rows and has just been added, is on a stream with this watermark. No checkpoint keeps it. */
    void useWatermark(long queryId, Watermark watermark);

    /** The query gives the windows that end at or before {@code endsAt}, and then its state is freed. */
    void end(long queryId, long endsAt);

    /** The twin of a query that takes over tells only of the rows that are accepted from this time on. No checkpoint keeps the time. */
    void takeOver(long queryId, long time);

    /**
     * In each result that closes after this time, the alarm follows the plan's rule, which has the same rows. Its raised keys
     * stay, and so does each hold whose reading meets the new rule. A checkpoint keeps no rule, so before a restore the alarm is added with the one in force.
     */
    void changeRule(long queryId, long time, byte[] encodedPlan);

    /** Acts on the keys that the alarm has raised in the results that close by this time. */
    void handle(long queryId, long time, AlarmAction action);

    /**
     * Frees the query at any moment, with the windows that it has not given yet, and reports no stop. Until its {@link #end}, entries that
     * name it still count for the other queries of its fold.
     */
    void shed(long queryId);

    /** Comes before any advance past the gap's start. After a restore, one that the checkpoint was in may come again. */
    void gap(Gap gap);

    /** Marks windows on {@code accepted_at} as {@link #gap} does, but does not stop the alarms' clock. */
    void markWindows(Gap span);

    /**
     * The query, which is on measured time and has just been added, began after rows with stamps in these spans. Its windows that overlap them
     * are treated as if they had a loss. No checkpoint keeps the spans.
     */
    void markMissed(long queryId, List<Gap> stamps);

    /**
     * The query reads results, and has just been added. Those with stamps before this may lack sessions or matches that began before a query
     * under it. Whoever shows its windows marks those that start before then, so no alarm holds back for them. The shard marks only the
     * later results that rest on them. No checkpoint keeps this.
     *
     * @param before 0 says that no record came before the query, which may then read a stream too
     */
    void doubtStart(long queryId, long before);

    /**
     * The alarm, which has just been added, judges no partial window that ends by this. Nobody would be given its changes, or it reads
     * partial windows through a derived stream from before level 9. No checkpoint keeps this.
     */
    void skipPartialWindows(long queryId, long through);

    /** The alarm, which has just been added, reads rows of its inputs' partial windows. No checkpoint keeps this. */
    void readPartialRows(long queryId, Leans rows);

    /** Marks the stream's windows on {@code accepted_at} that overlap the span, and holds no alarm back. It comes as a {@link #gap} does. */
    void markDelay(int streamId, Gap span);

    /** Spares the windows that hold these delays whole, where their rows' order and times of arrival do not matter. No checkpoint has it. */
    void noteLanded(int streamId, Landed delays);

    /**
     * Some of the stream's records that were accepted in this span are in no partial. Every window that they could have been in is
     * treated as if it had a gap. For the stream's own alerts, alarms and windows, each of those gives a result, even with no rows.
     * Those that end inside the span are told as one. Every earlier epoch with records has been advanced past, and the one in which
     * the span begins has not.
     */
    void markLoss(int streamId, Gap accepted);

    /**
     * The tick with this time moved a watermark that follows the data. Like any change, it comes in the log's order. Such
     * queries are in no lane that {@link Lane#hasSeconds}.
     */
    void moveWatermark(int streamId, long time, long watermark);

    /**
     * Stops the clock that the stream's watermark trails. It comes before any advance past the hold's start, and is lengthened before
     * any advance to its end. A checkpoint keeps no holds, so before a restore those that have yet to end are given again.
     */
    void hold(int streamId, Holds.Hold hold);

    /**
     * The stream's windows on measured time that are still open at this time, and start before the other, are treated as if they had
     * a gap. It comes before any advance past that time, and may come again after a restore.
     */
    void markOpenWindows(int streamId, long time, long startsBefore);

    /** As {@link #markOpenWindows}, for rows that may be lost to those windows. Each of those windows gives a result, even with no rows. */
    void markOpenWindowsLost(int streamId, long time, long startsBefore);

    /**
     * As {@link #markOpenWindows}, with a {@linkplain dev.millrace.engine.time.WeakMarks weak mark}. In a stream of results, each of those windows
     * gives a result, even with no rows.
     */
    void doubtOpenWindows(int streamId, long time, long startsBefore);

    /** Gives a weak mark to the stream's windows on {@code accepted_at} that hold this instant. It comes as a {@link #gap} does. */
    void doubtArrivals(int streamId, long time);

    /**
     * Through this spell the stream's rows were held up, and no clock waited for them. The changes that alarms with timers give
     * in it are marked, and alarms on its measured time tell of a loss. It comes, and is lengthened, as a {@linkplain #hold hold} does.
     */
    void markTimers(int streamId, Holds.Hold spell);

    /**
     * Gives alarms, after their {@link #add}, a table that their keys depend on. Before any merge or advance, they must have
     * a value that answers for every instant from the last advance through that time.
     */
    void useTable(FollowedTable table);

    /** Forgets what it has been told of the time of all other streams. It has no query on those. */
    void keepStreams(IntPredicate streamIds);

    /** Takes in what a partial has for its queries and keys. Every earlier epoch with records has been advanced past. */
    void merge(long epochEnd, Bytes partial);

    /**
     * Does what needs no new records of the work that is due at this epoch's end, when results will be waiting for it.
     * Calling it changes no result, and does nothing once the epoch has had a partial.
     */
    void prepare(long epochEnd);

    /**
     * Gives every window that ends after the previous call's time and at or before this one. All records accepted
     * before {@code time} have been merged, and no others. Stretches with no rows are skipped, not stepped through.
     * Only records that {@link #closeBelow} has found no need for may be left out.
     */
    ResultBlock advanceTo(long time);

    /**
     * Begins the advance to this time on measured time, though only the records with stamps below the bound have all been merged. The
     * windows that it closes wait for that advance, and are the same as if every record had been merged first.
     *
     * @return false if a watermark has to pass the bound by then, so that it must be called again with a higher one
     */
    boolean closeBelow(long time, long bound);

    /**
     * Gives alarms on records their rows before this place, which have all been merged, and frees those. It is for the tick that ends at this time,
     * and the changes wait for the advance to it. They are the same as if every record had been merged first. Alarms that go in the other order keep
     * their rows.
     */
    void judgeBefore(long time, RowPlace place);

    /**
     * Takes in a partial of records that an earlier advance has left out. It has no late rows, and each of its queries is on measured time
     * and has yet to end.
     */
    void mergeLeftOver(Bytes partial);

    /** Until the next change or merge, advancing to any time before this one would do nothing. */
    long nextWindowEnd();

    /** What an alarm has raised, as of the last advance. Null for any other query, and for one that has ended or stopped. */
    @Nullable
    RaisedNow raised(long queryId);

    /** As {@link #raised}, for a query that keeps each key's latest row. */
    @Nullable
    RaisedNow latest(long queryId, Lookup lookup);

    /** The alarms that are holding back, as of the last advance. See {@link RaisedNow#heldBack}. */
    List<Long> holdingBack();

    /** The queries that outgrew a limit. One that has ended is among them until the next checkpoint. */
    List<QueryStop> stops();

    /** For each live query that met any: how often division by zero, overflow or a non-finite result gave NULL. */
    Map<Long, Long> arithmeticFaults();

    /** About how much memory its open windows and its alarms' keys take. Cheap. */
    long retainedBytes();

    /** Of each fold that has state, or has had work since {@link #restartCosts}. */
    default List<FoldCost> costs() {
        return costs(0, 0);
    }

    /** Of those among them that reach either amount. The others cost next to nothing. */
    List<FoldCost> costs(long leastWork, long leastStateBytes);

    void restartCosts();

    /** Up to {@code parts - 1} rising keys that cut the groups of the query's fold into equal parts. They suit each of its queries. */
    List<Bytes> splitKeys(long queryId, int parts);

    /**
     * From now on, a merge or an advance that passes either limit sheds the costliest folds there and then, and goes on with the others.
     * It takes at most about twice the limits on the way.
     *
     * @param stateBytes for {@link #retainedBytes}
     * @param outputBytes for the block of one advance
     */
    void limitTo(long stateBytes, long outputBytes);

    /** Until the next {@link #limitTo}, the folds that hold at most {@code foldBytes} each are shed for state only past this higher limit. */
    void spareSmallFolds(long foldBytes, long stateBytes);

    /**
     * A long text may be copied into each earlier pane of its group, all at once. From now on, any call that would multiply some groups'
     * panes past so many bytes throws {@link ScratchOverflow}.
     */
    void limitScratch(long bytes);

    /** After a call that threw: whether it was working on the panes of this query's fold. */
    boolean isInHand(long queryId);

    /**
     * One move of a watermark may close any number of windows. From now on, whenever so many bytes of them wait and more are due, they are
     * offered to the sink. Those that it takes no longer count as output, and go before the block of the next advance. They may be of a
     * query that is shed later in that step. Once it has refused some, it is offered no more until the next call of this.
     */
    void spillTo(long bytes, Predicate<ResultBlock> sink);

    /**
     * From now on, a query is shed there and then once its work since the last advance passes so many units of about a nanosecond. Where
     * many are that costly, later ones are allowed less. Whatever the limit, one is shed if the texts or keys that it holds on the way
     * take twice the limit on output.
     *
     * @param cancelled asked often, on the shard's thread, about the query in hand. If it holds, that is shed too
     */
    void limitWork(long units, LongPredicate cancelled);

    /** The action is run often during long work, with the bytes that it holds beside its state. It may make the thread wait. */
    void pauseWith(LongConsumer action);

    /**
     * Whether the rows that each alarm reads, and the groups of large windows, count as output. A burst that many alarms would take seconds to judge then sheds them before
     * they start, which suits a shard whose other queries must not wait.
     *
     * @param seconds over so many they are spread, in a step that catches up on several
     */
    void countReadingsAsOutput(boolean counted, int seconds);

    /** The folds that the limits have shed since the last call. Blocks lack all their windows from the last advance before that. */
    List<Outgrowth> takeOutgrown();

    /** The state just after an {@link #advanceTo}, without the queries. */
    Bytes checkpoint();

    /**
     * Takes up a checkpoint. The shard is new, and has been told of every query that was live at the checkpoint's
     * time, and of any number of later changes. The checkpoint may be that of a shard with more queries and keys.
     */
    void restore(Bytes checkpoint);
}
