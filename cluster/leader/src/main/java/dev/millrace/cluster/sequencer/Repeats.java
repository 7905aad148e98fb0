package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.batches.ProducerTable;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.OnBehalf;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level2;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Says which requests are not to be carried out: those that have been already, which get the same outcome, and those of revoked tokens. */
final class Repeats {
    private final ClusterView view;
    private final ProducerTable producers;

    Repeats(ClusterView view, ProducerTable producers) {
        this.view = view;
        this.producers = producers;
    }

    Outcome.@Nullable Refused refusalIfRevoked(Submission submission) {
        return submission instanceof OnBehalf request && view.follows(Level3.VOTERS_REFUSE_REVOKED_TOKENS)
                ? view.tokens().refusalOf(request.caller())
                : null;
    }

    /** Null if it is to be carried out. */
    @Nullable
    Outcome foregoneOutcomeOf(Submission.Definitions request) {
        Outcome revoked = refusalIfRevoked(request);
        return revoked != null ? revoked : earlierOutcomeOf(request);
    }

    /** Null unless its number decides. */
    @Nullable
    Outcome earlierOutcomeOf(Submission.Definitions request) {
        ProducerNumber number = request.number();
        if (number != null) {
            // What release 0.1.0 refused must be refused again when its log is replayed.
            int extraRoom = view.follows(Level2.STATEMENTS_HAVE_ROOM_FOR_MORE_PRODUCERS)
                    ? Limits.MORE_PRODUCERS_OF_STATEMENTS
                    : 0;
            ProducerTable.Lookup lookup = producers.lookUp(number, request.digest(), view.time(), extraRoom);
            if (lookup instanceof ProducerTable.Lookup.Repeat repeat) {
                return repeat.definitions() != null
                        ? repeat.definitions()
                        : new Outcome.Refused(
                                ErrorCode.SEQUENCE_REUSED, "this Producer-Seq was already used for records");
            } else if (lookup instanceof ProducerTable.Lookup.Refusal refusal) {
                return refusal.refused();
            }
        }
        return null;
    }

    Outcome remembered(Submission.Definitions request, Outcome outcome) {
        ProducerNumber number = request.number();

        boolean toBePlannedAgain =
                outcome instanceof Outcome.Refused refused && refused.code().retryable();
        if (number != null && !toBePlannedAgain) {
            long givenAt = view.follows(Level3.KEPT_REPLIES_HAVE_A_TIME) ? view.time() : 0;
            producers.rememberDefinitions(number, request.digest(), view.time(), outcome, givenAt);
        }
        return outcome;
    }

    /** Its number is kept as that of a request with no statements. */
    Outcome carryOutOnce(Submission.Numbered numbered, Function<Submission, Outcome> carryOut) {
        Submission.Definitions empty =
                new Submission.Definitions(Caller.ANYONE, List.of(), numbered.number(), numbered.digest());
        Outcome earlier = earlierOutcomeOf(empty);
        if (earlier != null) {
            return earlier;
        }
        Outcome outcome = carryOut.apply(numbered.request());
        if (!(numbered.request() instanceof Submission.Barrier)) {
            remembered(empty, outcome instanceof Outcome.Done ? Submission.Numbered.REPEATED : outcome);
        }
        return outcome;
    }
}
