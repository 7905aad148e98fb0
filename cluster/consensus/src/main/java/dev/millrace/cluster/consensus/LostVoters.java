package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Voters that an operator has declared gone for good. Every node that hears the word repeats it until it expires, or
 * until it hears from the voter again. Otherwise a stale word would weaken the gate when that voter next went down.
 * A word may wait in a link or a paused node for any length of time, so it counts only behind its sender's answer to a new probe.
 */
final class LostVoters {
    private static final long LIFETIME_MS = 60_000;
    private static final long FIRST_GAP_MS = 20;
    private static final long REPEAT_GAP_MS = 500;
    private static final long PROBE_LASTS_MS = 4 * REPEAT_GAP_MS;

    /** A node that was heard more lately than this is not lost, whatever was declared. */
    private static final long MIN_SILENCE_MS = 1_000;

    record VoterLost(String address, long remainingMs) {}

    private final Environment environment;
    private final Messenger messenger;
    private final Supplier<Collection<String>> contacts;
    private final Map<String, Long> expiresAtMs = new HashMap<>();

    /** By node, when the last probe that it answered was sent. */
    private final Map<String, Long> probedAtMs = new HashMap<>();

    LostVoters(Environment environment, Messenger messenger, Supplier<Collection<String>> contacts) {
        this.environment = environment;
        this.messenger = messenger;
        this.contacts = contacts;
        messenger.on(VoterLost.class, this::onWord);
    }

    void declare(String address) {
        remember(new VoterLost(address, LIFETIME_MS));
    }

    boolean contains(String address) {
        return expiresAtMs.containsKey(address) && messenger.silenceMs(address) > MIN_SILENCE_MS;
    }

    private void onWord(String from, VoterLost word) {
        long nowMs = environment.clock().steadyMs();
        if (probedAtMs.getOrDefault(from, Long.MIN_VALUE) > nowMs - PROBE_LASTS_MS) {
            remember(word);
        } else if (!expiresAtMs.containsKey(word.address())) {
            messenger.probe(from, PROBE_LASTS_MS, () -> probedAtMs.put(from, nowMs), () -> {});
        }
    }

    private void remember(VoterLost word) {
        if (expiresAtMs.putIfAbsent(word.address(), environment.clock().steadyMs() + word.remainingMs()) == null) {
            repeat(word.address(), environment.clock().steadyMs(), FIRST_GAP_MS);
        }
    }

    private void repeat(String address, long sinceMs, long gapMs) {
        long remainingMs = Objects.requireNonNull(expiresAtMs.get(address))
                - environment.clock().steadyMs()
                - REPEAT_GAP_MS;
        boolean hasReturned = messenger.silenceMs(address) < environment.clock().steadyMs() - sinceMs;
        if (remainingMs <= 0 || hasReturned) {
            expiresAtMs.remove(address);
            return;
        }
        messenger.sendAll(contacts.get(), new VoterLost(address, remainingMs));
        environment.loop().schedule(gapMs, () -> repeat(address, sinceMs, Math.min(2 * gapMs, REPEAT_GAP_MS)));
    }
}
