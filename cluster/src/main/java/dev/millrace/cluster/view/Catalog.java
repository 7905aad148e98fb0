package dev.millrace.cluster.view;

import dev.millrace.records.Invariants;
import dev.millrace.records.Name;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The streams and queries. A dropped query stays until its results expire and the log is cut past its end. */
public final class Catalog {
    private final List<StreamInfo> streams = new ArrayList<>();
    private final Map<String, StreamInfo> streamsByKey = new HashMap<>();
    private final Long2ObjectLinkedOpenHashMap<QueryInfo> queries = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<String, List<QueryInfo>> livesByKey = new Object2ObjectOpenHashMap<>();
    private final PriorityQueue<QueryInfo> droppedByExpiry =
            new PriorityQueue<>(Comparator.comparingLong(Catalog::expiry).thenComparingLong(QueryInfo::id));

    /** By id, from 0. */
    public List<StreamInfo> streams() {
        return Collections.unmodifiableList(streams);
    }

    public StreamInfo stream(int id) {
        return streams.get(id);
    }

    public @Nullable StreamInfo stream(Name name) {
        return streamsByKey.get(name.key());
    }

    /** For a name from a URL. */
    public @Nullable StreamInfo findStream(String text) {
        return Name.find(streamsByKey, text);
    }

    /** In order of id. */
    public Collection<QueryInfo> queries() {
        return Collections.unmodifiableCollection(queries.values());
    }

    public @Nullable QueryInfo query(long id) {
        return queries.get(id);
    }

    public int liveQueryCount() {
        return queries.size() - droppedByExpiry.size();
    }

    /** The queries that have had this name, oldest first. */
    public List<QueryInfo> lives(Name name) {
        return livesByKey.getOrDefault(name.key(), List.of());
    }

    /** As {@link #lives}, for a name from a subscription. */
    public List<QueryInfo> findLives(String text) {
        return Objects.requireNonNullElse(Name.find(livesByKey, text), List.of());
    }

    void add(StreamInfo stream) {
        Invariants.check(stream.id() == streams.size(), "streams come in order of id");
        streams.add(stream);
        streamsByKey.put(stream.name().key(), stream);
    }

    /** Adds the query, or replaces the one with its id. */
    void put(QueryInfo query) {
        List<QueryInfo> lives = livesWithout(query);
        lives.add(query);
        livesByKey.put(query.name().key(), List.copyOf(lives));
        queries.put(query.id(), query);
        if (query.isDropped()) {
            droppedByExpiry.add(query);
        }
    }

    void forgetExpiredBy(long time) {
        while (!droppedByExpiry.isEmpty() && expiry(droppedByExpiry.element()) <= time) {
            QueryInfo query = droppedByExpiry.remove();
            queries.remove(query.id());
            List<QueryInfo> lives = livesWithout(query);
            if (lives.isEmpty()) {
                livesByKey.remove(query.name().key());
            } else {
                livesByKey.put(query.name().key(), List.copyOf(lives));
            }
        }
    }

    private List<QueryInfo> livesWithout(QueryInfo query) {
        List<QueryInfo> lives = new ArrayList<>(lives(query.name()));
        lives.removeIf(life -> life.id() == query.id());
        return lives;
    }

    private static long expiry(QueryInfo dropped) {
        return dropped.endsAt() + dropped.retentionMs();
    }
}
