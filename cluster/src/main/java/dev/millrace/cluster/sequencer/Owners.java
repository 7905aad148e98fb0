package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Role;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which user each live query belongs to. One that was made without a token is the administrators' alone. Subqueries and derived streams are nobody's: they go only with their last reader. */
public final class Owners {
    public record Ownership(String queryKey, String user) {}

    private final Map<String, String> usersByQueryKey = new LinkedHashMap<>();

    /**
     * Judges a request by its effects, so that no statement can end another's query in a roundabout way.
     *
     * @throws MillraceException having changed nothing, if the changes touch a query that the caller may not
     */
    public void admit(Caller caller, List<Change> changes, ClusterView view) {
        judge(caller, changes, view).run();
    }

    /** Throws as {@link #admit} does, and leaves the rest of that to be run. */
    Runnable judge(Caller caller, List<Change> changes, ClusterView view) {
        Catalog catalog = view.catalog();
        List<String> droppedKeys = new ArrayList<>();
        Set<Integer> derivedIds = new HashSet<>();
        Set<Integer> cutOff = changes.stream()
                .flatMap(change ->
                        change instanceof Change.StreamDropped dropped && isDerived(dropped.streamId(), catalog)
                                ? Stream.of(dropped.streamId())
                                : Stream.empty())
                .collect(Collectors.toSet());
        Map<Long, String> createdKeys = new LinkedHashMap<>();
        for (Change change : changes) {
            if (change instanceof Change.StreamDerived derived) {
                derivedIds.add(derived.stream().streamId());
            } else if (change instanceof Change.StreamDropped dropped) {
                if (!derivedIds.contains(dropped.streamId()) && !isDerived(dropped.streamId(), catalog)) {
                    caller.require(Role.ADMIN);
                }
            } else if (change instanceof Change.QueryCreated created
                    && caller.isNamed()
                    && !created.query().name().isInternal()) {
                if (created.query().isUnderstudy() && isLive(created.query().name(), catalog)) {
                    requireOwner(caller, created.query().name());
                }
                createdKeys.put(created.query().id(), created.query().name().key());
            } else if (change instanceof Change.RuleReplaced rule) {
                Optional.ofNullable(catalog.query(rule.queryId()))
                        .ifPresent(alarm -> requireOwner(caller, alarm.name()));
            } else if (change instanceof Change.AlarmHandled handled
                    && handled.action().kind() == AlarmAction.Kind.CLEAR) {
                // Only clearing changes what its subscribers get.
                Optional.ofNullable(catalog.query(handled.queryId()))
                        .ifPresent(alarm -> requireOwner(caller, alarm.name()));
            } else if (change instanceof Change.ResultsPurged purged) {
                // A name's earlier lives may have been somebody else's.
                QueryInfo life = Objects.requireNonNull(catalog.query(purged.queryId()));
                if (life.isDropped() && life.ending() == QueryInfo.Ending.DROPPED) {
                    caller.require(Role.ADMIN);
                }
                requireOwner(caller, life.name());
            } else if (change instanceof Change.QueryDropped dropped) {
                createdKeys.remove(dropped.queryId());
                QueryInfo query = catalog.query(dropped.queryId());
                if (query != null && !query.name().isInternal()) {
                    // Reading a query must not keep its owner from dropping it.
                    if (!cutOff.contains(query.registration().streamId())) {
                        requireOwner(caller, query.name());
                    }
                    if (!query.isUnderstudy()) {
                        droppedKeys.add(query.name().key());
                    }
                }
            }
        }
        return () -> {
            // A query that an administrator replaces stays its owner's. Anybody else may have ended it with a CASCADE,
            // and
            // taken its name.
            Set<String> living = caller.has(Role.ADMIN) || !view.follows(Edition.THIRD)
                    ? new HashSet<>(createdKeys.values())
                    : Set.of();
            droppedKeys.stream().filter(key -> !living.contains(key)).forEach(usersByQueryKey::remove);
            createdKeys.values().forEach(key -> usersByQueryKey.putIfAbsent(key, caller.user()));
        };
    }

    public List<Ownership> snapshot() {
        return usersByQueryKey.entrySet().stream()
                .map(entry -> new Ownership(entry.getKey(), entry.getValue()))
                .toList();
    }

    public void restore(List<Ownership> saved) {
        usersByQueryKey.clear();
        saved.forEach(ownership -> usersByQueryKey.put(ownership.queryKey(), ownership.user()));
    }

    private static boolean isDerived(int streamId, Catalog catalog) {
        return streamId < catalog.nextStreamId()
                && catalog.stream(streamId).schema().isDerived();
    }

    private static boolean isLive(Name query, Catalog catalog) {
        return catalog.lives(query).stream().anyMatch(life -> !life.isDropped());
    }

    /** Whether the caller may change the live query. */
    boolean allow(Caller caller, Name query) {
        return caller.has(Role.ADMIN) || caller.user().equals(usersByQueryKey.get(query.key()));
    }

    private void requireOwner(Caller caller, Name query) {
        if (!allow(caller, query)) {
            String owner = usersByQueryKey.get(query.key());
            String who = owner == null ? "an administrator" : "its owner, " + owner + ", or an administrator";
            throw new MillraceException(
                    ErrorCode.FORBIDDEN, "query " + query.written() + " can be changed only by " + who);
        }
    }
}
