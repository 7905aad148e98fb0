package dev.millrace.cluster.control;

import dev.millrace.cluster.consensus.Consensus;
import dev.millrace.cluster.placement.PlacementController;
import dev.millrace.cluster.progress.Progress;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.AgreedState;
import dev.millrace.cluster.sequencer.Control;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.PartialSizes;
import dev.millrace.cluster.ticks.RowsOverdue;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClockDoubt;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Races;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Keeps the nodes' reports, and has each of the leader's controllers review them a few times a second. */
public final class Controllers implements Control {
    private static final long REVIEW_GAP_MS = 200;

    /** Any large fleet has some meters whose own clocks are fast. */
    private static final int LATE_FOR_EACH_ON_TIME = 9;

    /** So that a leader's successor knows as much of it as of any other node that has died. */
    record LeadersReport(NodeReport report) {}

    private final Clock clock;
    private final Messenger messenger;
    private final AgreedState state;
    private final ClusterView view;
    private final Reports reports;
    private final Progress progress;
    private final HoldMemory holdMemory;
    private final SlowStart slowStart;
    private final Housekeeping housekeeping;
    private final ForkBacklogs backlogs;
    private final TickPace pace;
    private final NodeHealth health;
    private final RobbedHosts robbed;

    private final PlacementController placement;
    private final ReducerChoice reducers;
    private final VoterChoice voters;
    private final LeadChoice lead;
    private final Farewells farewells;
    private final Backups backups;
    private final StatementGate statements;
    private long reviewAtMs;
    private long lastReviewTime;

    public Controllers(Clock clock, Messenger messenger, AgreedState state, long shardBudget, boolean dealsEverything) {
        this.clock = clock;
        this.messenger = messenger;
        this.state = state;
        view = state.view();
        reports = new Reports(clock, view);
        progress = new Progress(clock, messenger, view, state.producerProgress());
        holdMemory = new HoldMemory(view, reports, state::sourceWaitOf);
        slowStart = new SlowStart(view, reports, state::reachOfData, holdMemory::boundsBursts);
        backups = new Backups(clock);
        housekeeping = new Housekeeping(view, reports, new CutHolds(clock, messenger, backups));
        backlogs = new ForkBacklogs(view, reports);
        pace = new TickPace(view, reports);
        health = new NodeHealth(view, reports);
        robbed = new RobbedHosts(view, reports);

        placement = new PlacementController(view, reports, health::isLastinglySlow, shardBudget);
        reducers = new ReducerChoice(view, reports, dealsEverything);
        voters = new VoterChoice(messenger.address(), view, reports, health::isLastinglySlow);
        lead = new LeadChoice(messenger.address(), view, reports, new Races(view.topology(), messenger.headway()));
        farewells = new Farewells(view, messenger);
        statements = new StatementGate(view, reports, clock);
        reviewAtMs = clock.steadyMs();
        messenger.on(Starvation.ForksStarved.class, reports::add);
        messenger.on(StolenTime.TimeStolen.class, reports::add);
        messenger.on(PartialSizes.class, reducers::add);
        messenger.on(RowsOverdue.class, (from, rows) -> holdMemory.onOverdue(rows));
        messenger.on(LeadersReport.class, (from, own) -> {
            reports.add(own.report());
            progress.onLeadersReport(own.report());
            lead.onLeadersReport(own.report());
        });
    }

    /** Of use on the leader only. */
    public Reports reports() {
        return reports;
    }

    /** Of use on the leader only. */
    public Progress progress() {
        return progress;
    }

    /** Tells it how long this node's tasks wait for its host. */
    public void judgeOwnHostBy(LongSupplier usualWaitMs) {
        lead.judgeOwnHostBy(usualWaitMs);
    }

    public Backups backups() {
        return backups;
    }

    /** Whether no shard or vote is about to move. */
    public boolean isSettled() {
        return placement.isSettled() && voters.isSettled();
    }

    /** See {@link PlacementController#problems}. */
    public List<String> placementProblems() {
        return placement.problems();
    }

    /** See {@link ForkBacklogs#problems}. */
    public List<String> streamsLosingGround() {
        return backlogs.problems();
    }

    /** See {@link PlacementController#stuckForks}. */
    public List<ShardId> stuckForks() {
        return placement.stuckForks();
    }

    @Override
    public void onLeaderChanged() {
        lastReviewTime = 0;
        reports.startListening();
        progress.onLeaderChanged();
        health.forget();
        robbed.onLeaderChanged();
        lead.onLeaderChanged();
        holdMemory.onLeaderChanged();
        slowStart.forget();
        backlogs.forget();
        reducers.onLeaderChanged();
    }

    @Override
    public void hear(List<Envelope> envelopes, List<NodeReport> nodeReports, List<Vouch> vouches) {
        progress.hear(envelopes, nodeReports, vouches);
        envelopes.forEach(pace::onSubmission);
        for (NodeReport report : nodeReports) {
            reports.add(report);
            if (report.address().equals(messenger.address())) {
                List<String> others = new ArrayList<>(view.voters());
                others.remove(report.address());
                messenger.sendAll(others, new LeadersReport(report));
            }
        }
    }

    @Override
    public void pace(Collection<Envelope> due, long time, List<Decision> decisions) {
        slowStart.pace(due, time, decisions::add);
    }

    @Override
    public void decide(Consensus raft, long previousTime, long time, List<Decision> decisions) {
        progress.review(previousTime, time, Decision.ClocksAhead.in(decisions), decisions::add);
        holdMemory.pace(decisions::add);
        // A review must see what the previous one decided.
        if (clock.steadyMs() < reviewAtMs || view.time() < lastReviewTime || closesWindows(previousTime, time)) {
            return;
        }
        reviewAtMs = clock.steadyMs() + REVIEW_GAP_MS;
        lastReviewTime = time;
        Consumer<Change> make = change -> decisions.add(new Decision.Make(change));
        housekeeping.review(raft.voters(), decisions::add);
        reviewJumps(decisions);
        holdMemory.review(decisions::add);
        slowStart.review();
        backlogs.review(make);
        pace.review(make);

        health.review(messenger.address(), make);
        robbed.review(make);
        reducers.review(time, make);
        placement.review(
                new PlacementOrders(decisions), decisions.stream().noneMatch(Decision.ShardsSaved.class::isInstance));
        List<Decision> made = List.copyOf(decisions);
        decisions.clear();
        farewells.sift(made, decisions::add);
        raft.steerVoters(voters.wantedVoters(raft.voters()));
    }

    /** Among hundreds of nodes a review takes milliseconds, so it leaves such a tick alone, if another will follow at once. */
    private boolean closesWindows(long previousTime, long time) {
        return view.topology().isSpacious()
                && time - previousTime <= Topology.IDLE_TICK_MS
                && Lane.LONG_PANES.epochStart(time) > previousTime;
    }

    /** A fair share of rows on time shows that the others are merely stragglers. It is dated by the view, since this very proposal may jump. */
    private void reviewJumps(List<Decision> decisions) {
        ClockDoubt doubt = new ClockDoubt(view);
        for (NodeReport.Tally tally : reports.tallies(view)) {
            int streamId = tally.streamId();
            if (doubt.isAbout(streamId)) {
                decisions.add(
                        tally.late() > LATE_FOR_EACH_ON_TIME * tally.onTime()
                                ? new Decision.ClocksSeemFast(streamId)
                                : new Decision.Make(new Change.RowOnTime(streamId, view.time())));
            } else if (tally.late() > LATE_FOR_EACH_ON_TIME * Math.max(1, tally.onTime())) {
                decisions.add(new Decision.Make(new Change.RowOnTime(streamId, doubt.lastJumpedFrom())));
            }
        }
    }

    @Override
    public Submission.Definitions admit(Submission.Definitions request) {
        return statements.admit(request);
    }

    @Override
    public List<WindowsClaim> windowsClaims() {
        return view.members().stream()
                .filter(Member::up)
                .map(member -> reports.accountsOf(member).windowsClaim())
                .toList();
    }

    @Override
    public void reviewLead(Consensus raft) {
        lead.review(raft, state.hasLongRequest());
    }
}
