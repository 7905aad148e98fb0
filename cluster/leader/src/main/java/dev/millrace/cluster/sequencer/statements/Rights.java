package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Staging;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.plan.AlarmAction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges one request by its effects, so that no statement can end another's query in a roundabout way. It changes nothing. */
final class Rights {
    private final Caller caller;
    private final ClusterView view;
    private final Catalog catalog;
    private final Owners owners;

    /** By query's key, the owners that the request has changed so far. */
    private final Map<String, Optional<Owners.Owner>> changed = new LinkedHashMap<>();

    private final Map<Long, QueryInfo> created = new HashMap<>();
    private final Set<String> droppedKeys = new LinkedHashSet<>();

    /** Whoever derives a stream may drop it again. */
    private final Set<Integer> derivedIds = new HashSet<>();

    /** How many more queries each owner has than before. */
    private final Map<String, Integer> growth = new TreeMap<>();

    private final List<Change.QueriesLimited> newLimits = new ArrayList<>();
    private final Set<String> takers = new TreeSet<>();

    /** Those that a CASCADE would take, and that the caller may not drop. */
    private final Set<String> othersReaders = new LinkedHashSet<>();

    Rights(Caller caller, ClusterView view) {
        this.caller = caller;
        this.view = view;
        catalog = view.catalog();
        owners = view.owners();
    }

    /** Takes the changes of the next statements. Throws {@link MillraceException} if they touch something that the caller may not. */
    void admit(List<Change> changes) {
        Set<Integer> cutOff = changes.stream()
                .flatMap(change -> change instanceof Change.StreamDropped dropped && isDerived(dropped.streamId())
                        ? Stream.of(dropped.streamId())
                        : Stream.empty())
                .collect(Collectors.toSet());
        for (Change change : changes) {
            if (change instanceof Change.StreamDerived derived) {
                derivedIds.add(derived.stream().streamId());
            } else if (change instanceof Change.StreamDropped dropped) {
                if (!derivedIds.contains(dropped.streamId())
                        && !cutOff.contains(dropped.streamId())
                        && !isStaged(dropped.streamId())) {
                    caller.require(Role.ADMIN);
                }
            } else if (change instanceof Change.QueryDropped dropped) {
                admitDrop(dropped.queryId(), cutOff);
            } else {
                admit(change);
            }
        }
        if (!othersReaders.isEmpty() && view.follows(Level7.CASCADES_SPARE_OTHERS_QUERIES)) {
            throw new MillraceException(
                    ErrorCode.FORBIDDEN,
                    "CASCADE would drop " + Name.someOf(List.copyOf(othersReaders))
                            + "; only the owner or an administrator can drop a query");
        }
    }

    /** What follows for owners from the queries that are created and dropped. */
    List<Change> consequences() {
        droppedKeys.stream().filter(key -> ownerOf(key) != null).forEach(key -> changed.put(key, Optional.empty()));
        Map<Optional<Owners.Owner>, List<String>> keys = new LinkedHashMap<>();
        changed.forEach((key, owner) ->
                keys.computeIfAbsent(owner, unused -> new ArrayList<>()).add(key));
        return keys.entrySet().stream()
                .filter(owned -> owned.getKey().filter(Owners.Owner::wasGiven).isEmpty())
                .<Change>map(owned -> new Change.OwnerChanged(owned.getKey().orElse(null), owned.getValue()))
                .toList();
    }

    /** The checks that an instalment could fail, though its request had passed. An owner that is past its limit already may do whatever adds nothing. */
    void admitWhole() {
        for (String taker : takers) {
            if (!OwnerDrafts.isKnown(taker, view)) {
                throw new MillraceException(ErrorCode.BAD_SQL, "there is no user or team named " + taker);
            }
        }
        Map<String, Integer> limits = new HashMap<>(owners.limits());
        newLimits.forEach(limited -> limits.compute(limited.owner(), (owner, before) -> limited.most()));
        growth.forEach((owner, more) -> {
            int count = owners.counts().getOrDefault(owner, 0) + more;
            if (more > 0 && count > limits.getOrDefault(owner, Integer.MAX_VALUE)) {
                throw new MillraceException(
                        ErrorCode.LIMIT_EXCEEDED,
                        owner + " would have " + count + " queries, past its limit of " + limits.get(owner)
                                + "; drop some, or ask an administrator to raise its max_queries");
            }
        });
    }

    private void admit(Change change) {
        if (change instanceof Change.QueryCreated made && !made.query().name().isInternal()) {
            QueryInfo query = made.query();
            if (query.isUnderstudy() && catalog.lives(query.name()).stream().anyMatch(life -> !life.isDropped())) {
                requireOwner(query.name());
            }
            created.put(query.id(), query);
            settle(query);
        } else if (change instanceof Change.RuleReplaced rule) {
            Optional.ofNullable(catalog.query(rule.queryId())).ifPresent(alarm -> requireOwner(alarm.name()));
        } else if (change instanceof Change.AlarmHandled handled
                && handled.action().kind() == AlarmAction.Kind.CLEAR) {
            // Only clearing changes what its subscribers get.
            Optional.ofNullable(catalog.query(handled.queryId())).ifPresent(alarm -> requireOwner(alarm.name()));
        } else if (change instanceof Change.ResultsPurged purged) {
            // A name's earlier lives may have been somebody else's.
            QueryInfo life = Objects.requireNonNull(catalog.query(purged.queryId()));
            if (life.isDropped() && life.ending() == QueryInfo.Ending.DROPPED) {
                caller.require(Role.ADMIN);
            }
            requireOwner(life.name());
        } else if (change instanceof Change.OwnerChanged gift) {
            gift.queryKeys().forEach(key -> admitGift(key, Objects.requireNonNull(gift.owner())));
        } else if (change instanceof Change.QueriesLimited limited) {
            caller.require(Role.ADMIN);
            newLimits.add(limited);
        } else if (change instanceof Change.RetentionChanged set) {
            // A shorter retention deletes records, as a DROP STREAM does.
            if (set.streamId() < catalog.nextStreamId()
                    && set.retentionMs() < catalog.stream(set.streamId()).retentionMs()) {
                caller.require(Role.ADMIN);
            }
        } else if (change instanceof Change.TeamChanged) {
            caller.require(Role.ADMIN);
        }
    }

    private void admitDrop(long queryId, Set<Integer> cutOff) {
        QueryInfo drafted = created.remove(queryId);
        QueryInfo query = drafted != null ? drafted : catalog.query(queryId);
        if (query == null || query.name().isInternal()) {
            return;
        }
        String owner = ownerOf(query.name().key());
        if (drafted == null && !cutOff.contains(query.registration().streamId())) {
            requireOwner(query.name());
        } else if (drafted == null && !owners.actsFor(caller, owner)) {
            othersReaders.add(query.name().written() + " (of " + (owner == null ? "the administrators" : owner) + ")");
        }
        if (!query.isUnderstudy()) {
            droppedKeys.add(query.name().key());
            count(query.name().key(), -1);
        }
    }

    /** A gift must not get round the giver's limit, use up another's, or lose the query to a misspelt name. */
    private void admitGift(String key, Owners.Owner taker) {
        requireOwner(new Name(key, true));
        if (!caller.has(Role.ADMIN)) {
            String giver = Objects.requireNonNull(ownerOf(key));
            String limited = owners.limits().containsKey(giver) && !giver.equals(taker.name())
                    ? giver
                    : owners.limits().containsKey(taker.name()) && !owners.actsFor(caller, taker.name())
                            ? taker.name()
                            : null;
            if (limited != null) {
                throw new MillraceException(
                        ErrorCode.FORBIDDEN,
                        limited + " has a limit on its queries, so only an administrator can give " + key + " to "
                                + taker.name());
            }
            takers.add(taker.name());
        }
        count(key, -1);
        changed.put(key, Optional.of(taker));
        count(key, 1);
    }

    /** A name that is dropped and created stays its owner's. In release 0.3.0 a CASCADE could end another's query, and take its name. */
    private void settle(QueryInfo query) {
        String key = query.name().key();
        boolean keepsOwners = view.follows(Level7.OWNERS_ARE_IN_THE_VIEW)
                || (caller.isNamed()
                        && (caller.has(Role.ADMIN) || !view.follows(Level3.A_NAME_PASSES_TO_WHOEVER_CREATES_IT_AGAIN)));
        if (droppedKeys.remove(key) && !keepsOwners) {
            changed.put(key, Optional.empty());
        }
        String creator = ownerOf(key) == null ? owners.ofNewQueries(caller) : null;
        if (creator != null) {
            changed.put(key, Optional.of(new Owners.Owner(creator, false)));
        }
        if (creator != null || !query.isUnderstudy()) {
            count(key, 1);
        }
    }

    private void count(String key, int step) {
        String owner = ownerOf(key);
        if (owner != null) {
            growth.merge(owner, step, Integer::sum);
        }
    }

    private @Nullable String ownerOf(String key) {
        Optional<Owners.Owner> owner = changed.get(key);
        return owner == null ? owners.of(key) : owner.map(Owners.Owner::name).orElse(null);
    }

    private boolean isStaged(int streamId) {
        return streamId < catalog.nextStreamId() && Staging.isStaged(catalog.stream(streamId));
    }

    private boolean isDerived(int streamId) {
        return streamId < catalog.nextStreamId()
                && catalog.stream(streamId).schema().isDerived();
    }

    private void requireOwner(Name query) {
        String owner = view.follows(Level7.OWNERS_ARE_IN_THE_VIEW) ? ownerOf(query.key()) : owners.of(query.key());
        if (!owners.actsFor(caller, owner)) {
            String who = owner == null ? "an administrator" : "its owner, " + owner + ", or an administrator";
            throw new MillraceException(
                    ErrorCode.FORBIDDEN, "query " + query.written() + " can be changed only by " + who);
        }
    }
}
