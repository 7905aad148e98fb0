package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Resettlement;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/** The sequencer's state as a restore rebuilds it, away from any node: a copy that a voter gave, and the commands that followed. */
public final class ArchivedState {
    private static final int FORMAT = 1;

    private final SequencerState state = new SequencerState();

    /** From the whole of a file that {@link #spoolOn} wrote. */
    public ArchivedState(Bytes file) {
        state.restore(SequencerState.Saved.CODEC.decode(SealedFile.contentOf(file)));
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

    /** The state to found a cluster with, whose nodes have every tick on their disks. Its first tick says that the log's end is lost. */
    public Bytes resettled(Resettlement nodes) {
        SequencerState.Saved old = state.snapshot();
        return SequencerState.Saved.CODEC.encode(new SequencerState.Saved(
                nodes.apply(old.view()),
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
                old.settledAt()));
    }
}
