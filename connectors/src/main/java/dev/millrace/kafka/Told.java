package dev.millrace.kafka;

import dev.millrace.records.Notice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has been written about a query that no cursor counts. The cluster tells it again after a restart, and may cut it differently.
 *
 * <pre>text = stoppedLife {" " cause ":" from ":" to}</pre>
 *
 * @param stoppedLife the latest life whose stop has been written, or -1
 * @param stretches of stalls and losses, in order. Those of one cause do not touch
 */
record Told(long stoppedLife, List<Notice> stretches) {
    static final Told NOTHING = new Told(-1, List.of());

    /** As many as the cluster keeps of a stream's stalls. */
    private static final int MOST_STRETCHES = 256;

    /** Throws {@link IllegalArgumentException} if it is no such text. */
    static Told parse(String text) {
        if (!text.matches("-?\\d+( [A-Z]+:-?\\d+:-?\\d+)*+")) {
            throw new IllegalArgumentException(text);
        }
        List<String> parts = List.of(text.split(" ", -1));
        return new Told(
                Long.parseLong(parts.get(0)),
                parts.stream()
                        .skip(1)
                        .map(part -> part.split(":", -1))
                        .map(each -> stretch(
                                Notice.Cause.valueOf(each[0]), Long.parseLong(each[1]), Long.parseLong(each[2])))
                        .toList());
    }

    String text() {
        return stretches.stream()
                .map(each -> " " + each.cause() + ":" + each.from() + ":" + each.to())
                .collect(Collectors.joining("", Long.toString(stoppedLife), ""));
    }

    /** The parts of a notice that have not been told. */
    List<Notice> newsIn(Notice notice) {
        List<Notice> news = new ArrayList<>();
        long from = notice.from();
        for (Notice old : stretches) {
            if (touch(old, notice)) {
                if (from < old.from()) {
                    news.add(partOf(notice, from, old.from()));
                }
                from = Math.max(from, old.to());
            }
        }
        if (from < notice.to()) {
            news.add(partOf(notice, from, notice.to()));
        }
        return news;
    }

    Told plus(Notice notice) {
        Notice joined = stretches.stream()
                .filter(old -> touch(old, notice))
                .reduce(
                        notice,
                        (one, other) -> stretch(
                                one.cause(), Math.min(one.from(), other.from()), Math.max(one.to(), other.to())));
        List<Notice> all = Stream.concat(stretches.stream().filter(old -> !touch(old, notice)), Stream.of(joined))
                .sorted(Comparator.comparingLong(Notice::from))
                .toList();
        return new Told(stoppedLife, all.subList(Math.max(0, all.size() - MOST_STRETCHES), all.size()));
    }

    Told plusStopOf(long life) {
        return new Told(Math.max(life, stoppedLife), stretches);
    }

    private static boolean touch(Notice one, Notice other) {
        return one.cause() == other.cause() && one.from() <= other.to() && other.from() <= one.to();
    }

    private static Notice partOf(Notice whole, long from, long to) {
        return new Notice(whole.cause(), from, to, 0, 0, whole.onward());
    }

    private static Notice stretch(Notice.Cause cause, long from, long to) {
        return new Notice(cause, from, to, 0);
    }
}
