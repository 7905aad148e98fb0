package dev.millrace.cluster.view;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/** When each query with a backfill was created. Its {@link QueryInfo#startsAt} is earlier, so that says nothing of what it is older than. */
public final class Backdated implements ViewPart {
    private final ClusterView view;

    /** By id. It is replaced whenever it changes. */
    private Map<Long, Long> createdAt = Map.of();

    Backdated(ClusterView view) {
        this.view = view;
    }

    /** The time of its CREATE, or its start if that was before level 10. */
    public long createdAt(QueryInfo life) {
        return creations().applyAsLong(life);
    }

    /** The same as it stands now, for any thread. */
    public ToLongFunction<QueryInfo> creations() {
        Map<Long, Long> now = createdAt;
        return life -> now.getOrDefault(life.id(), life.startsAt());
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(
                Change.QueriesBackdated.class,
                made -> change(all -> made.queryIds().forEach(id -> all.put(id, made.createdAt()))));
        changes.on(Change.QueryCreated.class, created -> passOn(created.query()));
        changes.on(Change.QueriesExpired.class, expired -> {
            if (Arrays.stream(expired.queryIds()).anyMatch(createdAt::containsKey)) {
                change(all -> Arrays.stream(expired.queryIds()).forEach(all::remove));
            }
        });
    }

    private void passOn(QueryInfo heir) {
        if (!createdAt.isEmpty() && heir.isMove()) {
            view.catalog().lives(heir.name()).stream()
                    .filter(life -> life.startsAt() == heir.startsAt() && createdAt.containsKey(life.id()))
                    .findAny()
                    .ifPresent(life -> change(all -> all.put(heir.id(), createdAt(life))));
        }
    }

    private void change(Consumer<Map<Long, Long>> edit) {
        Map<Long, Long> next = new HashMap<>(createdAt);
        edit.accept(next);
        createdAt = next;
    }

    @Override
    public void snapshot(List<Change> changes) {
        Map<Long, TreeSet<Long>> idsByTime = new TreeMap<>();
        createdAt.forEach((id, time) ->
                idsByTime.computeIfAbsent(time, any -> new TreeSet<>()).add(id));
        idsByTime.forEach((time, ids) -> changes.add(new Change.QueriesBackdated(time, List.copyOf(ids))));
    }

    @Override
    public void clear() {
        createdAt = Map.of();
    }
}
