package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.commands.Proposal;
import dev.millrace.cluster.sequencer.statements.Gathering;
import dev.millrace.cluster.sequencer.statements.Instalments;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Finds the places in ticks, commands and the sequencer's state that may hold a sink's secret, so that an archive can do without them. */
public final class SinkSecrets {
    private SinkSecrets() {}

    /** For a tick of the history, which no view will apply again. */
    public static Tick hiddenIn(Tick tick) {
        return new Tick(
                tick.index(),
                tick.time(),
                tick.batches(),
                replacedIn(tick.changes(), SinkTarget::withoutSecrets),
                tick.receipts());
    }

    public static boolean mayBeInCommand(Bytes command) {
        return Proposal.CODEC.decode(command).envelopes().stream().anyMatch(SinkSecrets::mayBeIn);
    }

    /** The state is as a voter encodes it. */
    public static boolean mayBeInState(Bytes encoded) {
        SequencerState.Saved state = SequencerState.Saved.CODEC.decode(encoded);
        return mayBeInALongRequestOf(state)
                || Stream.concat(
                                state.view().changes().stream(),
                                state.ticks().unarchived().stream().flatMap(tick -> tick.changes().stream()))
                        .anyMatch(Change.SinkDefined.class::isInstance);
    }

    /** Those of a state's sinks. */
    public static Stream<SinkTarget> targetsIn(Bytes encoded) {
        return SequencerState.Saved.CODEC.decode(encoded).view().changes().stream()
                .flatMap(change -> change instanceof Change.SinkDefined defined
                        ? Stream.of(defined.sink().target())
                        : Stream.empty());
    }

    static boolean mayBeInALongRequestOf(SequencerState.Saved state) {
        Gathering.Saved pieces = state.gathering();
        return (pieces != null && mayBeIn(pieces.statements()))
                || state.instalments().stream().anyMatch(request -> mayBeIn(request.envelope()));
    }

    static ClusterView.Snapshot replacedIn(ClusterView.Snapshot view, UnaryOperator<SinkTarget> replacement) {
        return new ClusterView.Snapshot(
                view.tickIndex(), view.time(), view.nextOffsets(), replacedIn(view.changes(), replacement));
    }

    private static List<Change> replacedIn(List<Change> changes, UnaryOperator<SinkTarget> replacement) {
        return changes.stream()
                .map(change -> change instanceof Change.SinkDefined defined
                        ? new Change.SinkDefined(defined.sink()
                                .respelled(replacement.apply(defined.sink().target())))
                        : change)
                .toList();
    }

    private static boolean mayBeIn(Envelope envelope) {
        return envelope.submission() instanceof Submission.Definitions request && mayBeIn(request.statements());
    }

    private static boolean mayBeIn(List<Definition> statements) {
        return statements.stream()
                .anyMatch(each -> each instanceof Definition.OfSink
                        || (each instanceof Definition.OfInstalment && mayBeIn(Instalments.open(each))));
    }
}
