package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks the other nodes whether they know a token to be revoked. It needs no leader. Every method is called on the loop. */
final class Revocations {
    private static final long REPLY_WITHIN_MS = 200;

    /** A node that has just started may have no connection yet, or not know its cluster. */
    private static final int TRIES = 3;

    private static final long ASK_AGAIN_MS = 20;

    /** By then a node that has not heard of a revocation checks no token. The second is for the delay of its promptest tick. */
    private static final long LAPSED_MS = KnownTokens.CURRENT_FOR_MS + 1000;

    record AskIfRevoked(String hash) {}

    record RevokedOrNot(boolean isRevoked) {}

    private final Loop loop;
    private final Messenger messenger;
    private final KnownTokens known;
    private final Supplier<Collection<String>> peers;

    Revocations(Loop loop, Messenger messenger, KnownTokens known, Supplier<Collection<String>> peers) {
        this.loop = loop;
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
        List<String> others = others();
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

    /** The sequencer does not know whose records it takes, so a revocation holds only once each node has heard of it, or has stopped serving. */
    void awaitEveryNode(String hash, CompletableFuture<Void> done) {
        Set<String> unaware = new LinkedHashSet<>(others());
        loop.schedule(unaware.isEmpty() ? 0 : LAPSED_MS, () -> done.complete(null));
        List.copyOf(unaware).forEach(peer -> askUntilAware(peer, hash, unaware, done));
    }

    private void askUntilAware(String peer, String hash, Set<String> unaware, CompletableFuture<Void> done) {
        if (done.isDone()) {
            return;
        }
        Runnable again = () -> loop.schedule(ASK_AGAIN_MS, () -> askUntilAware(peer, hash, unaware, done));
        messenger.ask(
                peer,
                new AskIfRevoked(hash),
                RevokedOrNot.class,
                REPLY_WITHIN_MS,
                reply -> {
                    if (!reply.isRevoked()) {
                        again.run();
                    } else if (unaware.remove(peer) && unaware.isEmpty()) {
                        done.complete(null);
                    }
                },
                again);
    }

    private List<String> others() {
        return peers.get().stream()
                .filter(peer -> !peer.equals(messenger.address()))
                .toList();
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
