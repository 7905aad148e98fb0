package dev.millrace.cluster.view;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Looks up each name's mark in one {@link SinkWatch}. */
public final class SinkMarks {
    private final SinkWatch watch;
    private final Backdated backdated;
    private final Map<String, Long> behind = new HashMap<>();

    public SinkMarks(SinkWatch watch, Backdated backdated) {
        this.backdated = backdated;
        this.watch = watch;
        watch.behind().forEach(some -> some.keys().forEach(key -> behind.put(key, some.mark())));
    }

    /** The {@code life} is the alarm that the branch is in, unless that is forgotten. */
    public long of(Sink branch, @Nullable QueryInfo life) {
        if (life == null) {
            return branch.position().logTime();
        }
        long saved = life.id() > watch.newestQueryId()
                ? 0
                : behind.getOrDefault(branch.query().key(), watch.mark());
        long unfollowedUntil = backdated.createdAt(life) < branch.createdAt() ? branch.createdAt() : 0;
        return Math.max(life.givesAfter(), Math.max(saved, unfollowedUntil));
    }
}
