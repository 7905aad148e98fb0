package dev.millrace.engine.window;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.WindowShard;
import dev.millrace.engine.group.SharedPanes;
import dev.millrace.engine.sharing.PartialEntry;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the entries of a shard's partials to their folds. */
final class Merging {
    /** The body of an entry that names a query which started inside the epoch. Earlier rows may yet come, so it waits for the end. */
    private record Waiting(StandingQuery query, Bytes body) {}

    private final Folds folds;
    private final Results results;
    private final Room room;
    private final KeyRange keys;
    private final boolean hasAllKeys;
    private final QueryRun run = new QueryRun();
    private final int[] places = new int[QueryRun.LENGTH];
    private final List<Waiting> waiting = new ArrayList<>();

    /** The folds that may be past a fixed limit at the end of this epoch. */
    private final Set<FoldState> unsettled = new LinkedHashSet<>();

    /** Made for the first alarm on records. */
    private @Nullable QuietAlarms quietAlarms;

    private Consumer<PartialEntry> otherEntries = entry -> {};

    /** Of the latest partial. */
    private long epochStart = Long.MIN_VALUE;

    Merging(Folds folds, Results results, KeyRange keys) {
        this.folds = folds;
        this.results = results;
        this.keys = keys;
        room = results.room;
        hasAllKeys = keys.isAll();
    }

    void passOtherEntriesTo(Consumer<PartialEntry> action) {
        otherEntries = action;
    }

    void expectAlarmsOnRecords() {
        quietAlarms = quietAlarms == null ? new QuietAlarms() : quietAlarms;
    }

    /** Carries out a change to the fold's queries or to their rules. */
    void change(FoldState fold, Runnable change) {
        if (quietAlarms != null) {
            quietAlarms.unwatch(fold, this::mergeHeld);
        }
        change.run();
        if (quietAlarms != null) {
            quietAlarms.watch(fold);
        }
    }

    /** Hands on what is held of an earlier epoch than this one. */
    void beginEpoch(long start) {
        if (start != epochStart) {
            endTick();
        }
        epochStart = start;
    }

    void merge(Bytes partial) {
        // New arrays, since storing a reference in an old one costs a fence.
        PartialEntry[] entries = new PartialEntry[QueryRun.LENGTH];
        StandingQuery[] queries = new StandingQuery[QueryRun.LENGTH];
        for (ByteReader in = new ByteReader(partial); in.remaining() > 0; ) {
            int read = 0;
            while (read < entries.length && in.remaining() > 0) {
                entries[read++] = PartialEntry.read(in);
            }
            read = quietAlarms == null ? read : quietAlarms.hold(entries, read, epochStart);
            read = folds.commons.places.isEmpty() ? read : mergeByPlace(entries, read);
            int count = 0;
            for (int i = 0; i < read; i++) {
                entries[count] = entries[i];
                queries[count] = folds.queries.get(entries[i].queryId());
                if (queries[count] == null) {
                    otherEntries.accept(entries[i]);
                } else {
                    count++;
                }
            }
            run.warmForMerge(queries, count);
            for (int i = 0; i < count; i++) {
                merge(hasAllKeys ? entries[i] : entries[i].within(keys), queries[i]);
            }
        }
    }

    /** Follows an advance. */
    void onClosed() {
        if (quietAlarms != null) {
            quietAlarms.reviewStirred();
        }
    }

    /** Whether {@link #endEpoch} has anything to do. */
    boolean isUnsettled() {
        return !waiting.isEmpty() || !unsettled.isEmpty() || (quietAlarms != null && quietAlarms.isHolding());
    }

    void endEpoch(boolean hasFixedLimits) {
        endTick();
        waiting.sort(Comparator.comparingLong(next -> next.query.startsAt));
        for (Waiting next : waiting) {
            next.query.fold.charge(-next.body.length(), room);
            mergeInOrder(next.body, next.query, next.query.startsAt);
        }
        waiting.clear();
        for (FoldState fold : unsettled) {
            fold.endEpoch(results, hasFixedLimits);
            fold.queries.stream().filter(query -> query.stopped).forEach(folds::unschedule);
        }
        unsettled.clear();
    }

    /** Merges the entries that have one of the {@link PaneCommons#places}. Moves the others to the front, and returns their number. */
    private int mergeByPlace(PartialEntry[] entries, int count) {
        SharedPanes shared = folds.commons.shared;
        for (int i = 0; i < count; i++) {
            places[i] = folds.commons.places.get(entries[i].queryId());
        }
        shared.warm(places.clone(), count);
        int others = 0;
        for (int i = 0; i < count; i++) {
            if (places[i] == SharedPanes.NOWHERE
                    || entries[i].faults() > 0
                    || entries[i].body().length() == 0) {
                entries[others++] = entries[i];
            } else {
                ByteReader body = new ByteReader(entries[i].body());
                // Its layout.
                body.getBytes();
                room.takeInHand(entries[i].queryId());
                shared.merge(places[i], body, epochStart, Long.MIN_VALUE);
                room.putDown();
            }
        }
        return others;
    }

    /** For a tick that comes in parts. Whether a row changes nothing is not known until the earlier ones have come. */
    void holdNoMore() {
        if (quietAlarms != null) {
            quietAlarms.interrupt(epochStart, this::mergeHeld);
        }
    }

    private void endTick() {
        if (quietAlarms != null) {
            quietAlarms.endTick(this::mergeHeld);
        }
    }

    private void mergeHeld(PartialEntry entry) {
        merge(entry, folds.queries.get(entry.queryId()));
    }

    private void merge(PartialEntry entry, StandingQuery named) {
        FoldState fold = named.fold;
        long time = Math.max(epochStart, named.startsAt);
        if (entry.faults() > 0 && keys.isFirst()) {
            for (StandingQuery query : fold.queries) {
                results.addFaults(query, query.startsAt <= time ? entry.faults() : 0);
            }
        }
        if (entry.body().length() == 0) {
            return;
        }
        fold.work += entry.body().length() / WindowShard.MERGED_BYTES_PER_UNIT;
        if (fold.wokenFor != time) {
            fold.wokenFor = time;
            folds.wake(fold, time);
        }
        if (time == epochStart) {
            mergeInOrder(entry.body(), named, time);
        } else if (fold.scheduledCount > 0) {
            waiting.add(new Waiting(named, Bytes.of(entry.body().toArray())));
            fold.charge(entry.body().length(), room);
        }
        room.check();
    }

    /** Follows the shedding of some queries. */
    void dropUnwanted() {
        waiting.removeIf(next -> {
            boolean unwanted = next.query.fold.scheduledCount == 0;
            next.query.fold.charge(unwanted ? -next.body.length() : 0, room);
            return unwanted;
        });
    }

    private void mergeInOrder(Bytes body, StandingQuery named, long time) {
        FoldState fold = named.fold;
        room.takeInHand(named.id);
        if (fold.scheduledCount > 0 && fold.merge(body, time, named)) {
            unsettled.add(fold);
        }
        room.putDown();
        fold.recount(room);
    }
}
