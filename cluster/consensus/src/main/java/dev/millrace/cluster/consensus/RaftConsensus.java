package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.Piece;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds or founds this node's cluster, and runs a {@link Voter} for as long as the node holds a seat. A node without
 * one asks until it learns which cluster it is in. After that it has no timers, and only answers greetings.
 */
public final class RaftConsensus implements Consensus {
    /** A data folder has this file once its node has been in a cluster. */
    public static final String CLUSTER_FILE = "cluster-id";

    private static final Logger LOG = LoggerFactory.getLogger(RaftConsensus.class);

    private static final long FOUNDER_GAP_MS = 50;
    private static final long JOINER_GAP_MS = 500;
    private static final long ORDER_ANSWERED_WITHIN_MS = 1000;
    private static final long REPEAT_ANSWERED_WITHIN_MS = 4000;

    private final Environment environment;
    private final JoinList joinList;
    private final List<String> joinContacts;
    private final boolean toldOfNobody;
    private final Peers peers;
    private final Founding founding;
    private final ClusterStamp clusterStamp;
    private final LostVoters lost;
    private final BlockedElection blockedElection;
    private final WorkQueue diskQueue;
    private final Voter.Host host;
    private @Nullable RaftIdentity identity;
    private @Nullable Voter voter;
    private @Nullable ProducerNumber foundedUnder;
    private boolean changingSeat;

    /** The first few of {@code join} found the cluster if it is new, at once or on {@link #init}. With an empty list, this node runs alone. */
    public RaftConsensus(
            Environment environment,
            Messenger messenger,
            List<String> join,
            boolean awaitsInit,
            ReplicatedState state) {
        this(environment, messenger, join, awaitsInit, state, Tuning.forNodeAt(environment.address()));
    }

    RaftConsensus(
            Environment environment,
            Messenger messenger,
            List<String> join,
            boolean awaitsInit,
            ReplicatedState state,
            Tuning tuning) {
        this.environment = environment;
        joinList = new JoinList(environment.address(), join);
        joinContacts = joinList.contacts();
        toldOfNobody = join.isEmpty();
        peers = new Peers(environment, messenger);
        lost = new LostVoters(environment, messenger, this::contacts);
        blockedElection = new BlockedElection(environment.clock(), messenger, this::contacts);
        diskQueue = environment.newLogIoQueue();
        host = new Voter.Host(environment, messenger, peers, lost, blockedElection, diskQueue, state, tuning);
        messenger.on(RaftGreeting.class, this::onGreeting);
        messenger.on(RaftEnvelope.class, this::onEnvelope);
        messenger.answer(SnapshotFetcher.SnapshotRequest.class, Piece.class, (from, request, reply) -> {
            if (voter == null) {
                reply.accept(Piece.NONE);
            } else {
                voter.serveSnapshot(request, reply);
            }
        });
        messenger.meetStrangers(RaftGreeting.class, this::askForStanding);

        SealedFile.Content stored = RaftIdentity.file(environment.disk()).read();
        clusterStamp = new ClusterStamp(environment.disk(), environment.address());
        boolean blank = stored instanceof SealedFile.Content.Missing
                && !RaftFiles.exist(environment.disk())
                && clusterStamp.stampedAtStart().isEmpty()
                && !Reservation.isDamagedOn(environment.disk());
        founding = new Founding(environment.address(), peers, join, joinContacts, blank, awaitsInit);
        founding.reserve(Reservation.on(environment.disk()));
        messenger.answer(Founding.Order.class, Founding.Answer.class, (from, order, reply) -> onOrder(order, reply));
        if (stored instanceof SealedFile.Content.Intact intact) {
            RaftIdentity found = RaftIdentity.CODEC.decode(intact.bytes());
            clusterStamp.checkAddress(found, join);
            resume(found);
            if (!clusterStamp.wasCurrentAtStart(found.cluster())) {
                diskQueue.post(() -> clusterStamp.stamp(found.cluster()));
            }
            return;
        }
        if (!blank) {
            LOG.error(
                    "raft/charter is damaged or missing. This node waits for its cluster, and will not found a new one."
                            + " If that cluster is gone, restore a backup or start with an empty data folder");
        }
        seekCluster();
    }

    /** Goes through the commands on a disk that no node is running on. */
    public static void forEachStoredCommand(Disk disk, Consumer<Bytes> visitor) {
        RaftFiles.forEachCommand(disk, visitor);
    }

    @Override
    public boolean isLeader() {
        return voter != null && voter.isLeader();
    }

    @Override
    public @Nullable String leader() {
        return voter == null ? null : voter.leader();
    }

    @Override
    public void takeSnapshot() {
        if (voter != null) {
            voter.takeSnapshot();
        }
    }

    @Override
    public long uncommittedEntries() {
        return voter != null && voter.isVoting() ? voter.uncommittedEntries() : 0;
    }

    @Override
    public int term() {
        return voter == null ? 0 : voter.term();
    }

    @Override
    public boolean isVoting() {
        return voter != null && voter.isVoting();
    }

    @Override
    public List<String> voters() {
        if (voter != null) {
            return voter.voters();
        }
        // A seated node is not dormant, though it may still be reading its log.
        return identity != null && identity.seated() ? rememberedVoters() : List.of();
    }

    @Override
    public List<String> rememberedVoters() {
        return identity == null ? List.of() : identity.cluster().committed().voterAddresses();
    }

    @Override
    public void propose(Bytes command) {
        if (voter != null) {
            voter.whenLeading(leadership -> leadership.propose(command));
        }
    }

    @Override
    public void doubtLead() {
        if (voter != null) {
            voter.whenLeading(Leadership::doubt);
        }
    }

    @Override
    public boolean isSureOfLead() {
        return voter != null && voter.isSureOfLead();
    }

    @Override
    public void steerVoters(List<String> wanted) {
        if (voter != null) {
            voter.whenLeading(leadership -> leadership.steer(wanted));
        }
    }

    @Override
    public boolean handOver(Predicate<String> suits, String why) {
        if (voter == null || !isLeader()) {
            return false;
        }
        voter.whenLeading(leadership -> leadership.handOver(suits, why));
        return !isLeader();
    }

    @Override
    public void declareLost(String address) {
        lost.declare(address);
    }

    @Override
    public void acceptLoss() {
        blockedElection.accept();
    }

    @Override
    public void init(@Nullable ProducerNumber number, CompletableFuture<Void> reply) {
        if (knowsOfACluster()) {
            refuseUnlessRepeated(number, reply);
            return;
        }
        if (reservation() != null) {
            reply.completeExceptionally(
                    new MillraceException(ErrorCode.BAD_REQUEST, environment.address() + " " + Founding.RESERVED));
            return;
        }
        order(number, ORDER_ANSWERED_WITHIN_MS, reply, obstacle -> {
            if (identity == null) {
                reply.completeExceptionally(new MillraceException(ErrorCode.UNAVAILABLE, obstacle));
            } else {
                refuseUnlessRepeated(number, reply);
            }
        });
    }

    /**
     * Only the first founder knows which order it carried out. To ask it founds nothing, since once this node has taken its place in a
     * cluster, no node outside that hears the order.
     */
    private void refuseUnlessRepeated(@Nullable ProducerNumber number, CompletableFuture<Void> reply) {
        if (number == null || founding.founders().isEmpty()) {
            reply.completeExceptionally(clusterExists());
        } else if (changingSeat) {
            environment.loop().schedule(FOUNDER_GAP_MS, () -> refuseUnlessRepeated(number, reply));
        } else {
            order(number, REPEAT_ANSWERED_WITHIN_MS, reply, obstacle -> reply.completeExceptionally(clusterExists()));
        }
    }

    private void order(
            @Nullable ProducerNumber number, long patienceMs, CompletableFuture<Void> reply, Consumer<String> refuse) {
        String first = founding.founders().get(0);
        host.messenger()
                .ask(
                        first,
                        new Founding.Order(number),
                        Founding.Answer.class,
                        patienceMs,
                        answer -> Optional.ofNullable(answer.obstacle())
                                .ifPresentOrElse(refuse, () -> reply.complete(null)),
                        () -> refuse.accept(first + ", the first node in --join, does not answer"));
    }

    @Override
    public @Nullable String problem() {
        String strangers = clusterStamp.problem(standing());
        return strangers != null ? strangers : identity == null ? founding.problem() : blockedElection.problem();
    }

    @Override
    public @Nullable Reservation reservation() {
        return founding.reservation();
    }

    @Override
    public void reserve(Reservation reservation, Runnable then) {
        founding.reserve(reservation);
        diskQueue.run(() -> reservation.saveOn(environment.disk()), then);
    }

    /** With more founders, those that lack the state could elect each other. */
    @Override
    public void foundFrom(Bytes state, Runnable then) {
        List<String> founders = List.of(environment.address());
        RaftIdentity founder = founderOf(
                ClusterKnowledge.founding(Objects.requireNonNull(reservation()).clusterId(), founders));
        LOG.info("Founding a cluster from an archive");
        replaceStoredState(founder, () -> RaftFiles.beginWith(environment.disk(), founders, state), () -> {
            resume(founder);
            then.run();
        });
    }

    @Override
    public OptionalLong clusterId() {
        return identity == null
                ? OptionalLong.empty()
                : OptionalLong.of(identity.cluster().clusterId());
    }

    private void seekCluster() {
        if (identity != null) {
            return;
        }
        if (founding.isDue()) {
            found();
            return;
        }
        founding.askForOrder();
        if (founding.isFounder()) {
            joinContacts.forEach(address -> greet(address, true));
        } else if (!joinContacts.isEmpty()) {
            greet(joinContacts.get(environment.random().nextInt(joinContacts.size())), true);
        }
        environment.loop().schedule(founding.isFounder() ? FOUNDER_GAP_MS : JOINER_GAP_MS, this::seekCluster);
    }

    /** The answer goes first, since a node outside the new cluster would not hear it afterwards. */
    private void onOrder(Founding.Order order, Consumer<Founding.Answer> reply) {
        if (foundedUnder != null && foundedUnder.equals(order.number())) {
            reply.accept(new Founding.Answer(null));
            return;
        }
        String obstacle = identity != null ? environment.address() + " is in a cluster" : founding.obstacle();
        reply.accept(new Founding.Answer(obstacle));
        if (obstacle == null) {
            foundedUnder = order.number();
            found();
        }
    }

    private void found() {
        ClusterKnowledge cluster =
                ClusterKnowledge.founding(environment.random().nextLong(), founding.founders());
        LOG.info("Founding a cluster with the voters {}", cluster.founders());
        changeIdentity(founderOf(cluster));
    }

    private RaftIdentity founderOf(ClusterKnowledge cluster) {
        return new RaftIdentity(
                cluster, cluster.latest().seatOf(environment.address()).orElseThrow(), true);
    }

    /** A folder that has only traces of one names no founders. */
    @Override
    public boolean knowsOfACluster() {
        return identity != null || founding.founders().isEmpty();
    }

    private MillraceException clusterExists() {
        return new MillraceException(
                ErrorCode.CLUSTER_EXISTS, environment.address() + " already belongs to a cluster, so nothing was done");
    }

    private void onEnvelope(String from, RaftEnvelope envelope) {
        peers.noteStart(from, envelope.fromStart());
        if (voter == null || envelope.toStart() != peers.ownStart() || !voter.isAddressee(envelope)) {
            askForStanding(from);
        } else if (identity != null && voter.isOverruledBy(envelope)) {
            LOG.error(
                    "The voters have gone on without the end of this node's Raft log. It drops that log, and takes theirs");
            changeIdentity(identity);
        } else {
            voter.receive(envelope);
        }
    }

    private void askForStanding(String address) {
        if (!changingSeat) {
            greet(address, true);
        }
    }

    private void onGreeting(String from, RaftGreeting greeting) {
        if (changingSeat) {
            return;
        }
        peers.noteStart(from, greeting.start());
        if (identity == null) {
            founding.hear(from, greeting);
        }
        if (greeting.wantsReply() && !(Peers.isQuestion(greeting) && isRetired(from))) {
            greet(from, false);
        }
        ClusterKnowledge theirs = greeting.standing();
        if (theirs == null) {
            return;
        }
        ClusterKnowledge mine = standing();
        if (identity == null || mine == null) {
            consider(from, theirs, greeting.yourStart() == peers.ownStart());
        } else if (shouldYield(mine, theirs) && believes(from, theirs)) {
            adopt(theirs);
        } else if (mine.clusterId() == theirs.clusterId()) {
            clusterStamp.noteFellow(from);
            boolean hasForked = voter != null && voter.hasForkedFrom(theirs);
            learn(
                    identity,
                    from,
                    hasForked ? theirs : theirs.asHeardBy(mine),
                    greeting.yourStart() == peers.ownStart());
        } else if (theirs.hasEntries()) {
            ignore(from, theirs);
            if (founding.needsNoOrder() && clusterStamp.isOffshoot(mine, theirs)) {
                throw new MillraceException(
                        ErrorCode.UNAVAILABLE,
                        "this data folder belongs to a second cluster, founded with no 'millrace init' while the one with the voters "
                                + theirs.committed().voterAddresses()
                                + " was out of reach. To keep this folder's cluster, stop those nodes. To rejoin them, move this folder aside, and start the node with a new one and --join "
                                + from);
            }
        }
    }

    /** One that still has a seat may be needed for a majority. */
    private boolean isRetired(String address) {
        return voter != null
                && host.state().hasRetired(address)
                && !voter.possibleMembers().contains(address);
    }

    /** For a node with no identity. A listed node may answer under another spelling of its address, and then {@code wasAsked}. */
    private void consider(String from, ClusterKnowledge theirs, boolean wasAsked) {
        if (clusterStamp.stampedAtStart().isPresent() && !clusterStamp.isOf(theirs)) {
            ignore(from, theirs);
        } else if (founding.mayJoin(theirs)
                && (wasAsked || clusterStamp.isOf(theirs) || reservation() != null || believes(from, theirs))) {
            adopt(theirs);
        }
    }

    private boolean believes(String from, ClusterKnowledge theirs) {
        return joinList.addresses().contains(from) || joinList.fits(theirs, founding.founders());
    }

    private void ignore(String stranger, ClusterKnowledge theirs) {
        if (clusterStamp.noteStranger(stranger, theirs)) {
            LOG.error("{} belongs to another cluster, and is ignored", stranger);
            Optional.ofNullable(clusterStamp.problem(standing()))
                    .ifPresent(problem -> LOG.error("It seems that {}", problem));
            contacts().forEach(this::askForStanding);
        }
    }

    /** A first founder that is wiped while it founds may draw a second id. An id under which nothing happened yields. */
    private boolean shouldYield(ClusterKnowledge mine, ClusterKnowledge theirs) {
        return mine.clusterId() != theirs.clusterId()
                && founding.mayJoin(theirs)
                && !mine.hasEntries()
                && (theirs.hasEntries() || theirs.clusterId() < mine.clusterId());
    }

    private void adopt(ClusterKnowledge cluster) {
        Seat seat = cluster.latest().seatOf(environment.address()).orElse(null);
        if (seat != null || cluster.commitIndex() > Roster.FOUNDING_INDEX) {
            changeIdentity(new RaftIdentity(cluster.asHearsay(), seat, seat != null));
        }
    }

    private void learn(RaftIdentity current, String from, ClusterKnowledge theirs, boolean isFresh) {
        Seat offered = theirs.latest().seatOf(environment.address()).orElse(null);
        if (offered != null && current.isNews(offered)) {
            changeIdentity(new RaftIdentity(theirs.asHearsay(), offered, true));
        } else if (voter != null && voter.hasForkedFrom(theirs)) {
            abandonFork(current);
        } else if (voter != null && theirs.provesGone(voter.seat())) {
            LOG.info("This node is no longer a voter");
            changeIdentity(new RaftIdentity(theirs.asHearsay(), current.seat(), false));
        } else if (voter != null) {
            voter.hear(from, theirs, isFresh);
        }
    }

    private void abandonFork(RaftIdentity current) {
        replaceStoredState(current, () -> {}, () -> {
            throw new IllegalStateException("This node ran alone from an old disk while its cluster had other voters."
                    + " What it did alone is lost. Start it again with an empty data folder");
        });
    }

    private void changeIdentity(RaftIdentity next) {
        replaceStoredState(next, () -> {}, () -> resume(next));
    }

    private void replaceStoredState(RaftIdentity next, Runnable beginLog, Runnable then) {
        if (voter != null) {
            voter.close();
            voter = null;
        }
        identity = next;
        changingSeat = true;
        peers.renewOwnStart();
        diskQueue.run(
                () -> {
                    RaftFiles.erase(environment.disk());
                    beginLog.run();
                    RaftIdentity.file(environment.disk()).write(RaftIdentity.CODEC.encode(next));
                    clusterStamp.stamp(next.cluster());
                },
                then);
    }

    private void resume(RaftIdentity stored) {
        identity = stored;
        host.messenger().joinCluster(stored.cluster().clusterId());
        changingSeat = stored.seated();
        if (stored.seated()) {
            diskQueue.submit(
                    () -> new RaftFiles(
                            environment.disk(),
                            environment.diskAccount(),
                            stored.cluster().founders(),
                            host.state()),
                    files -> {
                        changingSeat = false;
                        voter = new Voter(host, stored, files, this::contacts);
                        voter.start();
                    });
        }
    }

    private @Nullable ClusterKnowledge standing() {
        if (voter != null) {
            return voter.standing();
        }
        return identity == null ? null : identity.cluster();
    }

    /** A node that was told of no other lets none join. With an empty disk it would not know to wait for them. */
    private void greet(String address, boolean wantsReply) {
        if (toldOfNobody && voters().equals(List.of(environment.address()))) {
            peers.turnAway(address);
        } else if (identity == null && !joinList.addresses().contains(address)) {
            peers.question(address, wantsReply, reservation() == null ? founding.founders() : List.of());
        } else {
            peers.greet(
                    address,
                    wantsReply,
                    identity == null && reservation() == null ? founding.founders() : List.of(),
                    standing());
        }
    }

    /** Everybody who may be a voter, or may know who is. */
    private Collection<String> contacts() {
        Set<String> contacts = new LinkedHashSet<>(joinContacts);
        if (identity != null) {
            contacts.addAll(identity.cluster().founders());
            contacts.addAll(identity.cluster().committed().voterAddresses());
        }
        if (voter != null) {
            contacts.addAll(voter.possibleMembers());
        }
        contacts.remove(environment.address());
        return contacts;
    }
}
