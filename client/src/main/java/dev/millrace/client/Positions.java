package dev.millrace.client;

import dev.millrace.client.transport.Json;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** How far a subscription has got in each of its queries. Thread-safe. */
final class Positions {
    /** The position of a query that is followed from now, until a line says when that was. */
    private static final long UNKNOWN = Long.MIN_VALUE;

    private final List<String> names;
    private final Map<String, Integer> indexByName = new HashMap<>();
    private final long[] after;
    private final long[] noticesAfter;
    private final long[] lives;

    /** Those that the cursors came with, until a progress line gives one for all. */
    private final long[] firstWitnesses;

    private long witness = UNKNOWN;
    private final BitSet live = new BitSet();

    /** Those that have ended are still asked for, since a later query may take the name. The cluster may have forgotten these. */
    private final BitSet forgotten = new BitSet();

    /** The lines that have told of each name's ends since its last window. A node that is resumed on may send them again. */
    private final Map<Integer, Set<String>> endsTold = new HashMap<>();

    /** Those whose end only an earlier reply has told of. A node tells of it again, unless the name has had a later query since. */
    private final BitSet inDoubt = new BitSet();

    private final BitSet awaitingRaised = new BitSet();
    /** Of the present reply, as is the next. Neither moves a name that has ended, since its next query may begin at that end. */
    private long progress = UNKNOWN;

    private long noticeProgress = UNKNOWN;
    /** What earlier replies' progress still says of every name that is open. */
    private long earlierProgress = UNKNOWN;

    Positions(List<Cursor> cursors, Set<String> ended) {
        names = cursors.stream().map(Cursor::query).toList();
        after = timesOf(cursors, Cursor::after);
        noticesAfter = timesOf(cursors, Cursor::noticesAfter);
        lives = timesOf(cursors, Cursor::life);
        firstWitnesses = timesOf(cursors, Cursor::witness);

        for (int index = 0; index < names.size(); index++) {
            live.set(index, !ended.contains(names.get(index)));
            awaitingRaised.set(index, cursors.get(index).raised());
            if (indexByName.put(names.get(index), index) != null) {
                throw new MillraceException(ErrorCode.BAD_REQUEST, "query " + names.get(index) + " is given twice");
            }
        }
        // A node spells a name as its CREATE did, which may be in another case than the cursor's.
        for (int index = 0; index < names.size(); index++) {
            indexByName.putIfAbsent(Name.unquoted(names.get(index)).key(), index);
        }
    }

    int indexOf(String query) {
        Integer index = Name.find(indexByName, query);
        if (index == null) {
            throw Json.malformed("query " + query + " was not asked for");
        }
        return index;
    }

    int size() {
        return names.size();
    }

    String name(int index) {
        return names.get(index);
    }

    synchronized boolean isNew(int index, long windowEnd) {
        return windowEnd > position(index);
    }

    synchronized void onWindowHandled(int index, long windowEnd) {
        after[index] = windowEnd;
        awaitingRaised.clear(index);
        if (!live.get(index) || !endsTold.isEmpty()) {
            goOn(index);
            endsTold.remove(index);
        }
    }

    /** The name has a later query than any whose end has been told. */
    synchronized void goOn(int index) {
        if (!live.get(index)) {
            earlierProgress = Math.min(earlierProgress, after[index]);
        }
        live.set(index);
        inDoubt.clear(index);
        forgotten.clear(index);
    }

    synchronized void skipThrough(int index, long windowEnd) {
        after[index] = Math.max(after[index], windowEnd);
    }

    synchronized boolean isNewNotice(int index, long at) {
        return at > noticePosition(index);
    }

    synchronized void skipNoticesThrough(int index, long at) {
        noticesAfter[index] = Math.max(noticesAfter[index], at);
    }

    synchronized void onNoticeProgress(long time) {
        noticeProgress = Math.max(noticeProgress, time);
    }

    /** A node gives one only once it has checked those that it was sent. */
    synchronized void onWitness(long heardOf) {
        witness = Math.max(witness, heardOf);
    }

    synchronized void onLife(int index, long startsAt) {
        lives[index] = startsAt;
    }

    synchronized long progress() {
        return Math.max(earlierProgress, progress);
    }

    /** Returns whether this is further than before. */
    synchronized boolean onProgress(long time) {
        boolean further = time > progress();
        progress = Math.max(progress, time);
        return further;
    }

    /** Returns whether this end is news. A query that has stopped does not end again when it is dropped. */
    synchronized boolean end(int index, String line, boolean goesOn) {
        boolean isNews =
                endsTold.computeIfAbsent(index, unused -> new HashSet<>()).add(line) && isOpen(index);
        settle(index);
        live.set(index, goesOn);
        inDoubt.clear(index);
        return isNews;
    }

    /** For a refusal of an unknown name, which may be any of those that have ended. Returns whether to ask again. */
    synchronized boolean forgetEnded() {
        int before = forgotten.cardinality();
        forgotten.set(0, names.size());
        forgotten.andNot(live);
        inDoubt.clear();
        return forgotten.cardinality() > before;
    }

    synchronized boolean isForgotten(int index) {
        return forgotten.get(index);
    }

    /** Gives what to ask a node for, by index. */
    synchronized List<Cursor> resume() {
        IntStream.range(0, names.size()).forEach(this::settle);
        earlierProgress = progress();
        progress = UNKNOWN;
        noticeProgress = UNKNOWN;
        inDoubt.set(0, names.size());
        inDoubt.andNot(live);
        inDoubt.andNot(forgotten);
        return IntStream.range(0, names.size()).mapToObj(this::cursor).toList();
    }

    synchronized boolean allEnded() {
        return live.isEmpty() && inDoubt.isEmpty();
    }

    synchronized List<Cursor> cursors() {
        return IntStream.range(0, names.size())
                .filter(this::isOpen)
                .mapToObj(this::cursor)
                .toList();
    }

    private long position(int index) {
        return isOpen(index) ? Math.max(after[index], progress) : after[index];
    }

    private long noticePosition(int index) {
        return isOpen(index) ? Math.max(noticesAfter[index], noticeProgress) : noticesAfter[index];
    }

    /** Puts the progress into a name's own positions, before it ceases to speak for them. */
    private void settle(int index) {
        after[index] = position(index);
        noticesAfter[index] = noticePosition(index);
    }

    private boolean isOpen(int index) {
        return live.get(index) || inDoubt.get(index);
    }

    synchronized Cursor cursor(int index) {
        return placeOf(index).withWitness(ifKnown(witness == UNKNOWN ? firstWitnesses[index] : witness));
    }

    private Cursor placeOf(int index) {
        if (awaitingRaised.get(index) && !forgotten.get(index)) {
            return new Cursor(
                    names.get(index), OptionalLong.empty(), true, ifKnown(noticesAfter[index]), OptionalLong.empty());
        }
        return new Cursor(
                names.get(index),
                ifKnown(position(index)),
                false,
                ifKnown(noticePosition(index)),
                ifKnown(lives[index]));
    }

    private static long[] timesOf(List<Cursor> cursors, Function<Cursor, OptionalLong> field) {
        return cursors.stream()
                .mapToLong(cursor -> field.apply(cursor).orElse(UNKNOWN))
                .toArray();
    }

    private static OptionalLong ifKnown(long time) {
        return time == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(time);
    }
}
