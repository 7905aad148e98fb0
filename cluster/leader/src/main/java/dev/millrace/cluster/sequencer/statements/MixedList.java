package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request that does more than add, or than drop, and is too long for one tick. It goes in {@link Instalments}, in this order:
 *
 * <ol>
 *   <li>In one tick, whatever a later one might refuse, or others depend on: new streams and columns, rows, orders, sinks, and queries
 *       that read others or are read. An old query that would see those columns or rows ends in that tick too.
 *   <li>The other queries' statements. All those of one name share a tick, so a name that is dropped and created has no gap.
 *   <li>Those of them that are lone drops, so that a query ends no sooner than its successor under another name begins.
 *   <li>A DROP STREAM that may depend on those, with all that follows it.
 * </ol>
 *
 * <p>Here a statement is known by the place of its first definition in the request.
 */
public final class MixedList {
    /** Ends an instalment in a plan. */
    private static final long CUT = -1;

    private final List<Definition> definitions;
    private final ClusterView view;
    private final Predicate<Name> isAllowed;
    private final List<Integer> first = new ArrayList<>();
    private final List<List<Integer>> namesakes = new ArrayList<>();
    private final List<List<Integer>> loneDrops = new ArrayList<>();
    private final List<Integer> last = new ArrayList<>();

    private final Map<String, List<Integer>> byName = new LinkedHashMap<>();
    /** The keys of the queries that the first part names. */
    private final Set<String> needed = new HashSet<>();
    /** The streams and tables whose columns or rows the first part changes. */
    private final Set<Name> changed = new LinkedHashSet<>();

    private final LongList plan = new LongArrayList();
    /** A request that came in one piece has its replacements in the first part, as the logs of earlier releases need. */
    private final boolean spreadsReplacements;

    private boolean canLastWait = true;
    private int countSinceCut;
    private long bytesSinceCut;
    private long spreadBytes;

    private MixedList(
            List<Definition> definitions, ClusterView view, Predicate<Name> isAllowed, boolean spreadsReplacements) {
        this.spreadsReplacements = spreadsReplacements;
        this.definitions = definitions;
        this.view = view;
        this.isAllowed = isAllowed;
    }

    /** For a request that came in one piece, by its statements alone. */
    public static boolean isLong(Submission submission) {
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

    private static boolean mayGoFirst(Definition definition) {
        return leavesOthersAlone(definition)
                || definition instanceof Definition.OfRows
                || definition instanceof Definition.OfAlteration
                || definition instanceof Definition.OfPlan
                || definition instanceof Definition.OfOwnership
                || definition instanceof Definition.OfAction
                || definition instanceof Definition.OfIdleAction
                || definition instanceof Definition.OfSink
                || definition instanceof Definition.OfSinkOrder;
    }

    /** For a request that {@link #isLong}. Null if it cannot be cut up, or too little of it. */
    static @Nullable MixedList of(Submission.Definitions request, ClusterView view, Predicate<Name> isAllowed) {
        MixedList list = new MixedList(request.statements(), view, isAllowed, false);
        Chores chores = new Chores();
        list.sort(chores);
        chores.doAll();
        return list.isCutUp() ? list : null;
    }

    /** The same for one that came in pieces, as the last of the chores. */
    static void sort(
            Submission.Definitions request,
            ClusterView view,
            Predicate<Name> isAllowed,
            Chores chores,
            Consumer<@Nullable MixedList> then) {
        MixedList list = new MixedList(request.statements(), view, isAllowed, true);
        if (request.statements().stream().allMatch(MixedList::mayGoFirst)) {
            list.sort(chores);
        }
        chores.then(() -> then.accept(list.isCutUp() ? list : null));
    }

    public static boolean isPlan(long[] plan) {
        return plan.length > 0 && plan[plan.length - 1] == CUT;
    }

    /**
     * If these can be applied in this order, so can the plan. Only a DROP STREAM, or an owner's limit, could need a lone drop. The chores fill
     * the list.
     */
    List<Definition> doubtful(Chores chores) {
        List<Definition> found = new ArrayList<>();
        Consumer<Integer> add = place -> found.addAll(statementAt(place, definitions));
        chores.each(first, add);
        chores.each(namesakes, places -> places.forEach(add));
        if (!last.isEmpty() || !view.owners().limits().isEmpty()) {
            chores.each(loneDrops, places -> places.forEach(add));
            chores.each(last, add);
        }
        return found;
    }

    /** The statements in the order of their application, and where each instalment ends. */
    long[] plan() {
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
        StatementResult[] byPlace =
                new StatementResult[(int) Arrays.stream(plan).max().orElseThrow() + 1];
        Iterator<StatementResult> applied = results.iterator();
        for (long place : plan) {
            if (place != CUT) {
                byPlace[(int) place] = applied.next();
            }
        }
        return Arrays.stream(byPlace).filter(Objects::nonNull).toList();
    }

    private boolean isCutUp() {
        boolean isHeavy = spreadsReplacements && spreadBytes > Instalments.INSTALMENT_BYTES;
        return canLastWait && (isHeavy || namesakes.size() + loneDrops.size() > Cascade.QUERIES);
    }

    private void sort(Chores chores) {
        chores.each(
                DropList.places(
                        definitions,
                        place -> place + statementAt(place, definitions).size()),
                this::sortStatement);
        chores.each(byName.values(), this::sortName);
        chores.each(
                last, place -> canLastWait &= canWait(place, key -> byName.containsKey(key) || needed.contains(key)));
        chores.then(() -> {
            first.sort(null);
            first.forEach(place -> plan.add(place.longValue()));
            plan.add(CUT);
        });
        for (List<List<Integer>> groups : List.of(namesakes, loneDrops, List.of(last))) {
            chores.each(groups, this::addToPlan);
            chores.then(this::cut);
        }
    }

    private void sortStatement(int place) {
        Definition main = mainAt(place);
        Name name = plainNameOf(main);
        if (!last.isEmpty()
                || (main instanceof Definition.OfStreamDrop drop
                        && (drop.statement().cascade() || !byName.isEmpty()))) {
            last.add(place);
        } else if (name != null) {
            byName.computeIfAbsent(name.key(), key -> new ArrayList<>(2)).add(place);
        } else {
            first.add(place);
            statementAt(place, definitions).forEach(each -> namesIn(each).forEach(other -> needed.add(other.key())));
            if (main instanceof Definition.OfRows rows) {
                changed.add(rows.table());
            } else if (main instanceof Definition.OfAlteration alteration) {
                changed.add(alteration.statement().name());
            }
        }
    }

    private void sortName(List<Integer> places) {
        Definition main = mainAt(places.get(0));
        Name name = namesIn(main).get(0);
        boolean isSure = DropList.isSure(name, view, isAllowed);
        if (needed.contains(name.key())
                || !(isSure || isVacant(name))
                || changed.stream().anyMatch(source -> reads(name, source))) {
            first.addAll(places);
        } else {
            (isSure && places.size() == 1 && isDrop(main) ? loneDrops : namesakes).add(places);
        }
    }

    private boolean reads(Name query, Name source) {
        StreamInfo stream = view.catalog().stream(source);
        if (stream == null) {
            return false;
        }
        TableInfo table = view.catalog().table(stream.id());
        return view.catalog().lives(query).stream()
                .filter(life -> !life.isDropped())
                .map(QueryInfo::registration)
                .anyMatch(live -> table == null ? live.streamId() == stream.id() : table.isJoinedBy(live, source));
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

    private void addToPlan(List<Integer> sharingATick) {
        for (int place : sharingATick) {
            plan.add(place);
            countSinceCut++;
            bytesSinceCut += Instalments.bytesOf(mainAt(place));
        }
        if (countSinceCut >= Cascade.QUERIES || bytesSinceCut >= Instalments.INSTALMENT_BYTES) {
            cut();
        }
    }

    private void cut() {
        if (countSinceCut > 0) {
            plan.add(CUT);
        }
        spreadBytes += bytesSinceCut;
        countSinceCut = 0;
        bytesSinceCut = 0;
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

    /** Null unless it drops or purges a query, or defines one that reads no other. */
    private @Nullable Name plainNameOf(Definition main) {
        boolean isPlain = main instanceof Definition.OfQuery query
                ? (spreadsReplacements || !query.replaces()) && !query.stream().isInternal()
                : isDrop(main) || main instanceof Definition.OfPurge || giftIn(main) != null;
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
        } else if (definition instanceof Definition.OfAction action) {
            return List.of(action.statement().name());
        } else if (definition instanceof Definition.OfIdleAction action) {
            return List.of(action.statement().name());
        } else if (definition instanceof Definition.OfSink sink) {
            return List.of(sink.statement().query());
        }
        return isDrop(definition) || definition instanceof Definition.OfPurge
                ? List.of(DropList.nameIn(definition))
                : Stream.ofNullable(giftIn(definition)).toList();
    }

    /** The query whose owner it changes, if any. */
    private static @Nullable Name giftIn(Definition definition) {
        return definition instanceof Definition.OfOwnership ownership
                        && ownership.statement() instanceof Statement.ChangeOwner gift
                ? gift.name()
                : null;
    }
}
