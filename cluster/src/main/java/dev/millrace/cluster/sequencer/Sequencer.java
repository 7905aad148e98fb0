package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.access.AuditLog;
import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.ReplicatedState;
import dev.millrace.cluster.placement.PlacementController;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Root;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.RuleChange;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This node's sequencer. As a voter it applies proposals, and as the leader it makes one for each tick. */
public final class Sequencer implements Root {
    private static final int MOST_UNAPPLIED_PROPOSALS = 10;
    private static final int MOST_WAITING_ENVELOPES = 20_000;
    private static final long REVIEW_GAP_MS = 200;
    private static final long FOLLOWER_CHECK_GAP_MS = 25;
    private static final long DORMANT_CHECK_GAP_MS = 1000;

    private record EnvelopeName(int incarnation, long number) {}

    private final Environment environment;
    private final SequencerState state = new SequencerState();
    private final Reports reports;
    private final TickPace pace;
    private final Staffing staffing;
    private final Supervisor supervisor;
    private final PlacementController placement;
    private final CallUps callUps;
    private final Stalls stalls;
    private final AgreedClock agreedClock;
    private final Timekeeper timekeeper;
    private final Map<EnvelopeName, Envelope> waiting = new LinkedHashMap<>();
    private final Map<String, Decision> admissions = new LinkedHashMap<>();

    /** The times of the proposals that have yet to be applied, with their envelopes. */
    private final TreeMap<Long, Set<EnvelopeName>> unapplied = new TreeMap<>();

    private @Nullable Consensus consensus;
    private @Nullable TickLink link;
    private @Nullable String knownLeader;
    private long reviewAtMs;

    private long lastReviewTime;

    public Sequencer(Environment environment, Messenger messenger, long shardBudget) {
        this.environment = environment;
        reports = new Reports(environment.clock());
        pace = new TickPace(environment.clock(), state.view(), reports);
        staffing = new Staffing(state.view(), reports);
        supervisor = new Supervisor(state.view(), reports);
        placement = new PlacementController(state.view(), reports, staffing::isShunned, shardBudget);
        stalls = new Stalls(state.view(), reports);
        callUps = new CallUps(state.view(), reports, messenger);
        agreedClock = new AgreedClock(environment.clock(), environment.address());
        timekeeper = new Timekeeper(environment.clock());
        reviewAtMs = environment.clock().steadyMs();
    }

    /** Joins the Raft group. The link and Raft each need the sequencer before it can have them. */
    public Consensus start(TickLink tickLink, Function<ReplicatedState, Consensus> raft) {
        link = tickLink;
        Consensus started = raft.apply(new Replicated(tickLink));
        consensus = started;
        environment.loop().execute(() -> runAgainAndAgain(started));
        return started;
    }

    SequencerState state() {
        return state;
    }

    /** Of use on the leader only. */
    public Reports reports() {
        return reports;
    }

    /** This node's clock, as it is to be reported. */
    public SteadiedClock ownClock() {
        return agreedClock.own();
    }

    /** Of use on the leader only. */
    public Optional<String> clockProblem() {
        return Optional.ofNullable(timekeeper.problem());
    }

    /** Of use on a voter only. */
    public AuditLog audit() {
        return state.audit();
    }

    /** Whether no shard or vote is about to move. The view hears late of a change of voters, so Raft is asked too. */
    public boolean isSettled() {
        return placement.isSettled()
                && staffing.isSettled()
                && callUps.isSettled()
                && consensus != null
                && consensus.voters().equals(state.view().voters());
    }

    @Override
    public @Nullable String leader() {
        return consensus == null ? null : consensus.leader();
    }

    @Override
    public List<String> rememberedVoters() {
        return consensus == null ? List.of() : consensus.rememberedVoters();
    }

    @Override
    public void take(List<Envelope> envelopes, List<NodeReport> nodeReports) {
        noteLeader();
        for (Envelope envelope : envelopes) {
            if (waiting.size() < MOST_WAITING_ENVELOPES) {
                waiting.put(new EnvelopeName(envelope.incarnation(), envelope.number()), envelope);
            }
        }
        for (NodeReport report : nodeReports) {
            reports.add(report);
            agreedClock.observe(report.address(), report.wallMs(), report.heldStepMs());
            if (report.joining() && !isOverdue(report)) {
                boolean reservist = report.service() != NodeReport.Service.REGULAR;
                admissions.put(
                        report.address(),
                        new Decision.Admit(report.address(), report.rack(), report.startId(), reservist));
            }
        }
    }

    @Override
    public @Nullable Tick unarchived(long index) {
        return state.unarchived(index);
    }

    /** A start's first request to join may be held up until that start has died, and must not undo its loss. */
    private boolean isOverdue(NodeReport joining) {
        Member member = state.view().member(joining.address());
        return !joining.admitted() && member != null && member.startId() == joining.startId();
    }

    private void runAgainAndAgain(Consensus raft) {
        noteLeader();
        long gapMs =
                raft.isLeader() ? lead(raft) : raft.voters().isEmpty() ? DORMANT_CHECK_GAP_MS : FOLLOWER_CHECK_GAP_MS;
        environment.loop().schedule(gapMs, () -> runAgainAndAgain(raft));
    }

    private void noteLeader() {
        String leader = leader();
        if (Objects.equals(leader, knownLeader)) {
            return;
        }
        knownLeader = leader;
        waiting.clear();
        admissions.clear();
        unapplied.clear();
        lastReviewTime = 0;
        reports.startListening();
        Objects.requireNonNull(link).check();
    }

    /** Proposes a tick if one is due, and says how long it is until the next. */
    private long lead(Consensus raft) {
        OptionalLong agreed = agreedClock.nowMs(raft.voters());
        if (agreed.isEmpty() || unapplied.size() >= MOST_UNAPPLIED_PROPOSALS) {
            return 2;
        }
        if (!waiting.isEmpty()) {
            pace.onSubmissions();
        }
        long periodMs = pace.periodMs();
        long agreedMs = agreed.getAsLong();
        long lastTime = unapplied.isEmpty() ? state.view().time() : unapplied.lastKey();
        timekeeper.due(agreedMs, lastTime, periodMs).ifPresent(time -> {
            long shownMs = agreedClock.shownMs(raft.voters()).orElse(agreedMs);
            propose(raft, time, timekeeper.onTick(time, lastTime, agreedMs, shownMs));
        });
        return periodMs - Math.floorMod(agreedMs, periodMs);
    }

    private void propose(Consensus raft, long time, Decision.@Nullable OutOfStep outOfStep) {
        unapplied.values().forEach(names -> names.forEach(waiting::remove));
        waiting.values().removeIf(envelope -> !state.isNew(envelope));
        List<Decision> decisions = new ArrayList<>(admissions.values());
        stalls.review(unapplied.isEmpty() ? state.view().time() : unapplied.lastKey(), time, decisions::add);
        if (state.view().rulesChangedAt() == RuleChange.NOT_YET) {
            decisions.add(new Decision.ChangeRules());
        }
        if (outOfStep != null) {
            decisions.add(outOfStep);
        }
        long proposedAtMs = environment.clock().steadyMs();

        // A review must see what the previous one decided.
        if (proposedAtMs >= reviewAtMs && state.view().time() >= lastReviewTime) {
            reviewAtMs = proposedAtMs + REVIEW_GAP_MS;
            lastReviewTime = time;
            supervisor.review(raft.voters(), decisions::add);

            pace.review();
            callUps.review(decisions::add);
            staffing.review(decisions::add);
            placement.review(
                    new PlacementOrders(decisions),
                    decisions.stream().noneMatch(Decision.ShardsSaved.class::isInstance));
            raft.steerVoters(staffing.wantedVoters(raft.voters()));
        }
        Proposal proposal = new Proposal(time, List.copyOf(waiting.values()), decisions);
        unapplied.put(time, new HashSet<>(waiting.keySet()));
        waiting.clear();
        admissions.clear();
        raft.propose(Proposal.CODEC.encode(proposal));
    }

    private final class Replicated implements ReplicatedState {
        private final TickLink tickLink;

        Replicated(TickLink tickLink) {
            this.tickLink = tickLink;
        }

        @Override
        public void apply(Bytes command) {
            Tick tick = state.apply(Proposal.CODEC.decode(command));
            unapplied.headMap(tick.time(), true).clear();
            if (consensus != null && !consensus.isLeader()) {
                agreedClock.observeTick(tick.time());
                timekeeper.onOthersTick();
            }
            tickLink.offer(tick, state.view());
        }

        @Override
        public Supplier<Bytes> snapshot() {
            SequencerState.Saved saved = state.snapshot();
            return () -> SequencerState.Saved.CODEC.encode(saved);
        }

        @Override
        public void restore(Bytes snapshot) {
            state.restore(
                    snapshot.length() == 0 ? new SequencerState().snapshot() : SequencerState.Saved.decode(snapshot));
        }
    }
}
