package dev.millrace.simulator.measured;

import static dev.millrace.simulator.measured.ReportedTimeFaultsTest.count;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Spells;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Repeatable;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Shape;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A cluster with one follower that is to fall sick, and a count of each second's rows on both kinds of time. */
final class Ward {
    final Desk desk;
    final Host sick;
    final Host well;
    final Host firstLeader;

    /** Of every row that was acknowledged. */
    private final List<Long> stamps = new ArrayList<>();

    /** @param stream creates {@code s}, with a watermark on {@code ts} or with none */
    Ward(int nodes, String stream) {
        this(nodes, stream, true);
    }

    private Ward(int nodes, String stream, boolean checksSnapshots) {
        desk = new Desk(
                Shape.ofNodes(nodes),
                stream
                        + count("arrival", "TUMBLE(s, accepted_at, INTERVAL '1 s')")
                        + (stream.contains("WATERMARK") ? count("measured", "TUMBLE(s, ts, INTERVAL '1 s')") : ""));
        if (checksSnapshots) {
            Repeatable.watch(desk.fleet);
        }
        String leader = desk.status().leader();
        List<Host> hosts = desk.fleet.hosts();
        firstLeader = hosts.stream()
                .filter(host -> host.address().equals(leader))
                .findAny()
                .orElseThrow();
        List<Host> others =
                hosts.stream().filter(host -> !host.equals(firstLeader)).toList();
        well = others.get(0);
        sick = others.get(others.size() - 1);
        desk.world.runFor(1_000 - desk.now() % 1_000);
    }

    /** With no check that voters which start from snapshots make the same ticks. That is too slow for a run of minutes. */
    static Ward forMinutes(int nodes, String stream) {
        return new Ward(nodes, stream, false);
    }

    long now() {
        return desk.now();
    }

    void runFor(long ms) {
        desk.world.runFor(ms);
    }

    void kill(Host host) {
        host.hold();
        host.machine().kill();
    }

    /** Tries each node that it is given, until one acknowledges the rows within the timeout. */
    void send(Supplier<Host> nodes, @Nullable ProducerNumber number, List<Long> rows, long timeoutMs, Runnable then) {
        Bytes body = Bytes.of(rows.stream()
                .map(ts -> "{\"ts\":" + ts + ",\"kw\":1}\n")
                .collect(Collectors.joining())
                .getBytes(StandardCharsets.UTF_8));
        boolean[] isOver = {false};
        Runnable retry = () -> {
            if (!isOver[0]) {
                isOver[0] = true;
                send(nodes, number, rows, timeoutMs, then);
            }
        };
        desk.world.after(timeoutMs, retry);
        desk.fleet.call(
                "ingest",
                nodes.get(),
                node -> node.ingest("s", RecordFormat.NDJSON, body, number),
                ack -> {
                    if (!isOver[0]) {
                        isOver[0] = true;
                        stamps.addAll(rows);
                        then.run();
                    }
                },
                error -> desk.world.after(100, retry));
    }

    /** Sends one reading of the present time, and waits for no reply. */
    void read(Host node, @Nullable ProducerNumber number) {
        send(() -> node, number, List.of(now()), 60_000, () -> {});
    }

    /** A gateway that makes a row every 100 ms, and sends those that it has in one request at a time. */
    void gateway(String id, Supplier<Host> nodes, long timeoutMs, int mostRows, long behindMs) {
        new Runnable() {
            long madeAt = now() - 50;
            long sequence;

            @Override
            public void run() {
                List<Long> rows = LongStream.iterate(madeAt + 100, at -> at <= now(), at -> at + 100)
                        .limit(mostRows)
                        .mapToObj(at -> at - behindMs)
                        .toList();
                madeAt += 100L * rows.size();
                Runnable next = () -> desk.world.after(100, this);
                if (rows.isEmpty()) {
                    next.run();
                } else {
                    send(nodes, new ProducerNumber(id, sequence++), rows, timeoutMs, next);
                }
            }
        }.run();
    }

    /** The starts of the windows on measured time between these that lack a row and have no mark. */
    List<Long> shortAndUnmarked(long from, long to) {
        List<ResultLine> lines = lines("measured");
        return seconds(from, to)
                .filter(start -> !isMarked(lines, start)
                        && countIn(lines, start)
                                != stamps.stream()
                                        .filter(ts -> start <= ts && ts < start + 1_000)
                                        .count())
                .map(start -> start - from)
                .boxed()
                .toList();
    }

    /** The same on {@code accepted_at}, for those whose counts are not within these bounds. */
    List<Long> distortedAndUnmarked(long from, long to, long least, long most) {
        List<ResultLine> lines = lines("arrival");
        return seconds(from, to)
                .filter(start -> !isMarked(lines, start) && !isToldWithNoLine(lines, start))
                .filter(start -> countIn(lines, start) < least || countIn(lines, start) > most)
                .map(start -> start - from)
                .boxed()
                .toList();
    }

    long markedIn(String query, long from, long to) {
        List<ResultLine> lines = lines(query);
        return seconds(from, to).filter(start -> isMarked(lines, start)).count();
    }

    List<ResultLine> lines(String query) {
        return desk.followOn(well, new Cursor(query, 0L));
    }

    ClusterView view() {
        return ((Node) well.node()).view();
    }

    Spells spells() {
        return view().spells(0);
    }

    private static LongStream seconds(long from, long to) {
        return LongStream.range(Math.floorDiv(from + 999, 1_000), Math.floorDiv(to, 1_000))
                .map(second -> second * 1_000);
    }

    private static boolean isMarked(List<ResultLine> lines, long start) {
        return lines.stream()
                .anyMatch(line -> line instanceof ResultLine.Lost lost
                        ? lost.from() <= start && start < lost.to()
                        : line instanceof ResultLine.Window window && window.start() == start && window.gap());
    }

    private static boolean isToldWithNoLine(List<ResultLine> lines, long start) {
        return countIn(lines, start) == 0
                && Desk.noticesIn(lines, "arrival").stream().anyMatch(notice -> notice.covers(start + 999));
    }

    private static long countIn(List<ResultLine> lines, long start) {
        return Desk.only(ResultLine.Window.class, lines).stream()
                .filter(window -> window.start() == start)
                .mapToLong(window -> Desk.valuesOf(window).get(0))
                .sum();
    }
}
