package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.sequencer.history.TickKeeper;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Resettlement;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.SinkTarget;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The sequencer's state as a restore rebuilds it, away from any node: a copy that a voter gave, and the commands that followed. */
public final class ArchivedState {
    private static final int FORMAT = 1;

    private final SequencerState state = new SequencerState();

    /** From the whole of a file that {@link #spoolOn} wrote, with each sink's target replaced. */
    public ArchivedState(Bytes file, UnaryOperator<SinkTarget> targets) {
        state.restore(withTargets(SequencerState.Saved.CODEC.decode(SealedFile.contentOf(file)), targets));
    }

    /** Where a voter puts a {@link Sequencer#capture} for a backup to read. */
    public static SealedFile spoolOn(Disk disk) {
        return new SealedFile(disk, "raft/backup", FORMAT).spool();
    }

    public void apply(Bytes command) {
        state.apply(command);
    }

    public ClusterView view() {
        return state.view();
    }

    /** All the statements of the long request that is partly applied, if there is one. Those that only add something may be in instalments. */
    public List<Definition> requestUnderWay() {
        return state.requestUnderWay();
    }

    /** A file of the state as it is now, with each sink's target replaced. Empty while a long request that defines a sink is under way. */
    public Optional<Bytes> asFile(UnaryOperator<SinkTarget> targets) {
        SequencerState.Saved now = state.snapshot();
        return SinkSecrets.mayBeInALongRequestOf(now)
                ? Optional.empty()
                : Optional.of(SealedFile.wholeOf(FORMAT, SequencerState.Saved.CODEC.encode(withTargets(now, targets))));
    }

    /** The state to found a cluster with, whose nodes have every tick on their disks. Its first tick says that the log's end is lost. */
    public Bytes resettled(Resettlement nodes, UnaryOperator<SinkTarget> targets) {
        SequencerState.Saved old = state.snapshot();
        return SequencerState.Saved.CODEC.encode(new SequencerState.Saved(
                nodes.apply(SinkSecrets.replacedIn(old.view(), targets)),
                new Origins.Saved(old.origins().lastIncarnation(), List.of()),
                old.producers(),
                old.conditions(),
                old.registry(),
                new TickKeeper.Saved(List.of(), old.ticks().marks()),
                old.audit(),
                old.points(),
                old.instalments(),
                old.learnt(),
                old.replies(),
                /* hasLostEnd= */ true,
                old.sharing(),
                old.sources(),
                old.recovery(),
                old.series(),
                old.filedAudit(),
                old.view().time(),
                null,
                old.settledAt(),
                old.currentProducers()));
    }

    private static SequencerState.Saved withTargets(SequencerState.Saved old, UnaryOperator<SinkTarget> targets) {
        return new SequencerState.Saved(
                SinkSecrets.replacedIn(old.view(), targets),
                old.origins(),
                old.producers(),
                old.conditions(),
                old.registry(),
                new TickKeeper.Saved(
                        old.ticks().unarchived().stream()
                                .map(SinkSecrets::hiddenIn)
                                .toList(),
                        old.ticks().marks()),
                old.audit(),
                old.points(),
                old.instalments(),
                old.learnt(),
                old.replies(),
                old.hasLostEnd(),
                old.sharing(),
                old.sources(),
                old.recovery(),
                old.series(),
                old.filedAudit(),
                old.committedTime(),
                old.gathering(),
                old.settledAt(),
                old.currentProducers());
    }
}
