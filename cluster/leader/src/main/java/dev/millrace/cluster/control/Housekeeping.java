package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Fork;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.ShardMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader's housekeeping: who is up, how far the log may be cut, and how much input the windows can take. */
final class Housekeeping {
    private static final int MISSED_REPORTS_WHEN_DOWN = 6;

    /** Long enough for a reboot, since giving up on a node means copying all that it held. */
    private static final long GIVE_UP_AFTER_MS = 5 * 60_000;

    /** While what the cut frees is needed: twice the usual gap between checkpoints. */
    static final long PRESSED_PATIENCE_MS = 20_000;

    /** Longer than the gap between the checkpoints of the largest state. */
    static final long PATIENCE_MS = 300_000;

    private final ClusterView view;
    private final Reports reports;
    private final CatalogSweep sweep;
    private final CutHolds backups;
    private final ShardLateness lateness = new ShardLateness();
    private long archivedThrough;

    Housekeeping(ClusterView view, Reports reports, CutHolds backups) {
        this.backups = backups;
        this.view = view;
        this.reports = reports;
        sweep = new CatalogSweep(view);
    }

    void review(List<String> voters, Consumer<Decision> decide) {
        reviewPresence(decide);
        if (!voters.equals(view.voters())) {
            decide.accept(new Decision.Make(new Change.VotersChanged(voters)));
        }
        long archived = archivedThrough(voters);
        if (archived > archivedThrough) {
            archivedThrough = archived;
            decide.accept(new Decision.TicksArchived(archived));
        }
        long patienceMs = isPressed() ? PRESSED_PATIENCE_MS : PATIENCE_MS;
        long savedThrough = savedThrough(null, patienceMs);
        for (Backfill backfill : view.backfills().all()) {
            long own = savedThrough(backfill, patienceMs);
            review(backfill, own, decide);
            savedThrough = view.backfills().isLevel(backfill) ? Math.min(savedThrough, own) : savedThrough;
        }
        savedThrough = withTables(
                Math.min(savedThrough, backups.allowedThrough(view.cut().time(), view.time() - patienceMs)));
        if (savedThrough > view.cut().time()) {
            decide.accept(new Decision.ShardsSaved(savedThrough));
        }
        sweep.review(decide);
        long lateMs = lateness.review(view, reports);
        if (lateMs != view.shardsLateMs()) {
            decide.accept(new Decision.Make(new Change.ShardsLate(lateMs)));
        }
    }

    /** For the shards of a backfill, or else for those of none. */
    private long savedThrough(@Nullable Backfill backfill, long patienceMs) {
        ShardMap map = view.shardMap();
        // A newborn fork can start again from its parent, which saves nothing past the fork's edge meanwhile.
        return view.shards().stream()
                .filter(shard -> !map.isNewborn(shard)
                        && !map.isFinished(shard)
                        && Objects.equals(view.backfills().of(shard), backfill))
                .mapToLong(shard -> shardSavedThrough(shard, patienceMs))
                .reduce(Math.min(view.time(), map.newbornsNeedLogFrom(backfill)), Math::min);
    }

    /** It ends only once the view has it level, so that every cut which is decided from then on has allowed for it. */
    private void review(Backfill backfill, long savedThrough, Consumer<Decision> decide) {
        Fork fork = view.shardMap().fork(backfill.shard());
        if (view.backfills().isLevel(backfill) && (fork == null || view.cut().time() >= fork.splitAt())) {
            decide.accept(new Decision.Make(new Change.BackfillEnded(backfill.shard())));
        } else if (savedThrough > backfill.savedThrough()) {
            decide.accept(new Decision.Make(new Change.BackfillSaved(backfill.shard(), savedThrough)));
        }
    }

    private Stream<NodeReport.Health> healthOf(List<Member> members) {
        return members.stream()
                .filter(Member::up)
                .map(reports::of)
                .filter(Objects::nonNull)
                .map(NodeReport::health);
    }

    private void reviewPresence(Consumer<Decision> decide) {

        long available = view.members().stream().filter(Member::isAvailable).count();
        for (Member member : view.members()) {
            long downAfterMs = MISSED_REPORTS_WHEN_DOWN * view.topology().usualReportPeriodMs();
            long silenceMs = reports.silenceMs(member.address());
            if (member.up() && silenceMs > downAfterMs) {
                decide.accept(new Decision.Presence(member.id(), false));
            } else if (!member.up() && silenceMs < downAfterMs / 2 && reports.of(member) != null) {
                decide.accept(new Decision.Presence(member.id(), true));
            } else if (member.isActive() && silenceMs > GIVE_UP_AFTER_MS && available >= ClusterView.COPIES) {
                decide.accept(new Decision.GiveUpOn(member.id()));
            }
        }
    }

    private long archivedThrough(List<String> voters) {
        LongStream synced = voters.stream()
                .map(view::member)
                .filter(Objects::nonNull)
                .map(reports::of)
                .filter(Objects::nonNull)
                .mapToLong(NodeReport::historySynced);
        return reachedBy(voters.size() / 2 + 1, synced);
    }

    /** The cut frees records on disk, and tables' old versions and dropped queries in memory. */
    private boolean isPressed() {
        return healthOf(view.topology().active())
                .map(NodeReport.Health::accounts)
                .anyMatch(accounts -> accounts.diskSpareBytes() < 0
                        || accounts.isOverHalfFull(MemoryUse.TABLES)
                        || accounts.isOverHalfFull(MemoryUse.CATALOG));
    }

    private long shardSavedThrough(ShardId shard, long patienceMs) {
        long cutTime = view.cutOf(shard);
        List<Member> replicas = view.replicaMembers(shard.partition());
        // With no node to take its place, losing the other two would take the log back to its own end, and the cut with
        // it.
        if (view.topology().active().size() > ClusterView.COPIES
                && view.time() - cutTime < patienceMs
                && replicas.stream().anyMatch(member -> mayHaveAnUntoldCheckpoint(member, shard))) {
            return cutTime;
        }
        List<Member> up = replicas.stream().filter(Member::up).toList();
        if (view.time() - cutTime < patienceMs && up.stream().anyMatch(member -> isCatchingUp(member, shard))) {
            return cutTime;
        }
        // In the distant past, a replica that is a moment behind the others is hours behind by the log's time.
        boolean isFarBack =
                view.backfills().of(shard) != null && view.shardMap().floorOf(shard) < view.time() - patienceMs;
        return safeThrough(
                Math.min(2, view.topology().active().size()),
                reports.of(shard, replicas).stream().mapToLong(NodeReport.ShardProgress::savedThrough),
                reports.of(shard, up).stream().mapToLong(NodeReport.ShardProgress::savedThrough),
                cutTime,
                isFarBack ? 0 : view.time() - patienceMs);
    }

    /** It has to fetch a checkpoint, which would be useless if the cut passed it on its way. */
    private boolean isCatchingUp(Member member, ShardId shard) {
        NodeReport report = reports.of(member);
        NodeReport.ShardProgress progress = reports.progressOf(member, shard);
        return report != null
                && !report.health().ready()
                && progress != null
                && progress.savedThrough() < view.cutOf(shard);
    }

    /** It is down, or has yet to read its disk. Until it is back or replaced, its checkpoint may become the only one. */
    private boolean mayHaveAnUntoldCheckpoint(Member member, ShardId shard) {
        NodeReport report = member.up() ? reports.of(member) : null;
        NodeReport.ShardProgress progress = reports.progressOf(member, shard);
        return !view.isWrittenOff(member)
                && (report == null || (!report.health().ready() && (progress == null || progress.savedThrough() == 0)));
    }

    /**
     * Like a batch, a shard's state counts as safe on two disks, so one dead replica does not hold the log for good. But a cut past a working
     * replica's checkpoint would make a good copy useless, so that one is given time to save again.
     */
    static long safeThrough(int disks, LongStream saved, LongStream savedByThoseUp, long cutTime, long awaitedFrom) {
        long oldestAwaited = Math.max(Math.max(1, cutTime), awaitedFrom);
        return savedByThoseUp.filter(time -> time >= oldestAwaited).reduce(reachedBy(disks, saved), Math::min);
    }

    /** A dropped table may have no room to be saved, and need not be once the cut can pass its end. */
    private long withTables(long shardsSavedThrough) {
        long withLive = Math.min(shardsSavedThrough, tablesSavedThrough(NodeReport.Health::liveTablesSavedThrough));
        boolean passesDropped = view.catalog().tables().stream()
                .allMatch(table -> table.droppedAt() == Long.MAX_VALUE || table.droppedAt() <= withLive);
        return passesDropped ? withLive : Math.min(withLive, tablesSavedThrough(NodeReport.Health::tablesSavedThrough));
    }

    /** Every node keeps the tables. Past the cut their changes may be deleted, so a majority, or three, must have saved them. */
    private long tablesSavedThrough(ToLongFunction<NodeReport.Health> savedThrough) {
        if (view.catalog().tables().isEmpty()) {
            return view.time();
        }
        List<Member> active = view.topology().active();
        int disks = Math.min(ClusterView.COPIES, active.size() / 2 + 1);
        return reachedBy(disks, healthOf(active).mapToLong(savedThrough));
    }

    /** The highest value that at least {@code count} of these reach, or 0 if there are too few. */
    static long reachedBy(int count, LongStream values) {
        long[] sorted = values.sorted().toArray();
        return count == 0 || sorted.length < count ? 0 : sorted[sorted.length - count];
    }
}
