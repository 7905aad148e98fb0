package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Messenger;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** Asks the other nodes whether they know a token to be revoked. It needs no leader. Every method is called on the loop. */
final class Revocations {
    private static final long REPLY_WITHIN_MS = 200;

    /** A node that has just started may have no connection yet, or not know its cluster. */
    private static final int TRIES = 3;

    record AskIfRevoked(String hash) {}

    record RevokedOrNot(boolean isRevoked) {}

    private final Messenger messenger;
    private final KnownTokens known;
    private final Supplier<Collection<String>> peers;

    Revocations(Messenger messenger, KnownTokens known, Supplier<Collection<String>> peers) {
        this.messenger = messenger;
        this.known = known;
        this.peers = peers;
        messenger.answer(AskIfRevoked.class, RevokedOrNot.class, (from, request, reply) -> {
            if (known.isLoaded()) {
                reply.accept(new RevokedOrNot(known.isRevoked(request.hash())));
            }
        });
    }

    /** Goes on once {@link KnownTokens} knows what the nodes within reach do. */
    void inquire(String hash, Runnable then) {
        List<String> others = peers.get().stream()
                .filter(peer -> !peer.equals(messenger.address()))
                .toList();
        int[] left = {others.size()};
        Runnable onEach = () -> {
            if (--left[0] == 0) {
                then.run();
            }
        };
        others.forEach(peer -> ask(peer, hash, TRIES, onEach));
        if (others.isEmpty()) {
            then.run();
        }
    }

    private void ask(String peer, String hash, int tries, Runnable then) {
        messenger.ask(
                peer,
                new AskIfRevoked(hash),
                RevokedOrNot.class,
                REPLY_WITHIN_MS,
                reply -> {
                    if (reply.isRevoked()) {
                        known.hearOfRevocation(hash);
                    }
                    then.run();
                },
                tries == 1 ? then : () -> ask(peer, hash, tries - 1, then));
    }
}
