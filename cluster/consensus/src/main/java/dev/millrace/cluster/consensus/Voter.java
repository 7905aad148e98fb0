package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import io.microraft.RaftConfig;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.report.RaftGroupMembers;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's life in one seat of the group, first as a learner if it is not a founder. */
final class Voter {
    private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
    private static final long BEAT_MS = 25;
    private static final long LEADER_TIMEOUT_MS = PatientClock.LEADER_TIMEOUT_MS;
    /** While its leader's beat is overdue. */
    private static final long QUICK_BEAT_MS = 5;

    /** The log since the last snapshot is in memory, and a large cluster's entries are large. */
    private static final long MOST_BYTES_PER_SNAPSHOT = 32 << 20;

    /** Room for a log that was restored from behind a snapshot that a crash kept from being saved. */
    private static final int SPARE_LOG_ENTRIES = 20_000;

    /** What outlasts a seat. The disk queue orders one seat's last writes before the next one's first. */
    record Host(
            Environment environment,
            Messenger messenger,
            Peers peers,
            LostVoters lost,
            BlockedElection blockedElection,
            WorkQueue diskQueue,
            ReplicatedState state,
            Tuning tuning) {}

    /** The library's members in our own terms, which every tick asks for several times. */
    private record Members(RaftGroupMembers source, Roster roster, List<String> voterAddresses) {
        static Members of(RaftGroupMembers source, @Nullable Members last) {
            if (last != null && last.source.equals(source)) {
                return last;
            }
            Roster roster = RaftModels.roster(source);
            return new Members(source, roster, roster.voterAddresses());
        }
    }

    private final Host host;
    private final ClusterKnowledge cluster;
    private final Seat seat;
    private final Supplier<Collection<String>> contacts;
    private final boolean damaged;
    private final VoteGate gate;
    private final PatientClock clock;
    private final LoopExecutor executor;
    private final RaftStorage storage;
    private final Applier applier;
    private final RaftOutbox outbox;
    private final RaftNodeImpl node;
    private final Elections elections;
    private final RaftScrubber scrubber;
    private final SnapshotFetcher fetcher;
    private @Nullable Leadership leadership;
    private @Nullable String announcedLeader;
    private final Vacancy vacancy = new Vacancy();
    private @Nullable Members committed;
    private @Nullable Members latest;
    private long beats;
    private int beatsWithLeaderOverdue;
    private boolean warnedOfLoss;

    Voter(Host host, RaftIdentity identity, RaftFiles files, Supplier<Collection<String>> contacts) {
        this.host = host;
        this.contacts = contacts;
        cluster = identity.cluster();
        seat = Objects.requireNonNull(identity.seat());
        RaftFiles.Contents stored = files.takeContents();
        damaged = stored.damaged();
        Environment environment = host.environment();
        gate = new VoteGate(seat, cluster, host.peers().ownStart(), host.lost(), this::markComplete);
        clock = new PatientClock(environment.clock());
        executor = new LoopExecutor(environment.loop(), this::status);
        storage = new RaftStorage(environment, host.diskQueue(), files, stored, gate::onAppended);
        applier = new Applier(host.state(), executor, storage, gate, host.blockedElection(), this::node);
        outbox = new RaftOutbox(host, executor, cluster.clusterId(), gate, storage, this::raft);
        node = (RaftNodeImpl) RaftNode.newBuilder()
                .setGroupId(RaftModels.GROUP)
                .setRestoredState(RaftModels.restoredState(seat, stored))
                .setConfig(config(host.tuning(), stored.entries().size()))
                .setExecutor(executor)
                .setTransport(outbox)
                .setStateMachine(applier)
                .setStore(storage)
                .setClock(clock)
                .setRandom(new Random(environment.random().nextLong()))
                .build();
        elections = new Elections(host, node, gate, clock, storage, this::lead);
        scrubber = new RaftScrubber(host, identity, storage, executor, this::takeSnapshot);
        fetcher = new SnapshotFetcher(host, this::onSnapshotOffer);
    }

    void start() {
        if (damaged) {
            LOG.warn("The files in raft/ are damaged. This node waits for their contents from another voter");
        }
        node.start().join();
        if (!host.tuning().hasGate()) {
            gate.open();
        }
        beat();
        scrubber.start();
    }

    void close() {
        executor.close();
        storage.close();
        fetcher.close();
        host.state().read(new ByteReader(Bytes.EMPTY)).install();
        host.state().onLeaderChanged();
    }

    Seat seat() {
        return seat;
    }

    boolean isLeader() {
        return leadership != null && leadership.takesProposals(applier.appliedIndex());
    }

    boolean isSureOfLead() {
        return leadership != null && isLeader() && leadership.isSure();
    }

    void whenLeading(Consumer<Leadership> action) {
        if (leadership != null && isLeader()) {
            action.accept(leadership);
        }
    }

    int term() {
        return raft().term();
    }

    @Nullable
    String leader() {
        return raft().leader() instanceof Seat leader ? leader.address() : null;
    }

    boolean isVoting() {
        return gate.isOpen() && storage.isCompleteOnDisk() && raft().isVotingMember(seat);
    }

    List<String> voters() {
        return committed().voterAddresses();
    }

    ClusterKnowledge standing() {
        RaftState raft = raft();
        BaseLogEntry last = raft.log().lastLogOrSnapshotEntry();
        return new ClusterKnowledge(
                cluster.clusterId(),
                cluster.founders(),
                raft.term(),
                last.getTerm(),
                last.getIndex(),
                raft.commitIndex(),
                committed().roster(),
                latest().roster());
    }

    long uncommittedEntries() {
        return raft().log().lastLogOrSnapshotIndex() - raft().commitIndex();
    }

    private Members committed() {
        committed = Members.of(raft().committedGroupMembers(), committed);
        return committed;
    }

    private Members latest() {
        latest = Members.of(raft().effectiveGroupMembers(), latest);
        return latest;
    }

    List<String> possibleMembers() {
        ClusterKnowledge mine = standing();
        return Stream.of(mine.latest(), gate.newestRoster(mine))
                .flatMap(roster -> roster.members().stream().map(Seat::address))
                .toList();
    }

    /** Nothing commits without a lone voter. So if it has led, and others have a later roster, its disk was old. */
    boolean hasForkedFrom(ClusterKnowledge theirs) {
        Roster mine = standing().latest();
        return isLeader() && mine.isLoneVoter(seat) && theirs.committed().index() > mine.index();
    }

    void hear(String from, ClusterKnowledge theirs, boolean isFresh) {
        gate.hear(from, theirs, isFresh);
        introduceIfDue();
    }

    boolean isAddressee(RaftEnvelope envelope) {
        return envelope.clusterId() == cluster.clusterId() && envelope.toSeat() == seat.number();
    }

    /** Whether the leader has a later term's entry where this voter has committed one. It has then gone on without this log's end. */
    boolean isOverruledBy(RaftEnvelope envelope) {
        if (envelope.term() < raft().term()) {
            return false;
        }
        if (envelope.body() instanceof RaftEnvelope.Append append) {
            boolean overrules = overrules(append.previousIndex(), append.previousTerm());
            for (Entry entry : append.entries()) {
                overrules = overrules || overrules(entry.index(), entry.term());
            }
            return overrules;
        }
        return envelope.body() instanceof RaftEnvelope.SnapshotOffer offer
                && overrules(offer.snapshot().index(), offer.snapshot().term());
    }

    private boolean overrules(long index, int term) {
        long committed = raft().commitIndex();
        if (index > committed) {
            return false;
        }
        RaftLog log = raft().log();
        BaseLogEntry last = log.containsLogEntry(committed) ? log.getLogEntry(committed) : log.snapshotEntry();
        return term > last.getTerm();
    }

    void receive(RaftEnvelope envelope) {
        if (!gate.isIntroduced()) {
            return;
        }
        Seat from = envelope.from();
        int term = envelope.term();
        RaftEnvelope.Body body = envelope.body();
        if (body instanceof RaftEnvelope.Append append) {
            if (from.equals(raft().leader())) {
                clock.onLeaderHeard(from.address());
                append.entries().forEach(entry -> clock.onCommand(entry.approximateBytes()));
            } else if (term < raft().term()) {
                clock.onNeedlessElection();
            }
            node.handle(RaftModels.append(from, term, append));
        } else if (body instanceof RaftEnvelope.SnapshotOffer offer) {
            onSnapshotOffer(new SnapshotFetcher.Offer(from, term, offer), null);
        } else if (body instanceof RaftEnvelope.VoteWanted wanted) {
            elections.onRival(from, wanted);
            node.handle(RaftModels.voteWanted(from, term, wanted));
        } else if (body instanceof RaftEnvelope.TakeOver takeOver) {
            vacancy.onHandover(from.address());
            node.handle(RaftModels.takeOver(from, term, takeOver));
        } else if (body instanceof RaftEnvelope.Vote vote) {
            elections.onVote(envelope, vote);
        } else if (term > raft().term()) {
            node.toFollower(term);
        } else if (term == raft().term() && leadership != null && leadership.isCurrent()) {
            leadership.onReply(envelope);
        }
        elections.noticeTerm();
        noticeLeader();
    }

    private void noticeLeader() {
        String leader = leader();
        if (!Objects.equals(leader, announcedLeader)) {
            listenForReturn(announcedLeader);
            announcedLeader = leader;
            vacancy.onLeader(leader);
            host.state().onLeaderChanged();
        }
    }

    /** How long a leader that was given up stays silent shows whether to wait longer next time. */
    private void listenForReturn(@Nullable String former) {
        if (former != null && !former.equals(seat.address())) {
            Runnable onReturn = clock.onLeaderGivenUp(former);
            if (clock.leaderSilenceMs() >= LEADER_TIMEOUT_MS) {
                host.messenger().probe(former, CommonStalls.LONGEST_MS, onReturn, () -> {});
            }
        }
    }

    /** The library would not answer an offer that this voter is already past. It does answer an append from there. */
    private void onSnapshotOffer(SnapshotFetcher.Offer offer, @Nullable LoadedSnapshot fetched) {
        Snapshot snapshot = offer.body().snapshot();
        if (snapshot.index() < raft().commitIndex()) {
            node.handle(RaftModels.append(
                    offer.from(),
                    offer.term(),
                    new RaftEnvelope.Append(
                            snapshot.index(),
                            snapshot.term(),
                            0,
                            List.of(),
                            offer.body().flow())));
        } else if (fetched == null
                && offer.body().toFetch()
                && snapshot.index() > raft().commitIndex()
                && offer.term() >= raft().term()) {
            fetcher.take(offer);
        } else {
            node.handle(RaftModels.snapshotOffer(offer.from(), offer.term(), offer.body(), fetched));
        }
    }

    void serveSnapshot(SnapshotFetcher.SnapshotRequest request, Consumer<Piece> reply) {
        storage.serveSnapshot(request, reply);
    }

    private void beat() {
        Invariants.check(!RaftNodeStatus.isTerminal(node.getStatus()), "Raft is running");
        clock.onBeat(raft().leader() != null && !seat.equals(raft().leader()));
        introduceIfDue();
        if (leadership != null && leadership.isCurrent()) {
            leadership.onBeat();
        } else if (gate.isIntroduced()) {
            lookForLeadersProcess();
            elections.onBeat(mayStand());
        }
        if (beats % (gate.isIntroduced() ? Peers.GREETING_GAP_MS / BEAT_MS : 2) == 0) {
            greet();
        }
        if (applier.bytesSinceSnapshot() > bytesPerSnapshot()) {
            takeSnapshot();
        }
        noticeLeader();
        beats++;
        // The jitter keeps voters that started together from standing together.
        long gapMs = BEAT_MS - host.environment().random().nextLong(BEAT_MS / 5);
        executor.after(Math.min(gapMs, Math.max(QUICK_BEAT_MS, untilLeaderIsOverdueMs())), this::beat);
    }

    private long untilLeaderIsOverdueMs() {
        return raft().leader() == null || seat.equals(raft().leader())
                ? Long.MAX_VALUE
                : BEAT_MS + QUICK_BEAT_MS - clock.leaderSilenceMs();
    }

    /** A leader whose process has ended is not waited for. The probe makes the attempt to connect that a later beat learns of. */
    private void lookForLeadersProcess() {
        String leader = leader();
        if (leader == null || untilLeaderIsOverdueMs() > 0) {
            beatsWithLeaderOverdue = 0;
        } else if (beatsWithLeaderOverdue++ > 0 && host.environment().network().isRefusedBy(leader)) {
            clock.skip(LEADER_TIMEOUT_MS);
            vacancy.onRefusal();
        } else if (clock.leaderSilenceMs() < 2 * LEADER_TIMEOUT_MS || beats % (BEAT_MS / QUICK_BEAT_MS) == 0) {
            host.messenger().probe(leader, LEADER_TIMEOUT_MS, () -> {}, () -> {});
        }
    }

    /** Voters apply the same bytes, so with equal limits all would encode a snapshot at once. */
    private long bytesPerSnapshot() {
        List<String> voters = voters();
        int place = Math.max(0, voters.indexOf(seat.address()));
        return MOST_BYTES_PER_SNAPSHOT - MOST_BYTES_PER_SNAPSHOT / 4 * place / voters.size();
    }

    /** A voter that is adrift asks everybody. A leader reminds the founders that no longer vote, in case they were wiped. */
    private void greet() {
        boolean adrift = raft().leader() == null;
        if (!adrift && !isLeader()) {
            return;
        }
        ClusterKnowledge mine = standing();
        Collection<String> audience = adrift
                ? contacts.get()
                : cluster.founders().stream()
                        .filter(founder -> mine.latest().seatOf(founder).isEmpty()
                                && !host.state().hasRetired(founder))
                        .toList();
        audience.forEach(address -> host.peers().greet(address, adrift, List.of(), mine));
    }

    private void introduceIfDue() {
        if (gate.isIntroduced()) {
            return;
        }
        ClusterKnowledge mine = standing();
        // Founders that all lost their logs would look to each other like a new cluster.
        if (!gate.knowsOfAnyEntry(mine) && (damaged || !host.peers().hasListened())) {
            return;
        }
        Roster roster = gate.newestRoster(mine);
        if (roster.isLoneVoter(seat) ? mayGoOnAlone(mine) : gate.hasEnoughWitnesses(roster)) {
            gate.introduce();
            if (!damaged && mine.term() == 0 && gate.highestTermHeard() == 0) {
                // Nobody has led yet, so there was nothing to lose.
                markComplete();
            }
            elections.enterAt(gate.highestTermHeard());
        }
    }

    /** Nobody can vouch for a lone voter. It can only listen for a node that contradicts it. */
    private boolean mayGoOnAlone(ClusterKnowledge mine) {
        if (!host.peers().hasListened()) {
            return false;
        }
        boolean hasLostEntries = damaged || gate.knowsOfLostEntries(mine);
        if (hasLostEntries && !warnedOfLoss) {
            warnedOfLoss = true;
            LOG.error(
                    "The files in raft/ are damaged or out of date, and no other voter is known. This node waits for one");
        }
        return !hasLostEntries;
    }

    /** A gated voter does not trust its own roster against a newer one. */
    private boolean mayStand() {
        ClusterKnowledge mine = standing();
        return mine.latest().voters().contains(seat)
                && gate.newestRoster(mine).voters().equals(mine.latest().voters());
    }

    private void lead(List<Long> electors) {
        gate.open();
        applier.setElectors(electors);
        node.toLeader();
        leadership = new Leadership(node, clock, storage, outbox);
        LOG.info(
                "Leading the voters in term {}, since {}",
                raft().term(),
                vacancy.cause(seat.address(), clock.leaderSilenceMs()));
    }

    /** The library takes none in an election. Then, or if it has nothing new to save, the next beat or scrub asks again. */
    void takeSnapshot() {
        if (raft().role() != RaftRole.CANDIDATE) {
            executor.stopIfFails(node.takeSnapshot());
        }
    }

    private RaftNodeStatus status() {
        return node.getStatus();
    }

    private void markComplete() {
        storage.markComplete();
    }

    private RaftNodeImpl node() {
        return node;
    }

    private RaftState raft() {
        return node.state();
    }

    /** The stored log may be of any length, since a snapshot waits while the disk has no room. */
    private static RaftConfig config(Tuning tuning, int storedEntries) {
        return RaftConfig.newBuilder()
                .setLeaderHeartbeatPeriodSecs(BEAT_MS * PatientClock.LIBRARY_SPEEDUP / 1_000)
                .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_MS * PatientClock.LIBRARY_SPEEDUP / 1_000)
                .setCommitCountToTakeSnapshot(tuning.commitsPerSnapshot())
                .setMaxPendingLogEntryCount(SPARE_LOG_ENTRIES + storedEntries)
                .setTransferSnapshotsFromFollowersEnabled(false)
                .build();
    }
}
