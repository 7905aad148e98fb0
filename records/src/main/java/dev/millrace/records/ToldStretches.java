package dev.millrace.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stalls and losses that a consumer has passed on. No cursor counts them, so each new subscription tells them again, and may cut them
 * differently.
 *
 * @param all in order. Those of one cause do not touch
 */
public record ToldStretches(List<Notice> all) {
    public static final ToldStretches NONE = new ToldStretches(List.of());

    /** As many as the cluster keeps of a stream's stalls. */
    private static final int MOST = 256;

    /** The parts of a notice that have not been told. Only one that reached onward can have told of another that does. */
    public List<Notice> newsIn(Notice notice) {
        List<Notice> news = new ArrayList<>();
        long from = notice.from();
        for (Notice old : all) {
            if (touch(old, notice) && (old.onward() || !notice.onward())) {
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

    public ToldStretches plus(Notice notice) {
        Notice joined = all.stream().filter(old -> touch(old, notice)).reduce(notice, Notice::joinedWith);
        List<Notice> more = Stream.concat(all.stream().filter(old -> !touch(old, notice)), Stream.of(joined))
                .sorted(Comparator.comparingLong(Notice::from))
                .toList();
        return new ToldStretches(more.subList(Math.max(0, more.size() - MOST), more.size()));
    }

    private static boolean touch(Notice one, Notice other) {
        return one.cause() == other.cause() && one.from() <= other.to() && other.from() <= one.to();
    }

    private static Notice partOf(Notice whole, long from, long to) {
        return new Notice(whole.cause(), from, to, 0, 0, whole.onward());
    }
}
