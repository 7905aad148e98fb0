package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.Sink;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Sends one attempt's posts. A node that was paused may have lost the sink, so each post needs recent word from the leader. */
final class Poster implements Berth.Sender {
    private static final HexFormat HEX = HexFormat.of();
    private static final long LEAST_TRUST_MS = 250;

    /** A new attempt must read all the raised keys again, so Alertmanager is tried so often before the sink is passed on. */
    private static final int TRIES_OF_ALERTS = 3;

    private static final long RETRY_MS = 50;
    /** After a failure that took longer, another node may well do better. */
    private static final long PROMPT_FAILURE_MS = 5_000;

    /** The attempt. */
    interface Owner {
        /** Runs the step, unless the view shows that the attempt is over. */
        void ifStillOn(Runnable step);

        /** The receiver may yet act on a post that has failed. */
        void onUnanswered();

        void onGivenUp(String cause);

        void close();
    }

    private final SinkHost.Context context;
    private final Sink sink;
    private final Tenure tenure;
    private final Owner owner;
    private long trustedUntilMs = Long.MIN_VALUE;
    /** It grows while the leader's answers take longer than this. */
    private long trustMs = LEAST_TRUST_MS;

    Poster(SinkHost.Context context, Sink sink, Tenure tenure, Owner owner) {
        this.context = context;
        this.sink = sink;
        this.tenure = tenure;
        this.owner = owner;
    }

    @Override
    public void onConfirmed(long askedAtMs) {
        long tookMs = context.clock().steadyMs() - askedAtMs;
        trustedUntilMs = askedAtMs + trustMs;
        trustMs = Math.max(LEAST_TRUST_MS, 2 * Math.min(trustMs, tookMs));
    }

    /** For the header {@code Idempotency-Key}. */
    static String keyOf(String sender, long movedAt, Bytes body) {
        int name = Bytes.of(sender.getBytes(StandardCharsets.UTF_8)).checksum();
        return movedAt + "-" + HEX.toHexDigits(name) + "-" + HEX.toHexDigits(body.checksum());
    }

    @Override
    public void post(long movedAt, Bytes body, Runnable onReceived) {
        post(keyOf(sink.name().key(), movedAt, body), body, onReceived);
    }

    void post(String key, Bytes body, Runnable onReceived) {
        int tries = sink.givesAlerts() ? TRIES_OF_ALERTS : 1;
        if (!EpisodeWatch.isKeptFor(context, sink)) {
            post(key, body, tries, onReceived);
            return;
        }
        tenure.posts++;
        tenure.episodes.label(context, sink, body, labelled -> {
            tenure.posts--;
            String ownKey = labelled.equals(body) ? key : key + "-" + HEX.toHexDigits(labelled.checksum());
            owner.ifStillOn(() -> post(ownKey, labelled, tries, onReceived));
        });
    }

    private void post(String key, Bytes body, int tries, Runnable onReceived) {
        long beganMs = context.clock().steadyMs();
        if (beganMs > trustedUntilMs) {
            context.ticks()
                    .afterFreshTick(
                            () -> {
                                onConfirmed(beganMs);
                                owner.ifStillOn(() -> post(key, body, tries, onReceived));
                            },
                            cutOff -> owner.close());
            return;
        }
        tenure.posts++;
        context.post(sink.target(), key, body, refusal -> {
            tenure.posts--;
            if (refusal.isEmpty()) {
                owner.ifStillOn(onReceived);
                return;
            }
            owner.onUnanswered();
            if (tries > 1 && context.clock().steadyMs() - beganMs < PROMPT_FAILURE_MS) {
                context.loop().schedule(RETRY_MS, () -> owner.ifStillOn(() -> post(key, body, tries - 1, onReceived)));
            } else {
                owner.ifStillOn(() -> owner.onGivenUp(refusal.get()));
            }
        });
    }
}
