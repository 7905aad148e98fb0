package dev.millrace.engine.window;

import dev.millrace.engine.FoldCost;
import dev.millrace.engine.ResultBlock;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * What all the parts of one shard hold, and may hold. The parts keep the totals up to date, and {@link #check} them between any two
 * merges of an entry or closes of a window. So no step adds more than one of those before something is given up.
 */
public final class Room {
    /** An alarm takes at least this many times as long over a row as writing it would. */
    private static final int READING_WEIGHT = 4;

    private static final long NO_QUERY = -1;
    private static final int BYTES_FOR_A_GROUP = 8;
    private static final int FEWEST_GROUPS_COUNTED = 256;

    private static final long FREE_SHARED_BYTES = 1 << 20;

    private final Runnable onFull;
    private final QueryWork work = new QueryWork(this);
    private long mostStateBytes = Long.MAX_VALUE;

    /** The limit rises as far as this while only small folds pass it. */
    private long lastStateBytes = Long.MAX_VALUE;

    private long smallFoldBytes;
    private long mostOutputBytes = Long.MAX_VALUE;
    private long mostScratchBytes = Long.MAX_VALUE;
    private long spillsAtBytes = Long.MAX_VALUE;
    private Predicate<ResultBlock> sink = block -> false;
    private long stateBytes;

    /** Held too, but no limit counts them. See {@link StandingAlarm#exemptBytes}. */
    private long exemptBytes;

    /** Since the last advance. */
    private long outputBytes;

    /** For each query, what it has read since then, if those count as output. */
    private final Long2LongOpenHashMap readings = new Long2LongOpenHashMap(0);

    private boolean countsReadings;
    private int secondsRead = 1;

    /** An id and not the fold, since storing a reference costs a fence. */
    private long idInHand = NO_QUERY;

    /** The action sheds queries until there is room again. */
    public Room(Runnable onFull) {
        this.onFull = onFull;
    }

    public void limitTo(long newStateBytes, long newOutputBytes) {
        mostStateBytes = newStateBytes;
        lastStateBytes = newStateBytes;
        mostOutputBytes = newOutputBytes;
    }

    public void spareSmallFolds(long foldBytes, long newStateBytes) {
        smallFoldBytes = foldBytes;
        lastStateBytes = Math.max(mostStateBytes, newStateBytes);
    }

    public void limitScratch(long bytes) {
        mostScratchBytes = bytes;
    }

    public void spillTo(long bytes, Predicate<ResultBlock> newSink) {
        spillsAtBytes = bytes;
        sink = newSink;
    }

    public boolean wouldSpill(long waitingBytes) {
        return waitingBytes >= spillsAtBytes;
    }

    /** Returns whether the windows were taken. They had counted as so much output. */
    public boolean spill(ResultBlock windows, long countedBytes) {
        boolean taken = sink.test(windows);
        if (taken) {
            outputBytes = Math.max(0, outputBytes - countedBytes);
        } else {
            spillsAtBytes = Long.MAX_VALUE;
        }
        return taken;
    }

    /** The panes of this query's fold are worked on, until {@link #putDown}. */
    void takeInHand(long queryId) {
        idInHand = queryId;
    }

    void putDown() {
        idInHand = NO_QUERY;
    }

    long idInHand() {
        return idInHand;
    }

    long mostScratchBytes() {
        return mostScratchBytes;
    }

    /** What may be kept from one query's window for another's. It follows the state, so that the state's limits bound it too. */
    long mostSharedBytes() {
        return Math.min(mostScratchBytes / 2, FREE_SHARED_BYTES + stateBytes);
    }

    public QueryWork work() {
        return work;
    }

    public void pauseWith(LongConsumer action) {
        work.effort.pauseWith(bytes -> action.accept(bytes + outputBytes));
    }

    long mostStateBytes() {
        return mostStateBytes;
    }

    long mostOutputBytes() {
        return mostOutputBytes;
    }

    public long stateBytes() {
        return stateBytes + exemptBytes;
    }

    void addExempt(long bytes) {
        exemptBytes += bytes;
    }

    public void addState(long bytes) {
        stateBytes += bytes;
    }

    void addOutput(long bytes) {
        outputBytes += bytes;
    }

    public void clearOutput() {
        outputBytes = 0;
        readings.clear();
        work.endStep();
    }

    public void countReadings(boolean counted, int seconds) {
        secondsRead = seconds;
        countsReadings = counted;
    }

    /** Returns false if these alarms of one fold would alone pass the limit by reading so much each. The fold is then about to be shed. */
    boolean addReadings(List<StandingAlarm> alarms, long bytesEach) {
        if (!countsReadings) {
            return true;
        }
        long weight = READING_WEIGHT * bytesEach / secondsRead;
        alarms.forEach(alarm -> readings.addTo(alarm.query.id, weight));
        outputBytes += weight * alarms.size();
        return weight * alarms.size() <= mostOutputBytes;
    }

    /** A window may read many groups and give few rows. */
    void addGroupsRead(long queryId, int groups) {
        if (countsReadings && groups >= FEWEST_GROUPS_COUNTED) {
            long weight = (long) BYTES_FOR_A_GROUP * groups / secondsRead;
            readings.addTo(queryId, weight);
            outputBytes += weight;
        }
    }

    public boolean isHalfEmptyWith(long moreStateBytes) {
        return stateBytes + moreStateBytes <= mostStateBytes / 2;
    }

    public boolean isOverfull() {
        return stateBytes > mostStateBytes || outputBytes > mostOutputBytes;
    }

    public void check() {
        if (isOverfull() || work.hasBrokenOff()) {
            onFull.run();
        }
    }

    /**
     * The costliest folds, without which a quarter of each limit that was passed is free again. The caller sheds them.
     *
     * @param output the bytes of each query's windows since the last advance
     */
    public List<FoldCost> chooseToShed(List<FoldCost> folds, Long2LongOpenHashMap output) {
        readings.forEach(output::addTo);
        ToLongFunction<FoldCost> outputOf =
                fold -> Arrays.stream(fold.queryIds()).map(output::get).sum();
        outputBytes = output.values().longStream().sum();
        List<FoldCost> kept = new ArrayList<>(folds);
        List<FoldCost> chosen = takeForState(kept);
        outputBytes -= chosen.stream().mapToLong(outputOf).sum();
        List<FoldCost> forOutput = takeCostliest(kept, outputOf, outputBytes, mostOutputBytes, -1);
        outputBytes -= forOutput.stream().mapToLong(outputOf).sum();
        chosen.addAll(forOutput);
        chosen.forEach(fold -> Arrays.stream(fold.queryIds()).forEach(readings::remove));
        chosen.replaceAll(fold -> {
            // The queries that have yet to close are taken to be like those that have.
            long closed = Math.max(
                    1,
                    Arrays.stream(fold.queryIds()).filter(output::containsKey).count());
            return new FoldCost(
                    fold.queryIds(),
                    fold.stateBytes(),
                    fold.work(),
                    outputOf.applyAsLong(fold) * fold.queryIds().length / closed);
        });
        return chosen;
    }

    private List<FoldCost> takeForState(List<FoldCost> folds) {
        if (stateBytes <= mostStateBytes || stateBytes > lastStateBytes) {
            mostStateBytes = stateBytes > lastStateBytes ? lastStateBytes : mostStateBytes;
            return takeCostliest(folds, FoldCost::stateBytes, stateBytes, mostStateBytes, -1);
        }
        List<FoldCost> taken = takeCostliest(folds, FoldCost::stateBytes, stateBytes, mostStateBytes, smallFoldBytes);
        long left = stateBytes - taken.stream().mapToLong(FoldCost::stateBytes).sum();
        mostStateBytes = Math.min(lastStateBytes, Math.max(mostStateBytes, left + left / 3));
        return taken;
    }

    /** It takes none that has at most {@code sparedBytes}. */
    private static List<FoldCost> takeCostliest(
            List<FoldCost> folds, ToLongFunction<FoldCost> bytesOf, long total, long limit, long sparedBytes) {
        List<FoldCost> taken = new ArrayList<>();
        if (total > limit) {
            folds.sort(Comparator.comparingLong(bytesOf));
            for (long left = total; left > limit - limit / 4 && !folds.isEmpty(); ) {
                if (bytesOf.applyAsLong(folds.get(folds.size() - 1)) <= sparedBytes) {
                    break;
                }
                taken.add(folds.remove(folds.size() - 1));
                left -= bytesOf.applyAsLong(taken.get(taken.size() - 1));
            }
        }
        return taken;
    }
}
