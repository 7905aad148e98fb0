package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Charges;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request that creates too many queries for one tick, or drops as many by a {@link Cascade}, a {@link DropList} or a {@link MixedList}, since every stage would stand still while it learnt them. It is checked whole,
 * and then applied an instalment at a time. Whatever could make the rest fail waits meanwhile, so it is still applied all or none.
 */
public final class Instalments {
    /** As {@link Charges.ofPlan} counts: some 500 short queries. */
    static final long INSTALMENT_BYTES = 1_500_000;

    /** They are smaller, so that they can be paced finely, if the request still needs no more than so many. */
    private static final int USUAL_COUNT = 100;

    /**
     * A request that is partly applied.
     *
     * @param streamKeys of the streams and tables that it names
     * @param plan the queries that a cascade drops ahead, or a {@link MixedList#plan}
     * @param appliedAt when the latest instalment was applied, or, if they are paced by cost, when the nodes should have learnt it
     */
    public record Saved(
            Envelope envelope,
            List<String> streamKeys,
            long[] plan,
            int applied,
            long appliedAt,
            List<StatementResult> results) {}

    private record Statements(List<Definition> all) {
        static final Codec<Statements> CODEC = Codec.of(Statements.class);
    }

    private Mentions mentions = new Mentions();
    private final List<StatementResult> results = new ArrayList<>();
    private @Nullable Envelope envelope;
    private long[] plan = {};
    private int applied;
    private long appliedAt;
    private boolean areDrops;
    private boolean isMixed;

    /** The statements as they are to be submitted. A request that drops, replaces or writes anything is not cut up here. */
    public static List<Definition> of(List<Definition> statements) {
        long allBytes = statements.stream().mapToLong(Instalments::bytesOf).sum();
        if (allBytes <= INSTALMENT_BYTES
                || !statements.stream().allMatch(statement -> streamKeyOf(statement) != null)) {
            return statements;
        }
        long bytesEach =
                Math.min(INSTALMENT_BYTES, Math.max(Charges.SMALLEST_INSTALMENT_BYTES, allBytes / USUAL_COUNT));
        List<Definition> instalments = new ArrayList<>();
        long bytes = 0;
        // A guard stays with its statement.
        int guardedThrough = 0;
        for (int from = 0, to = 1; to <= statements.size(); to++) {
            bytes += bytesOf(statements.get(to - 1));
            guardedThrough = statements.get(to - 1) instanceof Definition.OfGuard guard
                    ? to + guard.definitions()
                    : guardedThrough;
            if ((bytes >= bytesEach && to >= guardedThrough) || (to == statements.size() && from > 0)) {
                instalments.add(new Definition.OfInstalment(
                        Statements.CODEC.encode(new Statements(statements.subList(from, to)))));
                from = to;
                bytes = 0;
            }
        }
        return instalments.size() > 1 ? instalments : statements;
    }

    public static boolean areIn(Submission submission) {
        return submission instanceof Submission.Definitions request
                && request.statements().stream().anyMatch(Definition.OfInstalment.class::isInstance);
    }

    public static List<Definition> allOf(Submission.Definitions request) {
        return request.statements().stream()
                .flatMap(instalment -> open(instalment).stream())
                .toList();
    }

    /** The same, with each instalment opened only when it is reached. */
    static Iterable<Definition> oneByOne(Submission.Definitions request) {
        return () -> request.statements().stream()
                .flatMap(instalment -> open(instalment).stream())
                .iterator();
    }

    public boolean areUnderWay() {
        return envelope != null;
    }

    /** As they were submitted. Empty if no request is under way. */
    public List<Definition> statements() {
        return envelope == null ? List.of() : ((Submission.Definitions) envelope.submission()).statements();
    }

    /** Whether the rest names queries to drop, which must not expire meanwhile. */
    public boolean areDrops() {
        return areDrops || isMixed;
    }

    /** Rows can be written at any time, and queries and streams be dropped that the request does not name. */
    public boolean holdUp(Submission submission, ClusterView view) {
        if (envelope == null || !(submission instanceof Submission.Definitions request)) {
            return false;
        }
        Submission.Definitions underWay = (Submission.Definitions) envelope.submission();
        if (view.follows(Level3.DROPS_WAIT_FOR_A_REQUEST_THAT_THEY_WOULD_UPSET)
                && ((request.number() != null && request.number().equals(underWay.number()))
                        || request.statements().stream().anyMatch(statement -> couldUpset(statement, underWay)))) {
            return true;
        }
        if (isMixed) {
            return !request.statements().stream().allMatch(Definition.OfRows.class::isInstance);
        }
        return !request.statements().stream()
                .allMatch(statement -> statement instanceof Definition.OfDrop
                        || statement instanceof Definition.OfPurge
                        || statement instanceof Definition.OfGuard
                        || statement instanceof Definition.OfRows
                        || (statement instanceof Definition.OfStreamDrop drop
                                && !mentions.streamKeys.contains(
                                        drop.statement().name().key())));
    }

    /** A drop turns a CREATE that was to be skipped, or to be a repeat, into one that can be refused. It also takes from a cascade's reply. */
    private boolean couldUpset(Definition statement, Submission.Definitions underWay) {
        if (statement instanceof Definition.OfDrop drop) {
            return mentions.queryKeys.contains(drop.statement().name().key());
        }
        return !areDrops
                && statement instanceof Definition.OfStreamDrop drop
                && ((mentions.guardsQueries && drop.statement().cascade())
                        || underWay.statements().stream()
                                .anyMatch(own -> own instanceof Definition.OfStreamDrop same
                                        && same.statement()
                                                .name()
                                                .key()
                                                .equals(drop.statement().name().key())));
    }

    /** It has been checked, unless it is a cascade. The mentions are those of {@link #allOf} it, if it has instalments. */
    public void begin(Envelope request, Mentions named, Catalog catalog) {
        envelope = request;
        areDrops = DropList.isLong(request.submission());
        if (!areIn(request.submission()) && !areDrops) {
            plan = Cascade.readersOf((Submission.Definitions) request.submission(), catalog)
                    .toArray();
        }
        mentions = named;
    }

    public void beginMixed(Envelope request, long[] checkedPlan) {
        envelope = request;
        isMixed = true;
        plan = checkedPlan;
    }

    /** Applies those that are due, and after the last gives the request's outcome. */
    public void goOn(
            InstalmentPace pace,
            Catalog catalog,
            BiFunction<Submission.Definitions, List<Definition>, Outcome> apply,
            BiConsumer<Envelope, Outcome> done) {
        if (envelope == null) {
            return;
        }
        Submission.Definitions request = (Submission.Definitions) envelope.submission();
        Function<List<Definition>, Outcome> define = statements -> apply.apply(request, statements);
        Outcome outcome = null;
        if (pace.isByCost() && !isMixed && !areDrops && areIn(request)) {
            while (outcome == null && pace.letsCreate(appliedAt, applied == 0)) {
                int before = results.size();
                int bytes = ((Definition.OfInstalment) request.statements().get(applied))
                        .encoded()
                        .length();
                outcome = applySome(request, define);
                appliedAt = pace.learntBy(
                        appliedAt,
                        results.size() - before,
                        bytes,
                        request.statements().size());
            }
        } else if (pace.hasGapSince(appliedAt, Math.max(applied, results.size()))) {
            appliedAt = pace.time();
            outcome = isMixed
                    ? applyPlanned(request, define)
                    : areDrops || areIn(request) ? applySome(request, define) : dropSome(request, catalog, define);
        }
        if (outcome != null) {
            done.accept(envelope, outcome);
            restore(List.of());
        }
    }

    private @Nullable Outcome applySome(Submission.Definitions request, Function<List<Definition>, Outcome> define) {
        List<Definition> statements = areDrops
                ? DropList.instalmentAt(applied, request.statements())
                : open(request.statements().get(applied));
        applied += areDrops ? statements.size() : 1;
        Outcome outcome = define.apply(statements);
        if (!(outcome instanceof Outcome.Defined defined)) {
            return outcome;
        }
        results.addAll(defined.results());
        return applied < request.statements().size() ? null : new Outcome.Defined(List.copyOf(results));
    }

    private @Nullable Outcome applyPlanned(Submission.Definitions request, Function<List<Definition>, Outcome> define) {
        List<Definition> statements = new ArrayList<>();
        applied = MixedList.takeInstalment(plan, applied, request.statements(), statements);
        Outcome outcome = define.apply(statements);
        if (!(outcome instanceof Outcome.Defined defined)) {
            return outcome;
        }
        results.addAll(defined.results());
        return applied < plan.length ? null : new Outcome.Defined(MixedList.asRequested(results, plan));
    }

    private @Nullable Outcome dropSome(
            Submission.Definitions request, Catalog catalog, Function<List<Definition>, Outcome> define) {
        if (applied == plan.length) {
            Outcome outcome = define.apply(request.statements());
            return outcome instanceof Outcome.Defined defined
                    ? new Outcome.Defined(Cascade.completed(defined.results(), results))
                    : outcome;
        }
        int from = applied;
        applied = Math.min(plan.length, from + Cascade.QUERIES);
        for (Cascade ahead : Cascade.of(Arrays.stream(plan, from, applied), catalog)) {
            // Whatever this leaves, the request itself drops.
            if (define.apply(ahead.drops()) instanceof Outcome.Defined defined) {
                results.add(ahead.summaryOf(defined.results()));
            }
        }
        return null;
    }

    /** One or none. */
    public List<Saved> snapshot() {
        return envelope == null
                ? List.of()
                : List.of(new Saved(
                        envelope, List.copyOf(mentions.streamKeys), plan, applied, appliedAt, List.copyOf(results)));
    }

    public void restore(List<Saved> saved) {
        envelope = null;
        areDrops = false;
        isMixed = false;
        plan = new long[0];
        applied = 0;
        appliedAt = 0;
        mentions = new Mentions();
        results.clear();
        for (Saved underWay : saved) {
            envelope = underWay.envelope();
            areDrops = DropList.isLong(envelope.submission());
            isMixed = MixedList.isPlan(underWay.plan());
            plan = underWay.plan();
            applied = underWay.applied();
            appliedAt = underWay.appliedAt();

            results.addAll(underWay.results());
            if (areIn(envelope.submission())) {
                mentions = Mentions.of(allOf((Submission.Definitions) envelope.submission()));
            }
        }
    }

    static long bytesOf(Definition statement) {
        return statement instanceof Definition.OfQuery query ? Charges.ofPlan(query.encodedPlan()) : 0;
    }

    public static List<Definition> open(Definition instalment) {
        return Statements.CODEC
                .decode(((Definition.OfInstalment) instalment).encoded())
                .all();
    }

    /** Null for a statement that does not only add something. */
    static @Nullable String streamKeyOf(Definition statement) {
        if (statement instanceof Definition.OfQuery query) {
            return query.replaces() ? null : query.stream().key();
        } else if (statement instanceof Definition.OfStream stream) {
            return stream.statement().name().key();
        } else if (statement instanceof Definition.OfGuard guarded) {
            return guarded.guard().ofQuery() ? "" : guarded.guard().name().key();
        } else if (statement instanceof Definition.OfSink
                || statement instanceof Definition.OfSinkOrder
                || statement instanceof Definition.OfOwnership
                || statement instanceof Definition.OfPlan) {
            // Other requests of these kinds wait meanwhile, so these cannot come to be refused.
            return "";
        } else if (statement instanceof Definition.OfAlteration alteration) {
            return alteration.statement().name().key();
        }
        return statement instanceof Definition.OfJoin join ? join.table().key() : null;
    }
}
