package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.statements.Cascade;
import dev.millrace.cluster.sequencer.statements.CatalogRoom;
import dev.millrace.cluster.sequencer.statements.Gathering;
import dev.millrace.cluster.sequencer.statements.InstalmentPace;
import dev.millrace.cluster.sequencer.statements.Instalments;
import dev.millrace.cluster.sequencer.statements.Mentions;
import dev.millrace.cluster.sequencer.statements.MixedList;
import dev.millrace.cluster.sequencer.statements.Registry;
import dev.millrace.cluster.sequencer.statements.Vetting;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level7;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies requests of SQL: a short one in its tick, and a long one in {@link Instalments}, once its pieces are in and it has been vetted. */
final class StatementRule {
    private final ClusterView view;
    private final Registry registry;
    private final Repeats repeats;
    private final BiFunction<Caller, Supplier<Outcome>, Outcome> audited;
    private final Consumer<Change> make;
    private final Instalments instalments = new Instalments();
    private final Gathering gathering = new Gathering();
    private final OnePieceRequests inOnePiece;

    /** By which the present tick's definitions are judged. */
    private long roomBytes;

    /** No part of the state: only a leader has one. */
    private @Nullable Vetting vetting;

    StatementRule(
            ClusterView view,
            Registry registry,
            Repeats repeats,
            BiFunction<Caller, Supplier<Outcome>, Outcome> audited,
            Consumer<Change> make) {
        this.view = view;
        this.registry = registry;
        this.repeats = repeats;
        this.audited = audited;
        this.make = make;
        inOnePiece = new OnePieceRequests(view, registry, instalments, repeats, this::carryOut);
    }

    /** Whether a long request is being checked or applied. */
    boolean hasLongRequest() {
        return instalments.areUnderWay() || gathering.whole() != null;
    }

    boolean areInstalmentsUnderWay() {
        return instalments.areUnderWay();
    }

    List<Definition> requestUnderWay() {
        return instalments.statements();
    }

    /** Whether it must wait for a long request. */
    boolean holdUp(Submission submission) {
        return instalments.holdUp(submission, view) || gathering.holdsUp(submission, view.time());
    }

    /** The rest of a list of drops would be refused for a name that had expired since it was checked. */
    boolean needEveryName() {
        return instalments.areDrops() || gathering.whole() != null;
    }

    /** For the leader, once a tick. Checks more of the long request that awaits it, and gives the verdict once there is one. */
    Optional<Decision> vet(LongSupplier catalogBytes) {
        Gathering.Whole whole = gathering.whole();
        if (whole != null && vetting == null) {
            vetting = new Vetting(view, registry, whole, catalogBytes);
        }
        return Optional.ofNullable(vetting).map(Vetting::goOn);
    }

    void beginTick(List<Decision> decided) {
        roomBytes = decided.stream()
                .mapToLong(each -> each instanceof Decision.Room room ? room.catalogBytes() : CatalogRoom.UNLIMITED)
                .reduce(CatalogRoom.UNLIMITED, Math::min);
    }

    /** Whether it has come whole, and is to go in instalments all the same. */
    boolean isLong(Submission submission) {
        return inOnePiece.has(submission)
                || (view.follows(Level2.CASCADES_GO_IN_INSTALMENTS) && Cascade.isLong(submission, view.catalog()));
    }

    /** Gives the piece's outcome, or null if it has made its request whole. */
    @Nullable
    Outcome takePiece(Envelope piece, long time) {
        return gathering.take(piece, time);
    }

    /** Applies all of it in this tick, unless it is a repeat. */
    Outcome carryOut(Submission.Definitions request) {
        Outcome earlier = repeats.earlierOutcomeOf(request);
        return earlier != null ? earlier : repeats.remembered(request, define(request, request.statements(), false));
    }

    /**
     * Call it in each tick, after the short requests.
     *
     * @param arrived the request that {@link #isLong}, if the tick has one
     */
    void goOn(
            @Nullable Envelope arrived,
            boolean isBesideRecords,
            List<Decision> decided,
            BiConsumer<Envelope, Outcome> done) {
        if (arrived != null) {
            Optional.ofNullable(beginArrived(arrived)).ifPresent(outcome -> done.accept(arrived, outcome));
        }
        Decision.Learning learning = null;
        for (Decision decision : decided) {
            learning = decision instanceof Decision.Learning said ? said : learning;
            Gathering.Whole whole = gathering.whole();
            if (decision instanceof Decision.Vetted verdict && whole != null && whole.isJudgedBy(verdict)) {
                gathering.clear();
                vetting = null;
                Optional.ofNullable(beginVetted(whole, verdict))
                        .ifPresent(outcome -> done.accept(whole.envelope(), outcome));
            }
        }
        instalments.goOn(
                new InstalmentPace(
                        view.time(),
                        isBesideRecords && view.follows(Level7.INSTALMENTS_MAKE_WAY_FOR_RECORDS),
                        learning),
                view.catalog(),
                (request, statements) -> define(request, statements, true),
                (envelope, outcome) -> done.accept(
                        envelope, repeats.remembered((Submission.Definitions) envelope.submission(), outcome)));
        gathering.age(view.time(), instalments.areUnderWay());
    }

    /** Null if the outcome is still to come. */
    private @Nullable Outcome beginArrived(Envelope envelope) {
        Submission.Definitions request = (Submission.Definitions) envelope.submission();
        Outcome foregone = repeats.foregoneOutcomeOf(request);
        if (foregone != null) {
            return foregone;
        } else if (inOnePiece.has(request)) {
            return inOnePiece.begin(envelope, roomBytes);
        }
        instalments.begin(envelope, Mentions.of(List.of()), view.catalog());
        return null;
    }

    /** Null if the outcome is still to come. */
    private @Nullable Outcome beginVetted(Gathering.Whole whole, Decision.Vetted verdict) {
        Submission.Definitions request = whole.request();
        Outcome foregone = repeats.foregoneOutcomeOf(request);
        long[] plan = verdict.plan();
        if (foregone != null) {
            return foregone;
        } else if (whole.premise() != null && !whole.premise().holdsIn(view)) {
            return ApplyPlan.OUTDATED;
        } else if (verdict.refusal() != null) {
            return repeats.remembered(request, verdict.refusal());
        } else if (plan != null && MixedList.isPlan(plan)) {
            instalments.beginMixed(whole.envelope(), plan);
        } else if (plan != null || Cascade.isLong(request, view.catalog())) {
            instalments.begin(whole.envelope(), whole.mentions(), view.catalog());
        } else {
            return carryOut(request);
        }
        return null;
    }

    private Outcome define(Submission.Definitions request, List<Definition> statements, boolean isInstalment) {
        return audited.apply(
                request.caller(),
                () -> registry.define(request.caller(), statements, view.time(), roomBytes, isInstalment, make));
    }

    List<Instalments.Saved> savedInstalments() {
        return instalments.snapshot();
    }

    Gathering.@Nullable Saved savedPieces() {
        return gathering.snapshot();
    }

    void restore(List<Instalments.Saved> underWay, Gathering.@Nullable Saved pieces) {
        instalments.restore(underWay);
        gathering.restore(pieces);
        vetting = null;
    }
}
