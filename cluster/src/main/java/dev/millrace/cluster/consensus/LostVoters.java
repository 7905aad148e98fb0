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
 * A node that has just been paused cannot tell how old a word is, and ignores it.
 */
final class LostVoters {
    private static final long LIFETIME_MS = 60_000;
    private static final long REPEAT_GAP_MS = 500;

    /** A node that was heard more lately than this is not lost, whatever was declared. */
    private static final long MIN_SILENCE_MS = 1_000;

    record VoterLost(String address, long remainingMs) {}

    private final Environment environment;
    private final Messenger messenger;
    private final Supplier<Collection<String>> contacts;
    private final Map<String, Long> expiresAtMs = new HashMap<>();

    LostVoters(Environment environment, Messenger messenger, Pauses pauses, Supplier<Collection<String>> contacts) {
        this.environment = environment;
        this.messenger = messenger;
        this.contacts = contacts;
        messenger.on(VoterLost.class, (from, word) -> {
            if (!pauses.hasJustEnded()) {
                remember(word);
            }
        });
    }

    void declare(String address) {
        remember(new VoterLost(address, LIFETIME_MS));
    }

    boolean contains(String address) {
        return expiresAtMs.containsKey(address) && messenger.silenceMs(address) > MIN_SILENCE_MS;
    }

    private void remember(VoterLost word) {
        if (expiresAtMs.putIfAbsent(word.address(), environment.clock().steadyMs() + word.remainingMs()) == null) {
            repeat(word.address(), environment.clock().steadyMs());
        }
    }

    private void repeat(String address, long sinceMs) {
        long remainingMs = Objects.requireNonNull(expiresAtMs.get(address))
                - environment.clock().steadyMs()
                - REPEAT_GAP_MS;
        boolean hasReturned = messenger.silenceMs(address) < environment.clock().steadyMs() - sinceMs;
        if (remainingMs <= 0 || hasReturned) {
            expiresAtMs.remove(address);
            return;
        }
        messenger.sendAll(contacts.get(), new VoterLost(address, remainingMs));
        environment.loop().schedule(REPEAT_GAP_MS, () -> repeat(address, sinceMs));
    }
}
