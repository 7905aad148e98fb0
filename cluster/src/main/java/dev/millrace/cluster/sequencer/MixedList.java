package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Name;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request that drops queries among other statements, and is too long for one tick. It goes in {@link Instalments}, in this order:
 *
 * <ol>
 *   <li>In the tick of its check, whatever a later tick might refuse, or others depend on: new streams, replacements,
 *       and queries that read others or are read.
 *   <li>The other queries' statements. All those of one name share a tick, so a name that is dropped and created has no gap.
 *   <li>Those of them that are lone drops, so that a query ends no sooner than its successor under another name begins.
 *   <li>A DROP STREAM that may depend on those, with all that follows it.
 * </ol>
 *
 * <p>Here a statement is known by the place of its first definition in the request.
 */
final class MixedList {
    /** Ends an instalment in a plan. */
    private static final long CUT = -1;

    private final List<Definition> definitions;
    private final ClusterView view;
    private final Predicate<Name> isAllowed;
    private final List<Integer> first = new ArrayList<>();
    private final List<List<Integer>> namesakes = new ArrayList<>();
    private final List<List<Integer>> loneDrops = new ArrayList<>();
    private final List<Integer> last = new ArrayList<>();

    private MixedList(List<Definition> definitions, ClusterView view, Predicate<Name> isAllowed) {
        this.definitions = definitions;
        this.view = view;
        this.isAllowed = isAllowed;
    }

    /** By its statements alone. */
    static boolean isLong(Submission submission) {
        return submission instanceof Submission.Definitions request
                && request.statements().size() >= DropList.LEAST_STATEMENTS
                && request.statements().stream().anyMatch(MixedList::isDrop)
                && request.statements().stream().allMatch(MixedList::leavesOthersAlone)
                && !DropList.isLong(submission);
    }

    /** Old queries outlive the first tick, so it must change nothing that they read, such as a table's rows or a stream's columns. */
    private static boolean leavesOthersAlone(Definition definition) {
        return isDrop(definition)
                || definition instanceof Definition.OfPurge
                || definition instanceof Definition.OfGuard
                || definition instanceof Definition.OfQuery
                || definition instanceof Definition.OfRepeat
                || definition instanceof Definition.OfJoin
                || definition instanceof Definition.OfDerived
                || definition instanceof Definition.OfStream
                || definition instanceof Definition.OfStreamDrop;
    }

    /** Null if it cannot be cut up, or too little of it. */
    static @Nullable MixedList of(Submission.Definitions request, ClusterView view, Predicate<Name> isAllowed) {
        MixedList list = new MixedList(request.statements(), view, isAllowed);
        return list.sort() && list.namesakes.size() + list.loneDrops.size() > Cascade.QUERIES ? list : null;
    }

    /** If these can be applied in this order, so can the plan. Only a DROP STREAM could be refused for want of a lone drop. */
    List<Definition> doubtful() {
        List<Integer> places = new ArrayList<>(first);
        namesakes.forEach(places::addAll);
        if (!last.isEmpty()) {
            loneDrops.forEach(places::addAll);
            places.addAll(last);
        }
        return definitionsAt(places);
    }

    /** The statements in the order of their application, and where each instalment ends. */
    long[] plan() {
        LongList plan = new LongArrayList();
        first.forEach(place -> plan.add(place.longValue()));
        plan.add(CUT);
        addInstalments(namesakes, plan);
        addInstalments(loneDrops, plan);
        addInstalments(last.isEmpty() ? List.of() : List.of(last), plan);
        return plan.toLongArray();
    }

    /** Adds the definitions of the instalment that begins here in the plan, and gives where the next one does. */
    static int takeInstalment(long[] plan, int from, List<Definition> all, List<Definition> into) {
        int next = from;
        for (; plan[next] != CUT; next++) {
            into.addAll(statementAt((int) plan[next], all));
        }
        return next + 1;
    }

    /** Puts results that are in the plan's order into the request's. */
    static List<StatementResult> asRequested(List<StatementResult> results, long[] plan) {
        long[] applied = Arrays.stream(plan).filter(place -> place != CUT).toArray();
        long[] requested = Arrays.stream(applied).sorted().toArray();
        StatementResult[] ordered = new StatementResult[applied.length];
        for (int index = 0; index < applied.length; index++) {
            ordered[Arrays.binarySearch(requested, applied[index])] = results.get(index);
        }
        return List.of(ordered);
    }

    /** Returns false if the last part cannot wait for the others. */
    private boolean sort() {
        Map<String, List<Integer>> byName = new LinkedHashMap<>();
        Set<String> needed = new HashSet<>();
        for (int place = 0, size; place < definitions.size(); place += size) {
            List<Definition> statement = statementAt(place, definitions);
            size = statement.size();
            Definition main = statement.get(size - 1);
            Name name = plainNameOf(main);
            if (!last.isEmpty()
                    || (main instanceof Definition.OfStreamDrop drop
                            && (drop.statement().cascade() || !byName.isEmpty()))) {
                last.add(place);
            } else if (name != null) {
                byName.computeIfAbsent(name.key(), key -> new ArrayList<>(2)).add(place);
            } else {
                first.add(place);
                statement.forEach(each -> namesIn(each).forEach(other -> needed.add(other.key())));
            }
        }
        byName.forEach((key, places) -> {
            Definition main = mainAt(places.get(0));
            boolean isSure = DropList.isSure(namesIn(main).get(0), view, isAllowed);
            if (needed.contains(key) || !(isSure || isVacant(namesIn(main).get(0)))) {
                first.addAll(places);
            } else {
                (isSure && places.size() == 1 && isDrop(main) ? loneDrops : namesakes).add(places);
            }
        });
        first.sort(null);
        return last.stream().allMatch(place -> canWait(place, key -> byName.containsKey(key) || needed.contains(key)));
    }

    private boolean canWait(int place, Predicate<String> isNamedEarlier) {
        Definition main = mainAt(place);
        if (main instanceof Definition.OfStreamDrop drop) {
            // A stream that is dropped already may be forgotten by then.
            return definitions.get(place) instanceof Definition.OfGuard
                    || view.catalog().stream(drop.statement().name()) != null;
        }
        Name name = plainNameOf(main);
        return main instanceof Definition.OfStream
                || (name != null
                        && !isNamedEarlier.test(name.key())
                        && (DropList.isSure(name, view, isAllowed) || isVacant(name)));
    }

    private boolean isVacant(Name name) {
        Catalog catalog = view.catalog();
        return !name.isInternal() && catalog.lives(name).stream().allMatch(life -> life.isDropped());
    }

    private void addInstalments(List<List<Integer>> groups, LongList plan) {
        int count = 0;
        long bytes = 0;
        for (int group = 0; group < groups.size(); group++) {
            for (int place : groups.get(group)) {
                plan.add(place);
                count++;
                bytes += Instalments.bytesOf(mainAt(place));
            }
            if (count >= Cascade.QUERIES || bytes >= Instalments.INSTALMENT_BYTES || group == groups.size() - 1) {
                plan.add(CUT);
                count = 0;
                bytes = 0;
            }
        }
    }

    private List<Definition> definitionsAt(Collection<Integer> places) {
        List<Definition> found = new ArrayList<>();
        places.forEach(place -> found.addAll(statementAt(place, definitions)));
        return found;
    }

    private Definition mainAt(int place) {
        List<Definition> statement = statementAt(place, definitions);
        return statement.get(statement.size() - 1);
    }

    /** Its guard, joins and subqueries come before the one definition that gives its result. */
    private static List<Definition> statementAt(int place, List<Definition> all) {
        int main = place;
        while (all.get(main) instanceof Definition.OfGuard
                || all.get(main) instanceof Definition.OfJoin
                || all.get(main) instanceof Definition.OfDerived
                || (all.get(main) instanceof Definition.OfQuery query
                        && query.name().isInternal())) {
            main++;
        }
        return all.subList(place, main + 1);
    }

    private static boolean isDrop(Definition definition) {
        return definition instanceof Definition.OfDrop || definition instanceof Definition.OfDropWithReaders;
    }

    /** Null unless it drops or purges a query, or creates one that reads no other. */
    private static @Nullable Name plainNameOf(Definition main) {
        boolean isPlain = main instanceof Definition.OfQuery query
                ? !query.replaces() && !query.stream().isInternal()
                : isDrop(main) || main instanceof Definition.OfPurge;
        return isPlain ? namesIn(main).get(0) : null;
    }

    /** Of queries. */
    private static List<Name> namesIn(Definition definition) {
        if (definition instanceof Definition.OfQuery query) {
            return List.of(query.name());
        } else if (definition instanceof Definition.OfDerived derived) {
            return derived.plan().inputs().stream().map(input -> input.query()).toList();
        } else if (definition instanceof Definition.OfRepeat repeat) {
            return List.of(repeat.statement().name());
        }
        return isDrop(definition) || definition instanceof Definition.OfPurge
                ? List.of(DropList.nameIn(definition))
                : List.of();
    }
}
