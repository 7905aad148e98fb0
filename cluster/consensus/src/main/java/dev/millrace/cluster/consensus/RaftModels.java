package dev.millrace.cluster.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.report.RaftGroupMembers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates between our records and the library's models. */
final class RaftModels {
    static final String GROUP = "ticks";

    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private RaftModels() {}

    static Roster roster(RaftGroupMembers members) {
        return roster(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
    }

    static Roster roster(RaftGroupMembersView view) {
        return roster(view.getLogIndex(), view.getMembers(), view.getVotingMembers());
    }

    static Entry entry(LogEntry entry) {
        Object operation = entry.getOperation();
        if (operation instanceof UpdateRaftGroupMembersOp change) {
            Roster roster = roster(entry.getIndex(), change.getMembers(), change.getVotingMembers());
            operation = new Operation.RosterChange(roster, (Seat) change.getEndpoint(), change.getMode());
        }
        return new Entry(entry.getIndex(), entry.getTerm(), (Operation) operation);
    }

    static RestoredRaftState restoredState(Seat seat, RaftFiles.Contents stored) {
        Snapshot snapshot = stored.snapshot().head();
        Roster roster = snapshot.roster();
        return new RestoredRaftState(
                MODELS.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(seat)
                        .setVoting(roster.voters().contains(seat))
                        .build(),
                view(new Roster(0, roster.voters(), List.of())),
                MODELS.createRaftTermPersistentStateBuilder()
                        .setTerm(stored.ballot().term())
                        .setVotedFor(stored.ballot().votedFor())
                        .build(),
                MODELS.createSnapshotEntryBuilder()
                        .setIndex(snapshot.index())
                        .setTerm(snapshot.term())
                        .setGroupMembersView(view(roster))
                        .setSnapshotChunks(List.of(onlyChunk(stored.snapshot())))
                        .build(),
                logEntries(stored.entries()));
    }

    static RaftMessage append(Seat from, int term, RaftEnvelope.Append append) {
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setPreviousLogIndex(append.previousIndex())
                .setPreviousLogTerm(append.previousTerm())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(logEntries(append.entries()))
                .setFlowControlSequenceNumber(append.flow())
                .build();
    }

    static RaftMessage appended(Seat from, int term, RaftEnvelope.Appended ack) {
        return MODELS.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setLastLogIndex(ack.lastIndex())
                .setFlowControlSequenceNumber(ack.flow())
                .build();
    }

    static RaftMessage snapshotOffer(
            Seat from, int term, RaftEnvelope.SnapshotOffer offer, @Nullable LoadedSnapshot fetched) {
        Snapshot snapshot = offer.snapshot();
        return MODELS.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setSenderLeader(true)
                .setSnapshotIndex(snapshot.index())
                .setSnapshotTerm(snapshot.term())
                .setGroupMembersView(view(snapshot.roster()))
                .setSnapshottedMembers(List.of(from))
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(fetched == null ? null : onlyChunk(fetched))
                .setFlowControlSequenceNumber(offer.flow())
                .build();
    }

    static RaftMessage snapshotWanted(Seat from, int term, RaftEnvelope.SnapshotWanted wanted) {
        return MODELS.createInstallSnapshotResponseBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setSnapshotIndex(wanted.index())
                .build();
    }

    static RaftMessage voteWanted(Seat from, int term, RaftEnvelope.VoteWanted wanted) {
        if (wanted.trial()) {
            return MODELS.createPreVoteRequestBuilder()
                    .setGroupId(GROUP)
                    .setSender(from)
                    .setTerm(term)
                    .setLastLogIndex(wanted.lastIndex())
                    .setLastLogTerm(wanted.lastTerm())
                    .build();
        }
        return MODELS.createVoteRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setLastLogIndex(wanted.lastIndex())
                .setLastLogTerm(wanted.lastTerm())
                .setSticky(wanted.polite())
                .build();
    }

    static RaftMessage takeOver(Seat from, int term, RaftEnvelope.TakeOver takeOver) {
        return MODELS.createTriggerLeaderElectionRequestBuilder()
                .setGroupId(GROUP)
                .setSender(from)
                .setTerm(term)
                .setLastLogIndex(takeOver.lastIndex())
                .setLastLogTerm(takeOver.lastTerm())
                .build();
    }

    private static Roster roster(long index, Collection<RaftEndpoint> members, Collection<RaftEndpoint> voters) {
        return new Roster(
                index,
                voters.stream().map(Seat.class::cast).toList(),
                members.stream()
                        .filter(member -> !voters.contains(member))
                        .map(Seat.class::cast)
                        .toList());
    }

    private static RaftGroupMembersView view(Roster roster) {
        return MODELS.createRaftGroupMembersViewBuilder()
                .setLogIndex(roster.index())
                .setMembers(List.copyOf(roster.members()))
                .setVotingMembers(List.copyOf(roster.voters()))
                .build();
    }

    private static SnapshotChunk onlyChunk(LoadedSnapshot loaded) {
        Snapshot snapshot = loaded.head();
        return MODELS.createSnapshotChunkBuilder()
                .setIndex(snapshot.index())
                .setTerm(snapshot.term())
                .setGroupMembersView(view(snapshot.roster()))
                .setSnapshotChunkCount(1)
                .setOperation(loaded)
                .build();
    }

    private static List<LogEntry> logEntries(List<Entry> entries) {
        List<LogEntry> converted = new ArrayList<>(entries.size());
        for (Entry entry : entries) {
            converted.add(logEntry(entry));
        }
        return converted;
    }

    private static LogEntry logEntry(Entry entry) {
        Object operation = entry.operation();
        if (operation instanceof Operation.RosterChange change) {
            operation = MODELS.createUpdateRaftGroupMembersOpBuilder()
                    .setMembers(List.copyOf(change.roster().members()))
                    .setVotingMembers(List.copyOf(change.roster().voters()))
                    .setEndpoint(change.subject())
                    .setMode(change.mode())
                    .build();
        }
        return MODELS.createLogEntryBuilder()
                .setIndex(entry.index())
                .setTerm(entry.term())
                .setOperation(operation)
                .build();
    }
}
