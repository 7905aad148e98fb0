package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Premise;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one long request whose {@link Pieces} are coming in. Other requests pass it until it is whole. Then they wait for the leader's
 * {@link Vetting}, so that the verdict still holds when the request begins.
 */
public final class Gathering {
    /** After so long without a piece, it gives way to another request. */
    private static final long GIVES_WAY_MS = 2_000;

    private static final long FORGOTTEN_MS = 60_000;

    /** The newest piece is {@code latest}, which came in the tick of {@code heardAt}. */
    public record Saved(Envelope latest, long heardAt, List<Definition> statements) {}

    /** A whole request, in its last piece's envelope. Its premise is kept apart, since that must hold before any instalment. */
    public record Whole(
            Envelope envelope, Mentions mentions, @Nullable Premise premise) {
        public Submission.Definitions request() {
            return (Submission.Definitions) envelope.submission();
        }

        public boolean isJudgedBy(Decision.Vetted verdict) {
            return verdict.incarnation() == envelope.incarnation() && verdict.number() == envelope.number();
        }
    }

    private @Nullable Envelope latest;
    private long heardAt;
    private List<Definition> statements = new ArrayList<>();
    private Mentions mentions = new Mentions();
    private @Nullable Whole whole;

    /** Null unless it is a piece. */
    public static Definition.@Nullable OfPiece labelOf(Submission submission) {
        return submission instanceof Submission.Definitions request
                        && !request.statements().isEmpty()
                        && request.statements().get(0) instanceof Definition.OfPiece label
                ? label
                : null;
    }

    /** The request that awaits a verdict, if one does. */
    @Nullable
    public Whole whole() {
        return whole;
    }

    public boolean holdsUp(Submission submission, long time) {
        if (whole != null) {
            return submission instanceof Submission.Definitions request
                    && (!request.statements().stream().allMatch(Definition.OfRows.class::isInstance)
                            || (request.number() != null
                                    && request.number().equals(whole.request().number())));
        }
        Definition.OfPiece label = labelOf(submission);
        return label != null && label.index() == 0 && latest != null && time < heardAt + GIVES_WAY_MS;
    }

    /** Gives the piece's outcome, or null if it has made the request whole. */
    @Nullable
    public Outcome take(Envelope piece, long time) {
        Definition.OfPiece label = labelIn(piece);
        if (label.index() == 0) {
            clear();
        } else if (latest == null
                || latest.incarnation() != piece.incarnation()
                || labelIn(latest).request() != label.request()
                || labelIn(latest).index() != label.index() - 1) {
            return new Outcome.Refused(
                    ErrorCode.UNAVAILABLE, "the statements took too long to reach the leader; nothing was applied");
        }
        List<Definition> labelled = ((Submission.Definitions) piece.submission()).statements();
        add(piece, time, labelled.subList(1, labelled.size()));
        return whole == null ? new Outcome.Done() : null;
    }

    /** Call it in every tick. No piece is taken while another request is applied, so that time does not count. */
    public void age(long time, boolean isHeldUp) {
        if (isHeldUp) {
            heardAt = time;
        } else if (latest != null && whole == null && time >= heardAt + FORGOTTEN_MS) {
            clear();
        }
    }

    public void clear() {
        latest = null;
        whole = null;
        statements = new ArrayList<>();
        mentions = new Mentions();
    }

    @Nullable
    public Saved snapshot() {
        return latest == null ? null : new Saved(latest, heardAt, List.copyOf(statements));
    }

    public void restore(@Nullable Saved saved) {
        clear();
        if (saved != null) {
            add(saved.latest(), saved.heardAt(), saved.statements());
        }
    }

    private void add(Envelope piece, long time, List<Definition> more) {
        latest = piece;
        heardAt = time;
        statements.addAll(more);
        more.stream()
                .filter(Definition.OfInstalment.class::isInstance)
                .forEach(instalment -> Instalments.open(instalment).forEach(mentions::note));
        if (labelIn(piece).isLast()) {
            Submission.Definitions last = (Submission.Definitions) piece.submission();
            Premise premise = !statements.isEmpty()
                            && statements.get(statements.size() - 1) instanceof Definition.OfPremise stated
                    ? stated.premise()
                    : null;
            List<Definition> rest = premise == null ? statements : statements.subList(0, statements.size() - 1);
            Submission request = new Submission.Definitions(last.caller(), rest, last.number(), last.digest());
            whole = new Whole(
                    new Envelope(piece.incarnation(), piece.number(), piece.settledBelow(), request),
                    mentions,
                    premise);
        }
    }

    private static Definition.OfPiece labelIn(Envelope piece) {
        return Objects.requireNonNull(labelOf(piece.submission()));
    }
}
