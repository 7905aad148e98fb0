package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.records.Watermark;

/** How far ahead of its producers' clocks the cluster's time may be, for a stream whose watermark follows that time. Only rows on time can tell. */
public final class ClockDoubt {
    /** For this long after a jump, the first rows on time may turn out to have come from fast clocks too. */
    private static final long OPEN_MS = 15 * 60_000;

    private final ClusterView view;

    public ClockDoubt(ClusterView view) {
        this.view = view;
    }

    /** 0 if time never jumped. */
    public long lastJumpedTo() {
        Gap last = view.running().lastSkip();
        return last == null ? 0 : last.to();
    }

    public long lastJumpedFrom() {
        Gap last = view.running().lastSkip();
        return last == null ? 0 : last.from();
    }

    /** Whether its rows can still end a doubt, or bring one back. */
    public boolean isOpen(int streamId) {
        return isAbout(streamId)
                || (view.time() - lastJumpedTo() < OPEN_MS && view.catalog().isLive(view.catalog().stream(streamId)));
    }

    /** Whether it has had no row on time since the last jump, or none at all. */
    public boolean isAbout(int streamId) {
        return view.catalog().isLive(view.catalog().stream(streamId))
                && view.spells(streamId).onTimeAt() < Math.max(1, lastJumpedTo());
    }

    /** The sum of the jumps that no row on time has followed. */
    public long unprovenJumpsMs(int streamId) {
        if (view.running().lastSkip() == null) {
            return 0;
        }
        long onTimeAt = view.spells(streamId).onTimeAt();
        long since = onTimeAt > 0
                ? onTimeAt
                : inheritedSince(view.catalog().stream(streamId).createdAt());
        return view.time() - since - view.running().between(since, view.time());
    }

    /** A stream that has never had a row on time takes over the doubt of those before it, dropped ones too, unless any has had one since. */
    private long inheritedSince(long createdAt) {
        long firstCreatedAt = view.time();
        long lastOnTimeAt = 0;
        for (StreamInfo stream : view.catalog().streams()) {
            Watermark rule = stream.schema().watermark();
            if (rule != null && !rule.followsData()) {
                firstCreatedAt = Math.min(firstCreatedAt, stream.createdAt());
                lastOnTimeAt = Math.max(lastOnTimeAt, view.spells(stream.id()).onTimeAt());
            }
            // Each late request asks, and there may be thousands of streams.
            if (lastOnTimeAt >= createdAt) {
                return createdAt;
            }
        }
        return Math.min(createdAt, Math.max(firstCreatedAt, lastOnTimeAt));
    }
}
