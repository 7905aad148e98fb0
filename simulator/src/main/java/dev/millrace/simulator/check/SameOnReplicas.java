package dev.millrace.simulator.check;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.results.ReadReply;
import dev.millrace.cluster.results.ReadResults;
import dev.millrace.cluster.results.StoredWindow;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Stay;
import dev.millrace.engine.WindowNote;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Every replica of a shard has stored the same lines, marks and losses. A subscriber sees only the replica that is first. */
public final class SameOnReplicas {
    private static final int PAGE_BYTES = 1 << 20;
    private static final long TIMEOUT_MS = 2_000;

    private record Line(long place, @Nullable WindowNote note, int rowCount, String rows) {}

    /** It has every line that is placed after the one time and through the other, but for those that it has deleted. */
    private record Copy(String node, long after, long through, long lastDeletedEnd, List<Line> lines) {
        /** On measured time a window ends before its place. */
        List<Line> within(long from, long to, long deletedEnd) {
            return lines.stream()
                    .filter(line -> line.place > from && line.place <= to)
                    .filter(line -> deletedEnd == 0 || line.note == null || line.note.end() > deletedEnd)
                    .toList();
        }
    }

    private final Fleet fleet;
    private long compared;

    private SameOnReplicas(Fleet fleet) {
        this.fleet = fleet;
    }

    /** For a cluster that has recovered. Returns how many pairs of lines it has compared. */
    public static long check(Fleet fleet) {
        SameOnReplicas check = new SameOnReplicas(fleet);
        ClusterView view = fleet.hosts().stream()
                .map(Host::node)
                .filter(Node.class::isInstance)
                .map(node -> ((Node) node).view())
                .reduce((one, other) -> one.tickIndex() >= other.tickIndex() ? one : other)
                .orElseThrow();
        for (QueryInfo query : List.copyOf(view.catalog().queries())) {
            view.shardMap().stays(query).stream()
                    .filter(stay -> !stay.retired())
                    .toList()
                    .forEach(stay -> check.compare(query, stay, view));
        }
        return check.compared;
    }

    private void compare(QueryInfo query, Stay stay, ClusterView view) {
        long after = Math.max(stay.after(), query.startsAt());
        long end = Math.min(Math.min(stay.through(), query.endsAt()), view.time());
        Change.QueryStopped stopped = view.catalog().stop(query.id());
        // A slice that was ahead of the others may have stored windows past the stop. Final sees that nobody is given
        // them.
        long through = stopped == null ? end : Math.min(end, stopped.stop().at() - 1);
        List<String> addresses = view.replicaMembers(stay.shard().partition()).stream()
                .map(Member::address)
                .toList();
        List<Copy> copies = List.copyOf(fleet.hosts()).stream()
                .filter(host -> addresses.contains(host.address()))
                .map(host -> read(host, stay.shard(), query.id(), after, through))
                .toList();
        for (int at = 1; at < copies.size(); at++) {
            Copy one = copies.get(at - 1);
            Copy other = copies.get(at);
            long from = Math.max(one.after, other.after);
            long to = Math.min(one.through, other.through);
            long deletedEnd = Math.max(one.lastDeletedEnd, other.lastDeletedEnd);
            List<Line> lines = one.within(from, to, deletedEnd);
            List<Line> others = other.within(from, to, deletedEnd);
            if (!lines.equals(others)) {
                throw new Violation(
                        getClass().getSimpleName(),
                        "%s in %s: only %s has %s, and only %s has %s"
                                .formatted(
                                        query.name().written(),
                                        stay.shard(),
                                        one.node,
                                        firstNotIn(lines, others),
                                        other.node,
                                        firstNotIn(others, lines)));
            }
            compared += lines.size();
        }
    }

    private static List<Line> firstNotIn(List<Line> lines, List<Line> others) {
        return lines.stream().filter(line -> !others.contains(line)).limit(2).toList();
    }

    private Copy read(Host host, ShardId shard, long queryId, long after, long through) {
        List<Line> lines = new ArrayList<>();
        long wholeAfter = after;
        long reached = after;
        long lastDeletedEnd = 0;
        long[] partEnds = {0};
        while (reached < through) {
            ReadReply reply =
                    ask(host, new ReadResults(shard, new long[] {queryId}, new long[] {reached}, partEnds, PAGE_BYTES));
            if (reply instanceof ReadReply.Missing missing) {
                wholeAfter = reached = missing.until();
            } else if (reply instanceof ReadReply.Page page) {
                for (int at = 0; at < page.results().windowCount(); at++) {
                    StoredWindow window = StoredWindow.of(page.results(), at);
                    // A large window's rows are elsewhere, so its length stands for them.
                    String rows = window.length() > StoredWindow.LARGE_BYTES || window.isStub()
                            ? ""
                            : HexFormat.of().formatHex(window.body().toArray());
                    lines.add(new Line(window.place(), window.note(), window.rowCount(), window.length() + ":" + rows));
                }
                wholeAfter = Math.max(wholeAfter, page.lastDeleted()[0]);
                lastDeletedEnd = Math.max(lastDeletedEnd, page.lastDeleted()[0]);
                reached = page.throughs()[0];
                partEnds = page.partEnds();
            } else {
                break;
            }
        }
        return new Copy(host.address(), wholeAfter, Math.min(reached, through), lastDeletedEnd, lines);
    }

    private ReadReply ask(Host host, ReadResults request) {
        CompletableFuture<ReadReply> reply = new CompletableFuture<>();
        if (host.node() instanceof Node node) {
            host.machine()
                    .execute(() -> node.messenger()
                            .ask(
                                    host.address(),
                                    request,
                                    ReadReply.class,
                                    TIMEOUT_MS,
                                    reply::complete,
                                    () -> reply.complete(new ReadReply.NotNow())));
            fleet.world().runUntil(reply::isDone, TIMEOUT_MS);
        }
        return reply.getNow(new ReadReply.NotNow());
    }
}
