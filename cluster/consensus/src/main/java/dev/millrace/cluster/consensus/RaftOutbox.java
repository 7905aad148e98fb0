package dev.millrace.cluster.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Sends the library's messages. A leader's go at once, so that its own sync overlaps its followers'. All others speak
 * for what is on this voter's disk, and wait until it is.
 *
 * <p>The library resends whatever is unanswered after 25 ms, however large. So entries are left out of a
 * message while an earlier copy may still be on its way, or while the follower is silent.
 */
final class RaftOutbox implements Transport {
    private static final int MAX_APPEND_BYTES = 4 << 20;
    /** Each time that the same entries go unanswered, the link is taken to be a quarter as fast. */
    private static final long FIRST_BYTES_PER_MS = 20_000;

    private static final long LEAST_BYTES_PER_MS = 100;
    private static final long LONGEST_WAIT_MS = 2000;
    private static final long SILENT_MS = 500;

    /** The library announces every commit. Followers get their ticks through the tree, so that can wait for the next append. */
    private static final long LEAST_EMPTY_GAP_MS = 15;

    /** The last entries sent to a follower. */
    private record Shipment(long toStart, long firstIndex, long lastIndex, long bytesPerMs, long dueAtMs) {}

    private final Voter.Host host;
    private final LoopExecutor executor;
    private final long clusterId;
    private final VoteGate gate;
    private final RaftStorage storage;
    private final Supplier<RaftState> raft;
    private final long start;
    private final Map<String, Shipment> shipments = new HashMap<>();
    private final Map<String, Long> appendedAtMs = new HashMap<>();

    RaftOutbox(
            Voter.Host host,
            LoopExecutor executor,
            long clusterId,
            VoteGate gate,
            RaftStorage storage,
            Supplier<RaftState> raft) {
        this.host = host;
        this.executor = executor;
        this.clusterId = clusterId;
        this.gate = gate;
        this.storage = storage;
        this.raft = raft;
        start = host.peers().ownStart();
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
        return host.messenger().silenceMs(((Seat) endpoint).address()) < SILENT_MS;
    }

    boolean hearsFrom(Seat seat, long itsStart) {
        return isReachable(seat) && host.peers().startOf(seat.address()) == itsStart;
    }

    @Override
    public void send(RaftEndpoint endpoint, RaftMessage message) {
        executor.unswallowed(() -> send((Seat) endpoint, message));
    }

    private void send(Seat to, RaftMessage message) {
        if (message instanceof AppendEntriesRequest append) {
            if (isWorthSending(to, append)) {
                sendNow(to, append.getTerm(), append(to, append));
            }
        } else if (message instanceof InstallSnapshotRequest offer) {
            offerSnapshot(to, offer);
        } else if (gate.isIntroduced()) {
            RaftEnvelope envelope = envelope(to, message.getTerm(), promise(message));
            storage.afterSync(() -> host.messenger().send(to.address(), envelope));
        }
    }

    void sendNow(Seat to, int term, RaftEnvelope.Body body) {
        host.messenger().send(to.address(), envelope(to, term, body));
    }

    private RaftEnvelope envelope(Seat to, int term, RaftEnvelope.Body body) {
        Seat from = (Seat) raft.get().localEndpoint();
        return new RaftEnvelope(
                clusterId, from, start, to.number(), host.peers().startOf(to.address()), !gate.isOpen(), term, body);
    }

    private boolean isWorthSending(Seat to, AppendEntriesRequest request) {
        long nowMs = host.environment().clock().steadyMs();
        Long lastMs = appendedAtMs.get(to.address());
        boolean hasAll = raft.get().leaderState().getFollowerState(to).matchIndex()
                == raft.get().log().lastLogOrSnapshotIndex();
        if (hasAll && request.getLogEntries().isEmpty() && lastMs != null && nowMs - lastMs < LEAST_EMPTY_GAP_MS) {
            return false;
        }
        appendedAtMs.put(to.address(), nowMs);
        return true;
    }

    private RaftEnvelope.Append append(Seat to, AppendEntriesRequest request) {
        List<Entry> entries = new ArrayList<>();
        long firstIndex = request.getPreviousLogIndex() + 1;
        if (!request.getLogEntries().isEmpty() && isReachable(to) && !isOnItsWay(to, firstIndex)) {
            long bytes = 0;
            for (LogEntry logEntry : request.getLogEntries()) {
                if (bytes >= MAX_APPEND_BYTES || isWithheld(to, logEntry.getIndex())) {
                    break;
                }
                Entry entry = RaftModels.entry(logEntry);
                entries.add(entry);
                bytes += entry.approximateBytes();
            }
            noteShipment(to, firstIndex, firstIndex + entries.size() - 1, bytes);
        }
        return new RaftEnvelope.Append(
                request.getPreviousLogIndex(),
                request.getPreviousLogTerm(),
                request.getCommitIndex(),
                entries,
                request.getFlowControlSequenceNumber());
    }

    private boolean isWithheld(Seat to, long index) {
        return index == raft.get().effectiveGroupMembers().getLogIndex()
                && ThirdVoter.isPending(raft.get(), to, index - 1);
    }

    private void offerSnapshot(Seat to, InstallSnapshotRequest request) {
        Snapshot head = new Snapshot(
                request.getSnapshotIndex(),
                request.getSnapshotTerm(),
                RaftModels.roster(request.getGroupMembersView()));
        sendNow(
                to,
                request.getTerm(),
                new RaftEnvelope.SnapshotOffer(
                        head, request.getSnapshotChunk() != null, request.getFlowControlSequenceNumber()));
    }

    private boolean isOnItsWay(Seat to, long index) {
        Shipment last = shipments.get(to.address());
        return last != null
                && last.firstIndex() <= index
                && index <= last.lastIndex()
                && last.toStart() == host.peers().startOf(to.address())
                && host.environment().clock().steadyMs() < last.dueAtMs();
    }

    private void noteShipment(Seat to, long firstIndex, long lastIndex, long bytes) {
        Shipment last = shipments.get(to.address());
        long bytesPerMs = last != null && last.firstIndex() == firstIndex
                ? Math.max(LEAST_BYTES_PER_MS, last.bytesPerMs() / 4)
                : FIRST_BYTES_PER_MS;
        long dueAtMs = host.environment().clock().steadyMs() + Math.min(LONGEST_WAIT_MS, bytes / bytesPerMs);
        shipments.put(
                to.address(),
                new Shipment(host.peers().startOf(to.address()), firstIndex, lastIndex, bytesPerMs, dueAtMs));
    }

    private RaftEnvelope.Body promise(RaftMessage message) {
        RaftState state = raft.get();
        if (message instanceof AppendEntriesSuccessResponse ack) {
            return new RaftEnvelope.Appended(
                    ack.getLastLogIndex(), state.lastApplied(), ack.getFlowControlSequenceNumber());
        } else if (message instanceof AppendEntriesFailureResponse refusal) {
            long refused = refusal.getExpectedNextIndex();
            long afterLast = state.log().lastLogOrSnapshotIndex() + 1;
            return new RaftEnvelope.Mismatch(refused, refused > afterLast ? afterLast : state.commitIndex() + 1);
        } else if (message instanceof InstallSnapshotResponse wanted) {
            return new RaftEnvelope.SnapshotWanted(wanted.getSnapshotIndex());
        } else if (message instanceof PreVoteRequest trial) {
            return new RaftEnvelope.VoteWanted(true, true, trial.getLastLogIndex(), trial.getLastLogTerm());
        } else if (message instanceof VoteRequest request) {
            return new RaftEnvelope.VoteWanted(
                    false, request.isSticky(), request.getLastLogIndex(), request.getLastLogTerm());
        } else if (message instanceof PreVoteResponse trial) {
            return new RaftEnvelope.Vote(
                    true,
                    trial.isGranted(),
                    storage.isComplete(),
                    storage.isRestored(),
                    gate.commitHeardOf(storage.isComplete()),
                    List.of());
        }
        List<Peers.Start> known = host.peers().knownStarts(RaftModels.roster(state.effectiveGroupMembers()));
        return new RaftEnvelope.Vote(
                false,
                ((VoteResponse) message).isGranted(),
                storage.isComplete(),
                storage.isRestored(),
                gate.commitHeardOf(storage.isComplete()),
                known);
    }
}
