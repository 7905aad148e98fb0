package dev.millrace.cluster.view;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which user or team each live query belongs to, who is in which team, and how many queries each owner may have. A query that was made without
 * a token is the administrators' alone. Subqueries and derived streams are nobody's: they go only with their last reader.
 */
public final class Owners implements ViewPart {
    /** It either created the query, or was given it by ALTER QUERY. */
    public record Owner(String name, boolean wasGiven) {}

    private final Map<String, Owner> byQueryKey = new LinkedHashMap<>();
    private final Map<String, Integer> counts = new TreeMap<>();
    private final Map<String, String> teamsByUser = new TreeMap<>();
    private final Map<String, Integer> limits = new TreeMap<>();

    private final BooleanSupplier areLogged;

    /** @param areLogged whether ticks tell of owners yet. The tick that first does so lists them in the order that they had until then */
    Owners(BooleanSupplier areLogged) {
        this.areLogged = areLogged;
    }

    /** For another thread to read. */
    public Owners copy() {
        Owners copy = new Owners(() -> true);
        copy.byQueryKey.putAll(byQueryKey);
        copy.counts.putAll(counts);
        copy.teamsByUser.putAll(teamsByUser);
        copy.limits.putAll(limits);
        return copy;
    }

    public @Nullable String of(String queryKey) {
        Owner owner = byQueryKey.get(queryKey);
        return owner == null ? null : owner.name;
    }

    public boolean wasGiven(String queryKey) {
        Owner owner = byQueryKey.get(queryKey);
        return owner != null && owner.wasGiven;
    }

    /** Whom the caller's new queries belong to. */
    public @Nullable String ofNewQueries(Caller caller) {
        return caller.isNamed() ? teamsByUser.getOrDefault(caller.user(), caller.user()) : null;
    }

    /** Whether the caller may change what this owner has. */
    public boolean actsFor(Caller caller, @Nullable String owner) {
        return caller.has(Role.ADMIN)
                || (owner != null && (owner.equals(caller.user()) || owner.equals(teamsByUser.get(caller.user()))));
    }

    /** Of the owners that have any queries. */
    public Map<String, Integer> counts() {
        return Collections.unmodifiableMap(counts);
    }

    public Map<String, String> teamsByUser() {
        return Collections.unmodifiableMap(teamsByUser);
    }

    public Map<String, Integer> limits() {
        return Collections.unmodifiableMap(limits);
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.OwnerChanged.class, changed -> changed.queryKeys().forEach(key -> put(key, changed.owner())));
        changes.on(
                Change.TeamChanged.class,
                changed ->
                        teamsByUser.compute(changed.user(), (user, before) -> changed.joins() ? changed.team() : null));
        changes.on(
                Change.QueriesLimited.class,
                limited -> limits.compute(limited.owner(), (owner, before) -> limited.most()));
    }

    private void put(String queryKey, @Nullable Owner owner) {
        if (areLogged.getAsBoolean()) {
            // A snapshot groups the keys by owner, so the place that one had under another owner would be lost in a
            // restore.
            count(byQueryKey.remove(queryKey), -1);
        }
        count(owner == null ? byQueryKey.remove(queryKey) : byQueryKey.put(queryKey, owner), -1);
        count(owner, 1);
    }

    private void count(@Nullable Owner owner, int step) {
        if (owner != null) {
            counts.merge(owner.name, step, (held, more) -> held + more == 0 ? null : held + more);
        }
    }

    @Override
    public void snapshot(List<Change> changes) {
        Map<Owner, List<String>> keys =
                new TreeMap<>(Comparator.comparing(Owner::name).thenComparing(Owner::wasGiven));
        byQueryKey.forEach((key, owner) ->
                keys.computeIfAbsent(owner, unused -> new ArrayList<>()).add(key));
        keys.forEach((owner, owned) -> changes.add(new Change.OwnerChanged(owner, owned)));
        teamsByUser.forEach((user, team) -> changes.add(new Change.TeamChanged(team, user, true)));
        limits.forEach((owner, most) -> changes.add(new Change.QueriesLimited(owner, most)));
    }

    public List<Change> toChanges() {
        List<Change> changes = new ArrayList<>();
        snapshot(changes);
        return changes;
    }

    @Override
    public void clear() {
        Stream.of(byQueryKey, counts, teamsByUser, limits).forEach(Map::clear);
    }
}
