package dev.millrace.cluster.status;

import dev.millrace.cluster.control.Controllers;
import dev.millrace.cluster.definitions.Outdated;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.sequencer.Sequencer;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Redundancy;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers for the whole cluster, from the reports that the leader has. */
public final class StatusService {
    private static final long LEADER_REPLY_WITHIN_MS = 2000;
    private static final long LEADER_CHECK_GAP_MS = 200;
    private static final int MOST_LISTED = 100;

    record StatusRequest(String askedOf) {}

    private final Loop loop;
    private final Messenger messenger;
    private final TickLink ticks;
    private final ClusterView view;
    private final Sequencer sequencer;
    private final Controllers control;
    private final Culprits culprits;
    private final Outdated outdated;
    private final Supplier<@Nullable String> whyNoLeader;
    private final Predicate<String> runsASink;

    public StatusService(
            Loop loop,
            Clock clock,
            Messenger messenger,
            TickLink ticks,
            Sequencer sequencer,
            Controllers control,
            Supplier<@Nullable String> whyNoLeader,
            Predicate<String> runsASink,
            Outdated outdated) {
        this.outdated = outdated;
        this.runsASink = runsASink;
        this.whyNoLeader = whyNoLeader;
        this.loop = loop;
        this.messenger = messenger;
        this.ticks = ticks;
        this.sequencer = sequencer;
        this.control = control;
        view = ticks.view();
        culprits = new Culprits(view, control.reports());
        PacedAnswers answers = new PacedAnswers(loop, clock);
        messenger.answer(
                StatusRequest.class,
                ClusterStatus.class,
                (from, request, reply) -> answers.add(() -> {
                    if (messenger.address().equals(sequencer.leader())) {
                        reply.accept(describe(request.askedOf()));
                    }
                }));
    }

    public void status(CompletableFuture<ClusterStatus> reply) {
        askLeader(new StatusRequest(messenger.address()), ClusterStatus.class, reply);
    }

    /** If no leader answers, the reply fails with the reason. */
    public <R> void askLeader(Record request, Class<R> replyType, CompletableFuture<R> reply) {
        String leader = ticks.leader();
        Runnable fail = () -> reply.completeExceptionally(new MillraceException(
                ErrorCode.UNAVAILABLE,
                "no leader answers " + messenger.address() + "; "
                        + Objects.requireNonNullElse(whyNoLeader.get(), "the voters it knows are " + view.voters())));
        if (leader == null) {
            fail.run();
        } else {
            messenger.ask(leader, request, replyType, LEADER_REPLY_WITHIN_MS, reply::complete, fail);
            askSuccessorToo(leader, request, replyType, reply);
        }
    }

    /** The leader may be handing over just as it is asked. */
    private <R> void askSuccessorToo(String asked, Record request, Class<R> replyType, CompletableFuture<R> reply) {
        loop.schedule(LEADER_CHECK_GAP_MS, () -> {
            String leader = Objects.requireNonNullElse(ticks.leader(), asked);
            if (!reply.isDone()) {
                if (!leader.equals(asked)) {
                    messenger.ask(leader, request, replyType, LEADER_REPLY_WITHIN_MS, reply::complete, () -> {});
                }
                askSuccessorToo(leader, request, replyType, reply);
            }
        });
    }

    /** Only on the leader. The nodes are in the order of the view's members. */
    public ClusterStatus describe(String askedOf) {
        List<ShardId> shortForks = ForkCopies.shortOfCopies(view, control.reports());
        List<ClusterStatus.NodeStatus> nodes = view.members().stream()
                .map(member -> describe(member, shortForks.isEmpty()))
                .toList();
        List<ClusterStatus.ShardStatus> shards =
                view.shards().stream().map(this::describe).toList();
        boolean nodesReady = !view.topology().active().isEmpty()
                && view.topology().active().stream()
                        .allMatch(member -> member.up() && healthOf(member).ready());
        boolean settled = haveAllReplicasReported() && control.isSettled() && sequencer.areVotersRecorded();
        List<String> losingGround = control.streamsLosingGround();
        boolean ready = nodesReady && shortForks.isEmpty() && settled && losingGround.isEmpty();
        List<String> problems = new ArrayList<>(listed(losingGround));
        problems.addAll(problems(shortForks));
        problems.addAll(UnreadyNodes.problems(view, control.reports()));
        addIf(nodesReady && !settled, "The cluster is not ready while shards or votes move between nodes.", problems);
        List<ClusterStatus.Backup> backups = BackupStatus.list(control.backups());
        problems.addAll(BackupStatus.problems(backups, view.time()));
        List<ClusterStatus.HeavyQuery> heavy = culprits.heavyQueries();
        List<ClusterStatus.BackfillProgress> backfills = BackfillingQueries.list(view, control.reports());
        List<ClusterStatus.QueryFaults> faults = arithmeticFaults();
        List<ClusterStatus.StoppedQuery> stopped = StoppedQueries.list(view.catalog());
        return new ClusterStatus(
                askedOf,
                messenger.address(),
                sequencer.term(),
                ready,
                view.time(),
                view.catalog().liveStreams().size() - view.derived().all().size(),
                view.catalog().liveQueryCount(),
                nodes,
                shards,
                listed(heavy),
                listed(faults),
                listed(stopped),
                listed(RejectedStreams.list(view)),
                listed(backfills),
                backups,
                problems,
                new ClusterStatus.LeftOut(leftOut(heavy), leftOut(faults), leftOut(stopped), leftOut(backfills)));
    }

    private static <T> List<T> listed(List<T> all) {
        return all.stream().limit(MOST_LISTED).toList();
    }

    private static int leftOut(List<?> all) {
        return Math.max(0, all.size() - MOST_LISTED);
    }

    private ClusterStatus.NodeStatus describe(Member member, boolean forksAreWhole) {
        NodeReport.Health health = healthOf(member);
        List<String> roles = new ArrayList<>();
        addIf(member.address().equals(messenger.address()), "leader", roles);
        addIf(view.voters().contains(member.address()), "voter", roles);
        addIf(view.topology().isRelay(member), "relay", roles);
        addIf(view.topology().isOwner(member), "owner", roles);
        addIf(view.isRobbed(member), "robbed", roles);

        return new ClusterStatus.NodeStatus(
                member.address(),
                member.rack(),
                stateOf(member, forksAreWhole),
                roles,
                health.backlogMs(),
                health.copiesShort(),
                health.recordsEntered(),
                health.requestsRefused(),
                health.messagesSent(),
                health.cpuMs(),
                health.peers(),
                health.steps(),
                health.accounts().memory(),
                health.accounts().disk());
    }

    private ClusterStatus.ShardStatus describe(ShardId shard) {
        List<String> replicas = view.replicaMembers(shard.partition()).stream()
                .map(Member::address)
                .toList();
        return new ClusterStatus.ShardStatus(
                shard.toString(), replicas, control.reports().lagMs(shard, view).orElse(-1));
    }

    /** A node's word that it is ready may be from before it was given its shards. */
    private boolean haveAllReplicasReported() {
        return ShardId.ORDINARY.stream()
                .allMatch(shard -> view.replicaMembers(shard.partition()).stream()
                        .allMatch(member -> control.reports().progressOf(member, shard) != null));
    }

    private String stateOf(Member member, boolean forksAreWhole) {
        return switch (member.standing()) {
            case LOST, LOST_WHILE_DRAINING -> "lost";
            case RESERVE -> "down";
            case DRAINING -> forksAreWhole && isDrained(member) ? "drained" : "draining";
            case ACTIVE -> !member.up() ? "down" : healthOf(member).ready() ? "up" : "starting";
        };
    }

    /** The others must be ready too, since that is what says that they have the ticks, tables and results. */
    private boolean isDrained(Member member) {
        return !view.topology().isOwner(member)
                && !view.voters().contains(member.address())
                && !runsASink.test(member.address())
                && view.topology().active().stream().allMatch(other -> {
                    NodeReport.Health health = healthOf(other);
                    return other.up()
                            && health.ready()
                            && health.copiesShort() == 0
                            && health.auditedThrough() >= view.standingsSinceTick();
                });
    }

    private List<ClusterStatus.QueryFaults> arithmeticFaults() {
        Map<Long, Long> counts = new TreeMap<>();
        for (Member member : view.members()) {
            healthOf(member).shards().stream()
                    .flatMap(shard -> shard.arithmeticFaults().stream())
                    .forEach(faults -> counts.merge(faults.queryId(), faults.count(), Math::max));
        }
        List<ClusterStatus.QueryFaults> faults = new ArrayList<>();
        counts.forEach((id, count) -> {
            QueryInfo query = view.catalog().query(id);
            if (query != null && !query.isUnderstudy()) {
                faults.add(new ClusterStatus.QueryFaults(query.name().written(), count));
            }
        });
        faults.sort(Comparator.comparingLong(ClusterStatus.QueryFaults::count).reversed());
        return faults;
    }

    private List<String> problems(List<ShardId> shortForks) {
        List<String> problems = new ArrayList<>();
        problems.addAll(Redundancy.problems(view));
        problems.addAll(control.placementProblems());
        if (!shortForks.isEmpty()) {
            problems.add("Forks that are short of copies: " + shortForks.size() + ", such as " + shortForks.get(0)
                    + ". Stop no further node until they are whole.");
        }
        addIf(view.isOverloaded(), "The windows are behind, so records are being refused.", problems);
        addIf(
                view.shardsLateMs() > 0 && !view.isOverloaded(),
                "The windows are late, so records are taken more slowly.",
                problems);
        for (Member member : view.members()) {
            healthOf(member).problems().forEach(problem -> problems.add(member.address() + ": " + problem));
        }
        problems.addAll(control.progress().problems());
        problems.addAll(sequencer.awaitedSources());
        sequencer.clockProblem().ifPresent(problems::add);
        problems.addAll(StoppedQueries.problems(view.catalog()));
        problems.addAll(outdated.problems());
        problems.addAll(view.sinks().problems());
        problems.addAll(culprits.problems());
        problems.addAll(culprits.adviceOnStuck(control.stuckForks()));
        return problems;
    }

    private NodeReport.Health healthOf(Member member) {
        NodeReport report = control.reports().of(member);
        return report == null ? NodeReport.Health.UNKNOWN : report.health();
    }

    private static void addIf(boolean condition, String item, List<String> list) {
        if (condition) {
            list.add(item);
        }
    }
}
