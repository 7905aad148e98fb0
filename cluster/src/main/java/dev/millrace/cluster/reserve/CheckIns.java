package dev.millrace.cluster.reserve;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Roles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A reserve's heartbeat, and the newest {@link Briefing} that it brought back. */
final class CheckIns {
    private static final long SHUN_MS = 2000;
    private static final long REPLY_WITHIN_MS = 400;
    private static final long FRESH_WITHIN_MS = 3 * Roles.CHECK_IN_PERIOD_MS;

    private final Environment environment;
    private final Messenger messenger;
    private final long startId;
    private final Supplier<List<String>> fallbacks;
    private final TickLink.Reporter reporter;
    private final Consumer<Briefing> onBriefing;
    private final Map<String, Long> shunnedUntilMs = new HashMap<>();
    private Briefing briefing = new Briefing(null, null, List.of());
    private long briefedAtMs;
    private boolean asking;

    /** {@code fallbacks} gives the nodes to ask when no contact answers. */
    CheckIns(
            Environment environment,
            Messenger messenger,
            long startId,
            Supplier<List<String>> fallbacks,
            TickLink.Reporter reporter,
            Consumer<Briefing> onBriefing) {
        this.environment = environment;
        this.messenger = messenger;
        this.startId = startId;
        this.fallbacks = fallbacks;
        this.reporter = reporter;
        this.onBriefing = onBriefing;
        briefedAtMs = nowMs();
    }

    /** This node's entry, once the sequencer has admitted this start of it. */
    @Nullable
    Member self() {
        Member member = briefing.self();
        return member != null && member.startId() == startId ? member : null;
    }

    /** The working node to use, or null if none has been heard from lately. */
    @Nullable
    Member contact() {
        return self() != null && nowMs() - briefedAtMs < FRESH_WITHIN_MS ? firstUnshunned() : null;
    }

    /** Passes that node over until the leader has had time to mark it down. */
    void onSilence(String address) {
        shunnedUntilMs.put(address, nowMs() + SHUN_MS);
    }

    /** Sends a report. A node that leaves it unanswered is passed over, and the next is asked at once. */
    void checkIn() {
        if (asking) {
            return;
        }
        asking = true;
        shunnedUntilMs.values().removeIf(untilMs -> untilMs <= nowMs());
        Member contact = firstUnshunned();
        String address = contact != null ? contact.address() : anyFallback();
        messenger.ask(
                address,
                new Sponsor.CheckIn(reporter.report(startId, self() == null)),
                Briefing.class,
                REPLY_WITHIN_MS,
                news -> {
                    asking = false;
                    briefing = news;
                    briefedAtMs = nowMs();
                    shunnedUntilMs.remove(address);
                    onBriefing.accept(news);
                },
                () -> {
                    asking = false;
                    if (contact != null) {
                        onSilence(address);
                        checkIn();
                    }
                });
    }

    private @Nullable Member firstUnshunned() {
        for (Member member : briefing.contacts()) {
            if (!shunnedUntilMs.containsKey(member.address())) {
                return member;
            }
        }
        return null;
    }

    private String anyFallback() {
        List<String> others = fallbacks.get();
        return others.get(environment.random().nextInt(others.size()));
    }

    private long nowMs() {
        return environment.clock().steadyMs();
    }
}
