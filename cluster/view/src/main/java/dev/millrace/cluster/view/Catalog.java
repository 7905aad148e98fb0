package dev.millrace.cluster.view;

import dev.millrace.engine.Twin;
import dev.millrace.engine.time.Gap;
import dev.millrace.records.Invariants;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The streams and queries. A dropped query stays until its results expire and the log is cut past its end. It is
 * then among the {@link ExpiredLives} for a while. A name's lives go oldest first, so those that remain have no gap.
 */
public final class Catalog {
    private record Expiry(long runningTime, QueryInfo query) {}

    private static final Name FORGOTTEN = Name.internal("forgotten");
    private static final Schema NO_COLUMNS = new Schema(List.of(), false);

    private final Int2ObjectLinkedOpenHashMap<StreamInfo> streams = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<String, StreamInfo> streamsByKey = new LinkedHashMap<>();
    private final IntSet liveStreamIds = new IntOpenHashSet();
    private final Map<String, Integer> droppedStreamsByKey = new HashMap<>();
    private final Long2ObjectLinkedOpenHashMap<QueryInfo> queries = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Integer, LongSet> queryIdsByStream = new HashMap<>();
    private final Map<String, List<QueryInfo>> livesByKey = new ConcurrentHashMap<>();
    private final NavigableSet<Expiry> droppedByExpiry = new TreeSet<>(Comparator.comparingLong(Expiry::runningTime)
            .thenComparingLong(expiry -> expiry.query().id()));
    private final Map<Long, Expiry> expiriesById = new HashMap<>();
    private final ForgottenLives forgotten = new ForgottenLives();
    private final LastEnds lastEnds = new LastEnds();
    private final ExpiredJoins expiredJoins = new ExpiredJoins();
    private final ExpiredLives expired = new ExpiredLives(life -> forgotten.add(life, lastEnds.forget(life.id())));
    private RunningTime running = RunningTime.UNBROKEN;

    private final Map<String, QueryInfo> understudiesByKey = new LinkedHashMap<>();
    private final Map<Integer, TableInfo> tables = new LinkedHashMap<>();
    private final Map<List<String>, WeakReference<List<String>>> columnLists = new WeakHashMap<>();
    private final Map<Long, Change.QueryStopped> stops = new TreeMap<>();
    private final Map<Long, Change.ReaderEnded> readerEnds = new TreeMap<>();
    private final ReplacedRules replacedRules = new ReplacedRules();
    /** How many live streams have each {@link Patience}. */
    private final NavigableMap<Long, Integer> patiences = new TreeMap<>();

    private int derivedEver;
    private final AlarmCounts alarmCounts = new AlarmCounts(queries.values());
    private int liveQueryCount;
    private long queryVersion;
    private int liveAlarmCount;
    private long queryBytes;
    private long streamBytes;
    private long droppedBytes;

    /** In order of id. Dropped ones are among them until they are forgotten. */
    public Collection<StreamInfo> streams() {
        return Collections.unmodifiableCollection(streams.values());
    }

    /** The newest stream is never forgotten, so it keeps the count. */
    public int nextStreamId() {
        return streams.isEmpty() ? 0 : streams.lastIntKey() + 1;
    }

    /** In order of id. */
    public Collection<StreamInfo> liveStreams() {
        return Collections.unmodifiableCollection(streamsByKey.values());
    }

    /** Of use only while no stream has been forgotten. */
    public int derivedEver() {
        return derivedEver;
    }

    public boolean isLive(StreamInfo stream) {
        return isLive(stream.id());
    }

    /** The id may be one that this view has yet to hear of. */
    public boolean isLive(int streamId) {
        return liveStreamIds.contains(streamId);
    }

    public boolean hasDroppedStream(Name name) {
        return droppedStreamsByKey.containsKey(name.key());
    }

    /** Old ticks may name one that has been forgotten. It has no columns, and its records have expired. */
    public StreamInfo stream(int id) {
        StreamInfo kept = streams.get(id);
        if (kept != null) {
            return kept;
        }
        Objects.checkIndex(id, nextStreamId());
        return new StreamInfo(id, FORGOTTEN, NO_COLUMNS, 0, 0);
    }

    public @Nullable StreamInfo stream(Name name) {
        return streamsByKey.get(name.key());
    }

    /** For a name from a URL. */
    public @Nullable StreamInfo findStream(String text) {
        return Name.find(streamsByKey, text);
    }

    /** In order of id, with those that were dropped lately. */
    public Collection<TableInfo> tables() {
        return Collections.unmodifiableCollection(tables.values());
    }

    public @Nullable TableInfo table(int id) {
        return tables.get(id);
    }

    /** In order of id. */
    public Collection<QueryInfo> queries() {
        return Collections.unmodifiableCollection(queries.values());
    }

    /** Those of them that read the stream, in the same order, without a look at the others. */
    public Stream<QueryInfo> queriesOn(int streamId) {
        return queryIdsByStream
                .getOrDefault(streamId, LongSet.of())
                .longStream()
                .mapToObj(queries::get);
    }

    /** Those of {@link #queries}, and the expired lives that are remembered, in order of id. */
    public Stream<QueryInfo> rememberedQueries() {
        return inOrderOfId(expired.all(), queries.values());
    }

    /** The same, for any thread to list later. It copies a few arrays, and looks at no query. */
    Supplier<Stream<QueryInfo>> captureRememberedQueries() {
        Collection<QueryInfo> expiredNow = List.copyOf(expired.all());
        Collection<QueryInfo> keptNow = queries.clone().values();
        return () -> inOrderOfId(expiredNow, keptNow);
    }

    private static Stream<QueryInfo> inOrderOfId(Collection<QueryInfo> some, Collection<QueryInfo> others) {
        return Stream.concat(some.stream(), others.stream()).sorted(Comparator.comparingLong(QueryInfo::id));
    }

    /** It may have expired, or be a {@link Twin}. */
    public @Nullable QueryInfo query(long id) {
        if (Twin.isTwin(id)) {
            QueryInfo query = query(Twin.queryOf(id));
            return query == null ? null : query.twin();
        }
        QueryInfo kept = queries.get(id);
        return kept != null ? kept : expired.withId(id);
    }

    /** Whether it reads results, and not a stream of records. */
    public boolean isReader(QueryInfo query) {
        StreamInfo stream = streams.get(query.registration().streamId());
        return stream != null && stream.schema().isDerived();
    }

    public boolean hasExpired(QueryInfo query) {
        return !queries.containsKey(Twin.queryOf(query.id()));
    }

    /** The {@link Charges} for its streams and {@link #queries}. */
    public long bytes() {
        return streamBytes + queryBytes + replacedRules.bytes();
    }

    /** The part of {@link #bytes} that is for dropped queries and streams. */
    public long droppedBytes() {
        return droppedBytes;
    }

    private void charge(@Nullable QueryInfo query, int sign) {
        long bytes = query == null ? 0 : sign * Charges.of(query);
        queryBytes += bytes;
        droppedBytes += query != null && query.isDropped() ? bytes : 0;
    }

    /** Changes whenever a query is created, replaced, moved, stopped or dropped. It is not the same on every node. */
    public long queryVersion() {
        return queryVersion;
    }

    public ReplacedRules replacedRules() {
        return replacedRules;
    }

    public int liveQueryCount() {
        return liveQueryCount;
    }

    /** Null unless the log has stopped this registration. A stop is kept as long as the registration. */
    public Change.@Nullable QueryStopped stop(long queryId) {
        return stops.get(Twin.queryOf(queryId));
    }

    /** In order of id, with those of registrations that have since been dropped or replaced. */
    public Collection<Change.QueryStopped> stops() {
        return Collections.unmodifiableCollection(stops.values());
    }

    /** Null unless it read results, and has been dropped or stopped. It is kept as long as the registration. */
    public Change.@Nullable ReaderEnded readerEnd(long queryId) {
        return readerEnds.get(queryId);
    }

    Collection<Change.ReaderEnded> readerEnds() {
        return readerEnds.values();
    }

    /** The {@code ends_at} that users are told of a dropped query. A reader's windows may have been on their way up. */
    public long toldEnd(QueryInfo query) {
        Change.ReaderEnded ended = readerEnds.get(query.id());
        return ended == null ? query.endsAt() : Math.min(query.endsAt(), ended.endsAt());
    }

    /** Nothing is folded or windowed for the registration past this time, because it was dropped or stopped. */
    public long worksUntil(QueryInfo query) {
        Change.QueryStopped stopped = stop(query.id());
        return stopped == null ? query.endsAt() : Math.min(query.endsAt(), stopped.time());
    }

    /** The time of the tick in which it took over. A handover that is backdated gives windows from earlier. Empty if there has been none. */
    public OptionalLong tookOverAt(QueryInfo heir) {
        return !heir.registration().takesOver() || heir.isUnderstudy()
                ? OptionalLong.empty()
                : OptionalLong.of(lives(heir.name()).stream()
                        .filter(life -> life.id() < heir.id())
                        .mapToLong(QueryInfo::endsAt)
                        .reduce(heir.givesAfter(), Math::max));
    }

    /** The stops of the queries and replacements that are neither dropped nor started again. */
    public Stream<Change.QueryStopped> standingStops() {
        return stops.values().stream()
                .filter(stopped -> !queries.get(stopped.queryId()).isDropped());
    }

    /** The registrations that are waiting to take over from a live query, in order of id. */
    public Collection<QueryInfo> understudies() {
        return Collections.unmodifiableCollection(understudiesByKey.values());
    }

    public @Nullable QueryInfo understudy(Name name) {
        return understudiesByKey.get(name.key());
    }

    /** Whether this is what a live query's name was last defined as: its replacement if one waits, or else its life. */
    public boolean isNewestDefinition(QueryInfo query) {
        if (query.isDropped() || query.isUnderstudy()) {
            return !query.isDropped() && query.isReplacement();
        }
        QueryInfo understudy = understudiesByKey.isEmpty() ? null : understudy(query.name());
        return understudy == null || !understudy.isReplacement();
    }

    /** Null unless the name is live. */
    public @Nullable QueryInfo newestDefinition(Name name) {
        return Stream.concat(lives(name).stream(), Stream.ofNullable(understudy(name)))
                .filter(this::isNewestDefinition)
                .findAny()
                .orElse(null);
    }

    /** The registrations that have given windows under this name, oldest first. Unlike the rest, it is safe from any thread. */
    public List<QueryInfo> lives(Name name) {
        return livesByKey.getOrDefault(name.key(), List.of());
    }

    /** The last of each name's {@link #lives}, in no order. It too is safe from any thread. */
    public Stream<QueryInfo> newestLives() {
        return livesByKey.values().stream().filter(lives -> !lives.isEmpty()).map(lives -> lives.get(lives.size() - 1));
    }

    /** As {@link #lives}, after any expired ones that are remembered. */
    public List<QueryInfo> rememberedLives(Name name) {
        List<QueryInfo> earlier = expired.named(name);
        return earlier.isEmpty()
                ? lives(name)
                : Stream.concat(earlier.stream(), lives(name).stream()).toList();
    }

    /** As {@link #lives}, for a name from a subscription. */
    public List<QueryInfo> findLives(String text) {
        return Objects.requireNonNullElse(Name.find(livesByKey, text), List.of());
    }

    /** Whether {@link #findLives} takes this query's name, as it was written, for another's that was written in quotes. */
    public boolean isShadowed(Name query) {
        return !query.written().equals(query.key()) && livesByKey.containsKey(query.written());
    }

    /** The text by which {@link #findLives} finds this query. */
    public String spellingOf(Name query) {
        return isShadowed(query) ? query.key() : query.written();
    }

    /** No life of this name that has been forgotten has a window that ends after this. */
    public long forgottenThrough(Name name) {
        return forgotten.through(name);
    }

    public LastEnds lastEnds() {
        return lastEnds;
    }

    ExpiredJoins expiredJoins() {
        return expiredJoins;
    }

    ForgottenLives forgotten() {
        return forgotten;
    }

    void add(StreamInfo stream) {
        Invariants.check(stream.id() >= nextStreamId(), "streams come in order of id");
        derivedEver += stream.schema().isDerived() ? 1 : 0;
        streams.put(stream.id(), stream);
        streamBytes += Charges.of(stream.schema());
        putLive(stream);
    }

    void alter(Change.StreamAltered change) {
        StreamInfo stream = streams.get(change.streamId()).withSchema(change.schema());
        streamBytes += Charges.of(stream.schema())
                - Charges.of(streams.put(stream.id(), stream).schema());
        putLive(stream);
    }

    private void putLive(StreamInfo stream) {
        countLive(streamsByKey.put(stream.name().key(), stream), -1);
        countLive(stream, 1);
    }

    private void countLive(@Nullable StreamInfo stream, int change) {
        if (stream != null) {
            if (change > 0) {
                liveStreamIds.add(stream.id());
            } else {
                liveStreamIds.remove(stream.id());
            }
            patiences.merge(Patience.of(stream), change, (count, more) -> count + more == 0 ? null : count + more);
        }
    }

    long leastPatienceMs() {
        return patiences.isEmpty() ? Patience.MOST_MS : patiences.firstKey();
    }

    /** In a snapshot, it may be of a stream that has been dropped since. */
    void alter(Change.RetentionChanged change) {
        StreamInfo stream = streams.get(change.streamId()).withRetention(change.retentionMs());
        streams.put(stream.id(), stream);
        if (isLive(stream)) {
            streamsByKey.put(stream.name().key(), stream);
        }
    }

    void dropStream(int id) {
        String key = streams.get(id).name().key();
        countLive(streamsByKey.remove(key), -1);
        droppedStreamsByKey.merge(key, 1, Integer::sum);
        droppedBytes += Charges.of(streams.get(id).schema());
    }

    /** Returns false, having done nothing, unless the stream is dropped, kept, and not the newest. */
    boolean forgetStream(int id) {
        StreamInfo stream = streams.get(id);
        if (stream == null || isLive(stream) || id == streams.lastIntKey()) {
            return false;
        }
        streams.remove(id);
        droppedStreamsByKey.computeIfPresent(stream.name().key(), (key, count) -> count == 1 ? null : count - 1);
        streamBytes -= Charges.of(stream.schema());
        droppedBytes -= Charges.of(stream.schema());
        return true;
    }

    /** The dropped streams that no table, and no query that is remembered, refers to. Nothing can come to refer to one. */
    public Set<Integer> unusedStreams() {
        Set<Integer> unused = new TreeSet<>();
        streams.values().stream().filter(stream -> !isLive(stream)).forEach(stream -> unused.add(stream.id()));
        unused.remove(nextStreamId() - 1);
        unused.removeAll(tables.keySet());
        Stream.concat(expired.all().stream(), queries.values().stream())
                .forEach(query -> unused.remove(query.registration().streamId()));
        for (Change.ReaderEnded ended : readerEnds.values()) {
            for (WindowClock clock : ended.roots().all()) {
                if (clock.leader() instanceof WindowClock.OfData data) {
                    unused.remove(data.streamId());
                } else if (clock.leader() instanceof WindowClock.Held held) {
                    unused.remove(held.streamId());
                }
            }
        }
        return unused;
    }

    /** Otherwise the cut could never pass a table whose every copy is gone. A staged one stays while its table does, which may have yet to take its rows. */
    void giveUpDroppedTables() {
        tables.replaceAll((id, table) -> Staging.isStaged(stream(id)) && isLive(Staging.targetOf(stream(id)))
                ? table
                : table.givenUpIfDropped());
    }

    void put(TableInfo table) {
        tables.put(table.id(), table);
    }

    /** Adds the query, or replaces the one with its id. */
    void put(QueryInfo given) {
        QueryInfo query = given.withColumnNames(shared(given.columnNames()));
        QueryInfo before = queries.put(query.id(), query);
        queryIdsByStream
                .computeIfAbsent(query.registration().streamId(), id -> new LongLinkedOpenHashSet(1))
                .add(query.id());
        queryVersion++;
        charge(query, 1);
        charge(before, -1);
        liveQueryCount += countIfLive(query) - countIfLive(before);
        liveAlarmCount += countIfLiveAlarm(query) - countIfLiveAlarm(before);
        alarmCounts.replace(before, query);
        String key = query.name().key();
        understudiesByKey.remove(key, before);
        if (!query.isUnderstudy()) {
            List<QueryInfo> lives = new ArrayList<>(lives(query.name()));
            lives.remove(before);
            lives.add(query);
            lives.sort(Comparator.comparingLong(QueryInfo::id));
            livesByKey.put(key, List.copyOf(lives));
        } else if (!query.isDropped()) {
            understudiesByKey.put(key, query);
        }
        if (query.isDropped() && query.ending() != QueryInfo.Ending.MOVED) {
            awaitExpiry(query);
        }
    }

    /** Does nothing if the life has expired, or has such a retention already. */
    void lengthen(long queryId, long retentionMs) {
        QueryInfo life = queries.get(queryId);
        if (life != null && life.retentionMs() < retentionMs) {
            put(life.withRetention(retentionMs));
        }
    }

    public AlarmCounts alarmCounts() {
        return alarmCounts;
    }

    boolean hasAlarms() {
        return liveAlarmCount > 0;
    }

    private static int countIfLiveAlarm(@Nullable QueryInfo query) {
        return query != null && query.registration().isAlarm() && !query.isDropped() ? 1 : 0;
    }

    void put(Change.QueryStopped stopped) {
        stops.put(stopped.queryId(), stopped);
        queryVersion++;
    }

    void put(Change.ReaderEnded ended) {
        readerEnds.put(ended.queryId(), ended);
    }

    void put(Change.RuleReplaced rule) {
        replacedRules.add(rule);
        queryVersion++;
    }

    void handOver(Change.QueryHandedOver handover, ClusterView view) {
        QueryInfo understudy = queries.get(handover.understudyId());
        put(queries.get(handover.queryId()).handedOverTo(understudy));
        put(understudy.takingOverAt(handover.time(), view));
    }

    RunningTime running() {
        return running;
    }

    /** A query may end within the skip or after it, so expiries are worked out again, as they would be from a snapshot. */
    void leaveUncounted(Gap skip) {
        running = running.without(skip);
        List<QueryInfo> dropped = droppedByExpiry.stream()
                .map(Expiry::query)
                .filter(query -> !hasExpired(query))
                .toList();
        droppedByExpiry.clear();
        dropped.forEach(this::awaitExpiry);
    }

    /** The first few dropped queries that may expire once the log is cut at this time. */
    public long[] dueToExpireBy(long time, Predicate<QueryInfo> isNeeded, int most) {
        return droppedByExpiry.stream()
                .takeWhile(expiry -> expiry.runningTime() <= running.at(time))
                .map(Expiry::query)
                .filter(query -> !hasExpired(query) && !isNeeded.test(query))
                .limit(most)
                .mapToLong(QueryInfo::id)
                .toArray();
    }

    void expire(long[] queryIds, boolean keepsJoins) {
        for (long id : queryIds) {
            QueryInfo query = queries.get(id);
            if (query != null) {
                expire(query, keepsJoins);
            }
        }
    }

    Change.QueriesExpired expiredSnapshot() {
        return new Change.QueriesExpired(
                expired.all().stream().mapToLong(QueryInfo::id).toArray());
    }

    void forgetTablesDroppedBy(IntToLongFunction cutOfTable) {
        tables.values().removeIf(table -> table.droppedAt() <= cutOfTable.applyAsLong(table.id()));
    }

    /** A registration that moved stays as long as its heir, so that a reader can learn what was deleted. */
    private void expire(QueryInfo query, boolean keepsJoins) {
        remove(query.id());
        if (query.isUnderstudy()) {
            lastEnds.forget(query.id());
            return;
        }
        List<QueryInfo> lives = new ArrayList<>();
        for (QueryInfo life : lives(query.name())) {
            if (life.startsAt() == query.startsAt() && life.id() <= query.id()) {
                remove(life.id());
                expired.add(life);
                if (keepsJoins) {
                    expiredJoins.add(life);
                }
            } else {
                lives.add(life);
            }
        }
        if (lives.isEmpty()) {
            livesByKey.remove(query.name().key());
        } else {
            livesByKey.put(query.name().key(), List.copyOf(lives));
        }
    }

    private void remove(long queryId) {
        QueryInfo removed = queries.remove(queryId);
        if (removed != null) {
            queryIdsByStream.computeIfPresent(
                    removed.registration().streamId(), (id, ids) -> ids.remove(queryId) && ids.isEmpty() ? null : ids);
        }
        charge(removed, -1);
        stops.remove(queryId);
        readerEnds.remove(queryId);
        Optional.ofNullable(expiriesById.remove(queryId)).ifPresent(droppedByExpiry::remove);
    }

    /** Thousands of queries have the same columns. One list for them all stays in the cache while results are written. */
    private List<String> shared(List<String> columnNames) {
        return Objects.requireNonNullElse(
                columnLists.computeIfAbsent(columnNames, WeakReference::new).get(), columnNames);
    }

    private static int countIfLive(@Nullable QueryInfo query) {
        return query == null || query.isDropped() || query.isUnderstudy() ? 0 : 1;
    }

    private void awaitExpiry(QueryInfo dropped) {
        Expiry expiry = new Expiry(expiry(dropped), dropped);
        Optional.ofNullable(expiriesById.put(dropped.id(), expiry)).ifPresent(droppedByExpiry::remove);
        droppedByExpiry.add(expiry);
    }

    private long expiry(QueryInfo dropped) {
        return lives(dropped.name()).stream()
                .filter(life -> life.id() < dropped.id() && life.isDropped())
                .mapToLong(life -> running.at(life.endsAt()) + life.retentionMs())
                .reduce(running.at(dropped.endsAt()) + dropped.retentionMs(), Math::max);
    }
}
