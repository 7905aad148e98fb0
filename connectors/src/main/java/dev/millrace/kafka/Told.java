package dev.millrace.kafka;

import dev.millrace.records.Notice;
import dev.millrace.records.ToldStretches;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * What has been written about a query that no cursor counts. The cluster tells it again after a restart, and may cut it differently.
 *
 * <pre>text = stoppedLife {" " cause ":" from ":" to}</pre>
 *
 * <p>A stretch that reaches onward is written twice, which release 0.4.0 can read too.
 *
 * @param stoppedLife the latest life whose stop has been written, or -1
 */
record Told(long stoppedLife, ToldStretches stretches) {
    static final Told NOTHING = new Told(-1, ToldStretches.NONE);

    /** Throws {@link IllegalArgumentException} if it is no such text. */
    static Told parse(String text) {
        if (!text.matches("-?\\d+( [A-Z]+:-?\\d+:-?\\d+)*+")) {
            throw new IllegalArgumentException(text);
        }
        List<String> parts = List.of(text.split(" ", -1));
        return new Told(
                Long.parseLong(parts.get(0)),
                new ToldStretches(parts.stream()
                        .skip(1)
                        .distinct()
                        .map(part -> noticeIn(part, Collections.frequency(parts, part) > 1))
                        .toList()));
    }

    private static Notice noticeIn(String part, boolean onward) {
        String[] each = part.split(":", -1);
        return new Notice(
                Notice.Cause.valueOf(each[0]), Long.parseLong(each[1]), Long.parseLong(each[2]), 0, 0, onward);
    }

    String text() {
        return stretches.all().stream()
                .map(each -> (" " + each.cause() + ":" + each.from() + ":" + each.to()).repeat(each.onward() ? 2 : 1))
                .collect(Collectors.joining("", Long.toString(stoppedLife), ""));
    }

    /** The parts of a notice that have not been told. */
    List<Notice> newsIn(Notice notice) {
        return stretches.newsIn(notice);
    }

    Told plus(Notice notice) {
        return new Told(stoppedLife, stretches.plus(notice));
    }

    Told plusStopOf(long life) {
        return new Told(life, stretches);
    }
}
