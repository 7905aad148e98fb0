package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.Bytes;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes committed entries on to the {@link ReplicatedState}. It does so on later turns of the loop, in order, because
 * the library would swallow an exception and cannot be called from inside itself.
 */
final class Applier implements StateMachine {
    /** Stands in the library's memory for a snapshot that is on disk. */
    private static final Object SAVED_SNAPSHOT = new Object();

    /** A replay of thousands would otherwise hold up every request on the loop. */
    private static final int MOST_IN_A_TURN = 64;

    /** @param command the one that the action applies, if any */
    private record Step(@Nullable Bytes command, Runnable action) {}

    private final ReplicatedState state;
    private final LoopExecutor executor;
    private final RaftStorage storage;
    private final VoteGate gate;
    private final BlockedElection blockedElection;
    private final Supplier<RaftNodeImpl> node;
    private final Deque<Step> waiting = new ArrayDeque<>();
    private List<Long> electors = List.of();
    private long appliedIndex;
    private int appliedTerm;
    private long bytesSinceSnapshot;

    Applier(
            ReplicatedState state,
            LoopExecutor executor,
            RaftStorage storage,
            VoteGate gate,
            BlockedElection blockedElection,
            Supplier<RaftNodeImpl> node) {
        this.state = state;
        this.executor = executor;
        this.storage = storage;
        this.gate = gate;
        this.blockedElection = blockedElection;
        this.node = node;
    }

    long appliedIndex() {
        return appliedIndex;
    }

    long bytesSinceSnapshot() {
        return bytesSinceSnapshot;
    }

    /** Sets the starts that this voter's next first entry of a term will name. */
    void setElectors(List<Long> starts) {
        electors = starts;
    }

    @Override
    public Object getNewTermOperation() {
        return new Operation.NewTerm(electors);
    }

    @Override
    public Object runOperation(long index, Object operation) {
        executor.unswallowed(() -> gate.onCommitted((Operation) operation));
        blockedElection.onCommitted();
        int term = node.get().state().log().getLogEntry(index).getTerm();
        inOrder(operation instanceof Operation.Command applied ? applied.bytes() : null, () -> {
            if (Elections.followsALoss(term, appliedTerm)) {
                state.onEndLost();
            }
            appliedIndex = index;
            appliedTerm = term;
            if (operation instanceof Operation.Command command) {
                bytesSinceSnapshot += command.bytes().length();
                state.apply(command.bytes());
            } else if (operation instanceof Operation.NewTerm) {
                state.onLeaderChanged();
            }
        });
        return index;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
        executor.unswallowed(() -> saveSnapshot(index));
        chunks.accept(SAVED_SNAPSHOT);
    }

    private void saveSnapshot(long index) {
        bytesSinceSnapshot = 0;
        CoveredEntries.limit(node.get(), index);
        RaftState raft = node.get().state();
        int term = raft.log().getLogEntry(index).getTerm();
        Snapshot header = new Snapshot(index, term, RaftModels.roster(raft.committedGroupMembers()));
        inOrder(null, () -> storage.saveSnapshot(new LoadedSnapshot(header, state.snapshot())));
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
        LoadedSnapshot snapshot = (LoadedSnapshot) chunks.get(0);
        inOrder(null, () -> {
            appliedIndex = index;
            appliedTerm = snapshot.head().term();
            snapshot.install();
        });
    }

    private void inOrder(@Nullable Bytes command, Runnable action) {
        waiting.add(new Step(command, action));
        if (waiting.size() == 1) {
            executor.later(this::takeTurn);
        }
    }

    /** A step stays in the queue while it runs, so that any which it adds asks for no second turn. */
    private void takeTurn() {
        for (int steps = Math.min(MOST_IN_A_TURN, waiting.size()); steps > 0; steps--) {
            Bytes command = waiting.element().command();
            if (command != null && !state.isReadyFor(command, () -> executor.later(this::takeTurn))) {
                return;
            }
            executor.execute(waiting.element().action());
            waiting.remove();
        }
        if (!waiting.isEmpty()) {
            executor.later(this::takeTurn);
        }
    }
}
