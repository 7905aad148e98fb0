package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.consensus.ReplicatedState;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Headway;
import dev.millrace.cluster.runtime.LearningCost;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.sequencer.clock.AgreedClock;
import dev.millrace.cluster.sequencer.clock.SteadiedClock;
import dev.millrace.cluster.sequencer.clock.StepWitness;
import dev.millrace.cluster.sequencer.clock.Timekeeper;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.sequencer.commands.Proposal;
import dev.millrace.cluster.sequencer.history.AuditLog;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.Head;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Root;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.MalformedBytesException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This node's sequencer. As a voter it applies proposals, and as the leader it makes one for each tick. */
public final class Sequencer implements Root {
    /** A tick says that records could be saved at its time, so a leader that cannot commit must soon stop making them. */
    private static final long MOST_UNAPPLIED_MS = 100;

    /** A leader whose turn comes this late may have been replaced meanwhile. */
    private static final long STALL_MS = 70;

    /** The same, if it has made no tick since it last doubted its lead. One that is throttled is late for every turn. */
    private static final long FURTHER_STALL_MS = 300;

    private static final long RETRY_GAP_MS = 2;
    private static final int CATALOG_PER_REPLIES = 16;

    /** For tests that judge the sequencer itself. */
    public interface Observer {
        void onApplied(Bytes command, Tick tick, SequencerState after);
    }

    private final Environment environment;
    private final AgreedState state;
    /** The same, for {@link Replicated} and snapshots alone. */
    private final SequencerState writable;

    private final Control control;
    private final LearningCost learning;
    private final Headway headway;
    private final AgreedClock agreedClock;
    private final Timekeeper timekeeper;
    private BiConsumer<Integer, Runnable> ifAllSpeak = (level, then) -> then.run();
    private final Cadence cadence;
    private final Followers followers;
    private final RecordedTicks recorded;
    private final StepWitness stepWitness;
    private final TableLoads tableLoads;
    private final RepeatsRoom repeatsRoom;
    private final MemoryAccount.Share.Holding textsAndReplies;
    private final WaitingEnvelopes waiting = new WaitingEnvelopes();
    private final Map<String, Decision> admissions = new LinkedHashMap<>();

    /** The times of the proposals that have yet to be applied, with their envelopes. */
    private final TreeMap<Long, Set<WaitingEnvelopes.Name>> unapplied = new TreeMap<>();

    private Observer observer = (command, tick, after) -> {};
    private Consumer<Bytes> commandListener = command -> {};
    private LongSupplier tableBytes = () -> 0;
    private @Nullable Consensus consensus;
    private @Nullable TickLink link;
    private @Nullable String knownLeader;
    private int knownTerm;
    private boolean hasDoubted;
    private boolean isFirstProposal;
    private Loop.Timer nextTurn = () -> {};
    private long nextTurnAtMs = Long.MAX_VALUE;

    public Sequencer(
            Environment environment, SequencerState state, Control control, LearningCost learning, Headway headway) {
        this.headway = headway;
        this.learning = learning;
        this.environment = environment;
        this.control = control;
        this.state = state;
        writable = state;
        agreedClock = new AgreedClock(environment.clock(), environment.address());
        timekeeper = new Timekeeper(environment.clock());
        cadence = new Cadence(state.view()::tickPeriodMs);
        recorded = new RecordedTicks(environment.loop());
        followers = new Followers(state::isPast);
        stepWitness = new StepWitness(state.view());
        textsAndReplies = environment.memory().share(MemoryUse.CATALOG).newHolding();
        repeatsRoom = new RepeatsRoom(environment.memory(), control::windowsClaims);
        tableLoads = new TableLoads(
                state.view(),
                environment.memory().share(MemoryUse.TABLES),
                () -> tableBytes.getAsLong(),
                control::windowsClaims);
    }

    /** Throws {@link MalformedBytesException} unless this release can read the command. */
    public static void checkReadable(Bytes command) {
        Proposal.CODEC.decode(command);
    }

    /** Joins the Raft group. The link and Raft each need the sequencer before it can have them. */
    public Consensus start(TickLink tickLink, Function<ReplicatedState, Consensus> raft) {
        link = tickLink;
        Consensus started = raft.apply(new Replicated(tickLink));
        consensus = started;
        return started;
    }

    /** Tells it what this node's tables will take once they have every change that is in the log. */
    public void weighTablesWith(LongSupplier loggedBytes) {
        tableBytes = loggedBytes;
    }

    /** Tells it where to find the ticks that were made before this start. */
    public void findTicksIn(BiConsumer<Long, Consumer<List<Tick>>> history) {
        recorded.readFrom(history);
    }

    /** Tells it how to go on with a step only if every member now speaks a level. */
    public void checkLevelsWith(BiConsumer<Integer, Runnable> check) {
        ifAllSpeak = check;
    }

    public void observe(Observer newObserver) {
        observer = newObserver;
    }

    /** For a backup. The listener replaces any other, and hears each command once {@link #head} is its tick. */
    public void tellOfCommands(Consumer<Bytes> listener) {
        commandListener = listener;
    }

    /** The last tick that this voter has made. */
    public Head head() {
        return Head.of(state.view());
    }

    /** The state as of that tick. */
    public ReplicatedState.Image capture() {
        return new Captured(writable.snapshot());
    }

    AgreedState state() {
        return state;
    }

    /** This node's clock, as it is to be reported. */
    public SteadiedClock ownClock() {
        return agreedClock.own();
    }

    /** Of use on the leader only. */
    public Optional<String> clockProblem() {
        return agreedClock.problem().or(() -> Optional.ofNullable(timekeeper.problem()));
    }

    /** Says which sources hold streams back. Of use on a voter only. */
    public List<String> awaitedSources() {
        return state.awaitedSources();
    }

    public int term() {
        return consensus == null ? 0 : consensus.term();
    }

    /** Of use on a voter only. */
    public AuditLog.Page auditFrom(long from) {
        return state.auditFrom(from);
    }

    /** The view hears late of a change of voters, so this asks Raft. */
    public boolean areVotersRecorded() {
        return consensus != null && consensus.voters().equals(state.view().voters());
    }

    @Override
    public @Nullable String leader() {
        return consensus == null ? null : consensus.leader();
    }

    /** Until a voter has its log again, Raft may name others than those that seated it. */
    @Override
    public boolean holdsVote() {
        List<String> voters = consensus == null ? List.of() : consensus.voters();
        return voters.contains(environment.address())
                || (consensus != null
                        && !voters.isEmpty()
                        && !consensus.isVoting()
                        && consensus.rememberedVoters().contains(environment.address()));
    }

    @Override
    public long loggedThrough() {
        return state.view().tickIndex() + (consensus == null ? 0 : consensus.uncommittedEntries());
    }

    @Override
    public List<String> rememberedVoters() {
        return consensus == null ? List.of() : consensus.rememberedVoters();
    }

    @Override
    public void take(List<Envelope> envelopes, List<NodeReport> nodeReports, List<Vouch> vouches) {
        noteLeader();
        control.hear(envelopes, nodeReports, vouches);
        envelopes.forEach(this::enqueue);
        if (!envelopes.isEmpty() && consensus != null && consensus.isLeader()) {
            agreedClock.nowMs(consensus.voters()).ifPresent(agreedMs -> {
                cadence.onArrival(envelopes, agreedMs);
                takeTurnWithin(untilNextTickMs(agreedMs));
            });
        }
        for (NodeReport report : nodeReports) {
            agreedClock.observe(report.address(), report.wallMs(), report.heldStepMs());
            if (report.joining() && !isOverdue(report)) {

                admissions.put(
                        report.address(), new Decision.Admit(report.address(), report.rack(), report.startId(), false));
            }
        }
    }

    @Override
    public @Nullable Tick unarchived(long index) {
        return state.unarchived(index);
    }

    private void enqueue(Envelope envelope) {
        if (envelope.submission() instanceof Submission.FinalizeUpgrade upgrade) {
            ifAllSpeak.accept(upgrade.level(), () -> waiting.add(envelope));
        } else {
            waiting.add(envelope);
        }
    }

    /** A start's first request to join may be held up until that start has died, and must not undo its loss. */
    private boolean isOverdue(NodeReport joining) {
        Member member = state.view().member(joining.address());
        return !joining.admitted() && member != null && member.startId() == joining.startId();
    }

    private void takeTurnWithin(long gapMs) {
        long atMs = environment.clock().steadyMs() + gapMs;
        if (atMs < nextTurnAtMs) {
            nextTurn.cancel();
            nextTurnAtMs = atMs;
            nextTurn = environment.loop().schedule(gapMs, this::takeTurn);
        }
    }

    private void takeTurn() {
        boolean hasStalled = environment.clock().steadyMs() - (hasDoubted ? FURTHER_STALL_MS : STALL_MS) > nextTurnAtMs;
        nextTurnAtMs = Long.MAX_VALUE;
        noteLeader();
        if (hasStalled && consensus != null && consensus.voters().size() > 1) {
            // If its log were later the last one left, a tick of the present time would hide what a successor had
            // accepted.
            consensus.doubtLead();
            hasDoubted = true;
        }
        if (consensus != null && consensus.isLeader()) {
            takeTurnWithin(lead(consensus));
        }
    }

    private long untilNextTickMs(long agreedMs) {
        return cadence.untilNextMs(agreedMs, lastTime(), !waiting.isEmpty() || state.hasLongRequest());
    }

    private void noteLeader() {
        String leader = leader();
        if (Objects.equals(leader, knownLeader) && term() == knownTerm) {
            return;
        }
        knownLeader = leader;
        knownTerm = term();
        isFirstProposal = true;
        waiting.clear();
        admissions.clear();
        stepWitness.forget();
        unapplied.clear();
        control.onLeaderChanged();
        Objects.requireNonNull(link).check();
    }

    /** Proposes a tick if one is due, and says how long it is until the next. */
    private long lead(Consensus raft) {
        OptionalLong agreed = agreedClock.nowMs(raft.voters());
        if (agreed.isEmpty()
                || !raft.isSureOfLead()
                || (!unapplied.isEmpty() && agreed.getAsLong() - unapplied.firstKey() > MOST_UNAPPLIED_MS)) {
            return RETRY_GAP_MS;
        }
        long periodMs = state.view().tickPeriodMs();
        long agreedMs = agreed.getAsLong();
        long lastTime = lastTime();
        OptionalLong due = cadence.isSecondTickDue(agreedMs, lastTime)
                ? OptionalLong.of(agreedMs)
                : cadence.holdMs(agreedMs) > 0 ? OptionalLong.empty() : timekeeper.due(agreedMs, lastTime, periodMs);
        due.ifPresent(dueTime -> {
            long time = cadence.timeFor(dueTime, agreedMs);
            cadence.onTick(time, lastTime);
            long shownMs = agreedClock.shownMs(raft.voters()).orElse(agreedMs);
            propose(raft, time, shownMs, timekeeper.onTick(time, lastTime, agreedMs, shownMs));
            if (stepWitness.confirmsStep(time, shownMs) || agreedClock.isCorrection(agreedMs, shownMs)) {
                agreedClock.believeStep(shownMs);
            }
        });
        return untilNextTickMs(agreedMs);
    }

    private long lastTime() {
        return unapplied.isEmpty() ? state.view().time() : unapplied.lastKey();
    }

    private void propose(Consensus raft, long time, long shownMs, Decision.@Nullable OutOfStep outOfStep) {
        unapplied.values().forEach(names -> names.forEach(waiting::remove));
        waiting.take(envelope -> !state.isNew(envelope));
        List<Decision> decisions = new ArrayList<>(admissions.values());
        decisions.add(
                new Decision.Confirm(state.view().tickIndex(), state.view().checksum()));
        LevelRule.review(state.view(), environment.network().knowsOlderBuild(), decisions::add);
        if (outOfStep != null) {
            decisions.add(outOfStep);
        }
        if (shownMs - time > SteadiedClock.STEP_MS + state.view().tickPeriodMs()
                && state.view().follows(Level10.STEPS_AHEAD_ARE_LOGGED)) {
            decisions.add(new Decision.ClocksAhead(shownMs - time));
        }
        if (isFirstProposal && state.hasLostEnd() && lastTime() > 0) {
            decisions.add(new Decision.Make(new Change.TailLost(lastTime())));
        }
        isFirstProposal = false;
        hasDoubted = false;
        control.decide(raft, lastTime(), time, decisions);
        Map<WaitingEnvelopes.Name, Envelope> due = followers.arrange(
                waiting.take(envelope -> !state.holdsUp(envelope.submission())),
                environment.clock().steadyMs(),
                waiting::add);
        control.pace(due.values(), time, decisions);
        stepWitness.review(due.values(), time, shownMs, decisions::add);
        MemoryAccount.Share catalog = environment.memory().share(MemoryUse.CATALOG);
        due.replaceAll((name, envelope) -> tableLoads.judge(envelope, time));
        state.vet(catalog::limitBytes).ifPresent(decisions::add);
        if (state.hasLongRequest() && state.view().follows(Level9.INSTALMENTS_ARE_PACED_BY_COST)) {
            decisions.add(new Decision.Learning(learning.nanosEach(), (int) (100 * headway.spareShare())));
        }
        if (state.hasLongRequest()
                || due.values().stream()
                        .anyMatch(envelope -> envelope.submission() instanceof Submission.Definitions)) {
            long repliesBytes = catalog.mostBytes() / CATALOG_PER_REPLIES;
            decisions.add(new Decision.Room(catalog.limitBytes(), repliesBytes));
        }
        due.replaceAll((name, envelope) -> envelope.submission() instanceof Submission.Definitions request
                ? new Envelope(
                        envelope.incarnation(), envelope.number(), envelope.settledBelow(), control.admit(request))
                : envelope);
        repeatsRoom.review(state, decisions::add);
        Proposal proposal = new Proposal(time, List.copyOf(due.values()), decisions);
        unapplied.put(time, due.keySet());
        admissions.clear();
        raft.propose(Proposal.CODEC.encode(proposal));
        control.reviewLead(raft);
    }

    private void charge() {
        textsAndReplies.resize(state.ownBytes());
    }

    private final class Replicated implements ReplicatedState {
        private final TickLink tickLink;
        private final long startedAt = environment.clock().wallMs();

        Replicated(TickLink tickLink) {
            this.tickLink = tickLink;
        }

        @Override
        public boolean isReadyFor(Bytes command, Runnable askAgain) {
            return !writable.mayDifferFromLeader(command)
                    || Proposal.CODEC.decode(command).time() >= startedAt
                    || recorded.isSettled(state.view().tickIndex() + 1, askAgain);
        }

        @Override
        public void apply(Bytes command) {
            long previousTime = state.view().time();
            long previousChecksum = state.view().checksum();
            Proposal proposal = Proposal.CODEC.decode(command);
            for (Decision decision : proposal.decisions()) {
                if (decision instanceof Decision.Confirm leaders) {
                    tickLink.confirm(leaders.tickIndex(), leaders.checksum());
                }
            }
            Tick tick = writable.apply(proposal, recorded.get(state.view().tickIndex() + 1));
            charge();
            observer.onApplied(command, tick, writable);
            commandListener.accept(command);
            unapplied.headMap(tick.time(), true).clear();
            if (consensus != null && !consensus.isLeader()) {
                agreedClock.observeTick(tick.time());
                if (environment.address().equals(consensus.leader())) {
                    timekeeper.onInheritedTick(tick.time() - previousTime);
                } else {
                    timekeeper.onOthersTick(consensus.leader() != null);
                }
            }
            tickLink.offer(tick, previousChecksum, state.view(), consensus != null && consensus.isLeader());
        }

        @Override
        public long ageMs(Bytes command) {
            return environment.clock().wallMs() - Proposal.CODEC.decode(command).time();
        }

        @Override
        public void onEndLost() {
            writable.onEndLost();
        }

        @Override
        public void onLeaderChanged() {
            takeTurnWithin(0);
        }

        @Override
        public boolean hasRetired(String address) {
            Member member = state.view().member(address);
            return member != null && !member.isActive() && !member.up();
        }

        @Override
        public Image snapshot() {
            return capture();
        }

        @Override
        public Image read(ByteReader in) {
            return new Captured(
                    in.remaining() == 0 ? new SequencerState().snapshot() : SequencerState.Saved.CODEC.decodeRest(in));
        }
    }

    private final class Captured implements ReplicatedState.Image {
        private final SequencerState.Saved saved;

        Captured(SequencerState.Saved saved) {
            this.saved = saved;
        }

        @Override
        public void writeTo(Consumer<Bytes> sink) {
            SequencerState.Saved.CODEC.encode(saved, sink);
        }

        @Override
        public void install() {
            writable.restore(saved);
            charge();
        }
    }
}
