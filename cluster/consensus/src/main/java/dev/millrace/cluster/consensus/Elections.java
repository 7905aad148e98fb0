package dev.millrace.cluster.consensus;

import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When this voter stands for election, and whether it has won. The library decides how each node votes, but would count
 * a gated vote like any other. Every attempt begins with a trial, so a voter that cannot win disturbs nobody.
 */
final class Elections {
    private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
    private static final long MIN_ATTEMPT_MS = 30;
    private static final long MAX_ATTEMPT_MS = 80;
    private static final int LEAP_TERMS = 100_000;
    /** About a year, so that a wrong clock does not use up the terms. */
    private static final long LONGEST_COUNTED_AGE_S = 1 << 25;

    private static final long RUNNING_WITHIN_MS = 1000;
    private static final long LATE_BALLOTS_MS = 1500;

    private record Ballot(
            String voter,
            long start,
            boolean gated,
            boolean complete,
            boolean restored,
            long commitHeardOf,
            List<Peers.Start> knownStarts) {
        boolean isOriginal() {
            return complete && !restored;
        }
    }

    private final Voter.Host host;
    private final RaftNodeImpl node;
    private final RaftState raft;
    private final VoteGate gate;
    private final PatientClock clock;
    private final RaftStorage storage;
    private final Consumer<List<Long>> onElected;
    private final Map<Seat, Ballot> trialVotes = new LinkedHashMap<>();
    private final Map<Seat, Ballot> votes = new LinkedHashMap<>();
    private int term;
    private long quietUntilMs;

    /** Only once in a silence, or a rival that cannot win would keep everybody from standing. */
    private boolean hasGivenWay;

    private boolean hasLeapt;
    private long doubtsSinceMs = Long.MAX_VALUE;

    /** {@code onElected} gets the starts that the win lets through the gate. */
    Elections(
            Voter.Host host,
            RaftNodeImpl node,
            VoteGate gate,
            PatientClock clock,
            RaftStorage storage,
            Consumer<List<Long>> onElected) {
        this.host = host;
        this.node = node;
        this.gate = gate;
        this.clock = clock;
        this.storage = storage;
        this.onElected = onElected;
        raft = node.state();
        term = raft.term();
    }

    /** Whether entries may have been lost between one of this term and the one before it. Nothing else records that. */
    static boolean followsALoss(int term, int previousTerm) {
        return term - previousTerm >= LEAP_TERMS;
    }

    /** Takes up the term that the gate's witnesses gave, as one in which this voter may already have voted. */
    void enterAt(int witnessedTerm) {
        if (witnessedTerm > raft.term()) {
            node.toFollower(witnessedTerm);
        }
        if (raft.votedEndpoint() == null) {
            raft.grantVote(raft.term(), raft.localEndpoint());
        }
        term = raft.term();
    }

    /** Call after anything that may have raised the term. It leaves the new term's candidate time to finish. */
    void noticeTerm() {
        if (term != raft.term()) {
            term = raft.term();
            trialVotes.clear();
            votes.clear();
            quietUntilMs = clock.nowMs()
                    + storage.syncAllowanceMs()
                    + host.environment().random().nextLong(MIN_ATTEMPT_MS, MAX_ATTEMPT_MS);
            clock.onElection();
        }
    }

    /** Voters time out together, and would split the vote. So one that will back a rival's trial leaves it time to win. */
    void onRival(Seat rival, RaftEnvelope.VoteWanted wanted) {
        BaseLogEntry last = raft.log().lastLogOrSnapshotEntry();
        int lead = wanted.lastTerm() != last.getTerm()
                ? Integer.compare(wanted.lastTerm(), last.getTerm())
                : Long.compare(wanted.lastIndex(), last.getIndex());
        boolean goesFirst = raft.preCandidateState() == null
                || rival.address().compareTo(host.messenger().address()) < 0;
        if (wanted.trial()
                && !hasGivenWay
                && node.isLeaderHeartbeatTimeoutElapsed()
                && (lead > 0 || (lead == 0 && goesFirst))) {
            hasGivenWay = true;
            quietUntilMs = Math.max(quietUntilMs, clock.nowMs() + MIN_ATTEMPT_MS);
        }
    }

    void onBeat(boolean mayStand) {
        hasLeapt &= host.blockedElection().isAccepted();
        doubtsSinceMs = raft.leader() == null ? doubtsSinceMs : Long.MAX_VALUE;
        hasGivenWay &= node.isLeaderHeartbeatTimeoutElapsed();
        if (!node.isLeaderHeartbeatTimeoutElapsed() || clock.nowMs() < quietUntilMs) {
            trialVotes.clear();
            return;
        }
        if (raft.leader() != null || raft.role() == RaftRole.CANDIDATE) {
            node.toFollower(raft.term());
        }
        if (mayStand) {
            node.preCandidate();
            countTrial();
        }
    }

    void onVote(RaftEnvelope envelope, RaftEnvelope.Vote vote) {
        int askedTerm = vote.trial() ? raft.term() + 1 : raft.term();
        Ballot ballot = new Ballot(
                envelope.from().address(),
                envelope.fromStart(),
                envelope.gated(),
                vote.complete(),
                vote.restored(),
                vote.commitHeardOf(),
                vote.knownStarts());
        if (envelope.term() > askedTerm) {
            node.toFollower(envelope.term());
        } else if (envelope.term() == askedTerm && vote.granted() && vote.trial()) {
            trialVotes.put(envelope.from(), ballot);
            countTrial();
        } else if (envelope.term() == askedTerm && vote.granted()) {
            votes.put(envelope.from(), ballot);
            countVotes();
        }
    }

    private void countTrial() {
        if (raft.preCandidateState() != null
                && clock.nowMs() >= quietUntilMs
                && raft.role() == RaftRole.FOLLOWER
                && node.isLeaderHeartbeatTimeoutElapsed()
                && wins(validBallots(trialVotes))
                && !leaps(validBallots(trialVotes))) {
            // The new term ends the old leader's in any case. Voters that stood by it now would only leave nobody
            // leading.
            node.toCandidate(false);
            noticeTerm();
            int ownTerm = term;
            // A lone voter hears no votes, and its own counts once it is durable.
            storage.afterSync(() -> {
                if (raft.term() == ownTerm) {
                    countVotes();
                }
            });
        }
    }

    /**
     * An absent voter may hold the lost end, from a term that nobody here remembers. Its log must never pass for the newer one, so the
     * first attempt after a loss was accepted, or with ballots that cannot rule one out, only moves the term far on. It goes further the
     * older the log is, since one backup may be restored twice.
     */
    private boolean leaps(List<Ballot> ballots) {
        boolean isAccepted = host.blockedElection().isAcceptedFor(startsOf(ballots));
        int lastTerm = raft.log().lastLogOrSnapshotTerm();
        String doubt = lastTerm == 0 || followsALoss(raft.term(), lastTerm) ? null : doubtOf(ballots);
        if (doubt != null && !isAccepted && awaitsMoreBallots(ballots)) {
            return true;
        }
        boolean isDue = isAccepted ? !hasLeapt : doubt != null;
        hasLeapt = isAccepted;
        if (isDue) {
            if (!isAccepted) {
                LOG.warn(
                        "{}. So subscribers will be told that records may have been lost since the log's last tick",
                        doubt);
            }
            node.toFollower(raft.term() + LEAP_TERMS + ageOfLogSeconds());
            noticeTerm();
        }
        return isDue;
    }

    /** Voters that start together answer in any order, and one more ballot may end the doubt. */
    private boolean awaitsMoreBallots(List<Ballot> ballots) {
        long nowMs = host.environment().clock().steadyMs();
        doubtsSinceMs = Math.min(doubtsSinceMs, nowMs);
        return ballots.size() < roster().voters().size() && nowMs - doubtsSinceMs < LATE_BALLOTS_MS;
    }

    /**
     * Why these voters may have forgotten a commit, or null. A disk that was rolled back whole does not show it, so beside one that is known
     * to be bad, or was declared lost, any voter that has restarted may be the second. A copy cannot tell whether it was moved or is a backup.
     */
    private @Nullable String doubtOf(List<Ballot> ballots) {
        if (isWonByTheUngated(ballots)) {
            return null;
        } else if (ballots.stream().noneMatch(Ballot::isOriginal)) {
            return "Every voter's folder is a copy, which may be older than the original";
        }
        List<Ballot> originals = ballots.stream().filter(Ballot::isOriginal).toList();
        List<String> bad = roster().voterAddresses().stream()
                .filter(voter -> originals.stream().map(Ballot::voter).noneMatch(voter::equals))
                .toList();
        boolean isOneTooMany = bad.size() + 1 >= roster().majority();
        return !bad.isEmpty() && isOneTooMany && originals.stream().anyMatch(Ballot::gated)
                ? "The voters " + bad + " are gone, have lost their logs or were restored from copies,"
                        + " and another has restarted, perhaps with an older disk"
                : null;
    }

    private int ageOfLogSeconds() {
        for (long index = raft.log().lastLogOrSnapshotIndex(); raft.log().containsLogEntry(index); index--) {
            if (raft.log().getLogEntry(index).getOperation() instanceof Operation.Command command) {
                long ageMs = host.state().ageMs(command.bytes());
                return (int) Math.max(0, Math.min(LONGEST_COUNTED_AGE_S, ageMs / 1000));
            }
        }
        return 0;
    }

    private void countVotes() {
        List<Ballot> ballots = validBallots(votes);
        if (raft.role() == RaftRole.CANDIDATE && wins(ballots) && !leaps(ballots)) {
            onElected.accept(
                    sparesOne(ballots) ? ballots.stream().map(Ballot::start).toList() : List.of());
        }
    }

    private boolean isWonByTheUngated(List<Ballot> ballots) {
        return ballots.stream().filter(ballot -> !ballot.gated()).count() >= roster().majority();
    }

    private boolean wins(List<Ballot> ballots) {
        return isWonByTheUngated(ballots) || (sparesOne(ballots) && mayElectFrom(ballots));
    }

    /** Every majority that could have committed an entry must have a complete log among these, and nobody may know of a commit that this one lacks. If not, it says so. */
    private boolean mayElectFrom(List<Ballot> ballots) {
        List<String> forgetful = forgetful(ballots);
        int complete = ballots.size() - forgetful.size();
        boolean enoughAreComplete = roster().voters().size() - complete < roster().majority();
        long lastIndex = raft.log().lastLogOrSnapshotIndex();
        boolean hasAllCommits = ballots.stream().allMatch(ballot -> ballot.commitHeardOf() <= lastIndex);
        List<Peers.Start> starts = startsOf(ballots);
        if ((enoughAreComplete && hasAllCommits) || (host.blockedElection().isAcceptedFor(starts) && !isOutdone())) {
            return true;
        }
        host.blockedElection().announce(enoughAreComplete ? List.of() : forgetful, starts);
        return false;
    }

    private static List<Peers.Start> startsOf(List<Ballot> ballots) {
        return ballots.stream()
                .map(ballot -> new Peers.Start(ballot.voter(), ballot.start()))
                .toList();
    }

    /** Copies count as complete only if there is nothing else, since then the whole cluster was restored or moved, which is meant. */
    private static List<String> forgetful(List<Ballot> ballots) {
        boolean hasOriginal = ballots.stream().anyMatch(Ballot::isOriginal);
        return ballots.stream()
                .filter(ballot -> !ballot.complete() || (ballot.restored() && hasOriginal))
                .map(Ballot::voter)
                .sorted()
                .toList();
    }

    /** The voters without logs would elect anyone, and no more must be lost than need be. */
    private boolean isOutdone() {
        BaseLogEntry last = raft.log().lastLogOrSnapshotEntry();
        return roster().voterAddresses().stream()
                .anyMatch(voter -> !voter.equals(host.messenger().address())
                        && host.messenger().silenceMs(voter) < RUNNING_WITHIN_MS
                        && gate.hasLongerLog(voter, last.getTerm(), last.getIndex()));
    }

    private boolean sparesOne(List<Ballot> ballots) {
        return ballots.size() >= gate.votesToSpareOne(roster());
    }

    /** With this voter's own. A vote is void if anybody knows its caster by another start, which may have forgotten it. */
    private List<Ballot> validBallots(Map<Seat, Ballot> cast) {
        List<Peers.Start> known = new ArrayList<>(host.peers().knownStarts(roster()));
        cast.values().forEach(ballot -> known.addAll(ballot.knownStarts()));
        List<Ballot> valid = new ArrayList<>();
        valid.add(new Ballot(
                host.messenger().address(),
                host.peers().ownStart(),
                !gate.isOpen(),
                storage.isComplete(),
                storage.isRestored(),
                gate.commitHeardOf(storage.isComplete()),
                List.of()));
        cast.forEach((seat, ballot) -> {
            if (raft.isVotingMember(seat)
                    && known.stream()
                            .noneMatch(
                                    start -> start.address().equals(seat.address()) && start.id() != ballot.start())) {
                valid.add(ballot);
            }
        });
        return valid;
    }

    private Roster roster() {
        return RaftModels.roster(raft.effectiveGroupMembers());
    }
}
