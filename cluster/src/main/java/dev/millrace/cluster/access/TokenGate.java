package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The gate of a node that needs tokens. One that it does not know may have just been made on another node, so it is
 * refused only on the word of a fresh tick. Strangers share those ticks, and so cannot keep the sequencer busy.
 */
public final class TokenGate implements Gate {
    private static final int MOST_WAITING = 4096;

    private record Visitor(String hash, CompletableFuture<Session> reply) {}

    /** The stream is null if it is not known. */
    private record Unchecked(String hash, @Nullable String stream) {}

    private final Backend node;
    private final Loop loop;
    private final Ticks ticks;
    private final KnownTokens known;
    private final Revocations revocations;
    private final @Nullable Token first;
    private final List<Visitor> waiting = new ArrayList<>();
    private boolean asking;

    /** The producers that were refused because their tokens could not be checked. */
    private final Set<Unchecked> unchecked = new LinkedHashSet<>();

    /** Make it on the loop. The first token joins the cluster's when it is first shown, unless it was ever revoked. */
    public TokenGate(
            Environment environment,
            Ticks ticks,
            Messenger messenger,
            Supplier<Collection<String>> peers,
            Backend node,
            @Nullable Token first) {
        this.node = node;
        this.ticks = ticks;
        this.first = first;
        loop = environment.loop();
        known = new KnownTokens(environment, ticks);
        revocations = new Revocations(loop, messenger, known, peers);
        ticks.addListener(new Ticks.Listener() {
            @Override
            public void onTick(Tick tick) {
                holdForRefusedProducers();
            }

            @Override
            public void onViewReplaced() {
                holdForRefusedProducers();
            }
        });
    }

    @Override
    public CompletableFuture<Session> admit(@Nullable String secret) {
        if (secret == null) {
            return CompletableFuture.failedFuture(
                    new MillraceException(ErrorCode.UNAUTHENTICATED, "this node needs a token"));
        }
        String hash = Token.hashOf(secret);
        if (known.withHash(hash) != null) {
            Visitor visitor = new Visitor(hash, new CompletableFuture<>());
            decide(visitor, false);
            return visitor.reply();
        } else if (known.isCurrent()) {
            return loop.call(reply -> enqueue(new Visitor(hash, reply)));
        } else if (isFirst(hash) && known.isLoaded()) {
            // This node's disk may be new, and the cluster old.
            return loop.call(reply -> revocations.inquire(hash, () -> decide(new Visitor(hash, reply), false)));
        }
        return CompletableFuture.failedFuture(cutOff());
    }

    /** A producer that is refused for want of a check holds its stream, but only once its token has proved good. */
    @Override
    public CompletableFuture<Session> admitProducer(@Nullable String secret, @Nullable String stream) {
        CompletableFuture<Session> admission = admit(secret);
        if (secret != null && (!admission.isDone() || admission.isCompletedExceptionally())) {
            var unused = admission.exceptionally(failure -> {
                if (Futures.causeOf(failure) instanceof MillraceException refusal
                        && refusal.code().retryable()) {
                    String hash = Token.hashOf(secret);
                    loop.execute(() -> noteUnchecked(new Unchecked(hash, stream)));
                }
                return null;
            });
        }
        return admission;
    }

    /** Call it on the loop. */
    @Override
    public void onRevocation(Runnable listener) {
        known.onRevocation(listener);
    }

    @Override
    public void noteShutOut() {
        node.noteShutOut();
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return node.isReady();
    }

    /** Past the limit, a good token could be among those that are not kept. */
    private void noteUnchecked(Unchecked producer) {
        if (unchecked.size() < MOST_WAITING) {
            unchecked.add(producer);
        } else {
            node.watch(null, CompletableFuture.failedFuture(cutOff()));
        }
    }

    private void holdForRefusedProducers() {
        if (unchecked.isEmpty()) {
            return;
        }
        List<Unchecked> good =
                unchecked.stream().filter(producer -> mayIngest(producer.hash)).toList();
        unchecked.removeIf(producer -> known.isCurrent() || mayIngest(producer.hash));
        good.forEach(producer -> node.watch(producer.stream, CompletableFuture.failedFuture(cutOff())));
    }

    private boolean mayIngest(String hash) {
        Token token = isFirst(hash) && known.withHash(hash) == null ? first : known.withHash(hash);
        return token != null && token.isLive() && token.caller().has(Role.INGEST);
    }

    private void enqueue(Visitor visitor) {
        if (waiting.size() >= MOST_WAITING) {
            visitor.reply()
                    .completeExceptionally(
                            new MillraceException(ErrorCode.UNAVAILABLE, "too many unknown tokens are being checked"));
            return;
        }
        waiting.add(visitor);
        askIfNeeded();
    }

    private void askIfNeeded() {
        if (asking || waiting.isEmpty()) {
            return;
        }
        asking = true;
        List<Visitor> group = List.copyOf(waiting);
        waiting.clear();
        Submission question = first != null && group.stream().anyMatch(visitor -> isFirst(visitor.hash()))
                ? new Submission.CreateToken(first.caller(), first)
                : new Submission.Barrier();
        ticks.submit(question, outcome -> {
            asking = false;
            for (Visitor visitor : group) {
                if (outcome instanceof Outcome.Unknown) {
                    visitor.reply().completeExceptionally(cutOff());
                } else {
                    decide(visitor, true);
                }
            }
            askIfNeeded();
        });
    }

    /** @param afterFreshTick only then can a token that this node does not know be called unknown */
    private void decide(Visitor visitor, boolean afterFreshTick) {
        Token token = known.withHash(visitor.hash());
        if (token == null && !afterFreshTick && isFirst(visitor.hash())) {
            token = first;
        }
        if (token == null) {
            visitor.reply().completeExceptionally(afterFreshTick && known.isLoaded() ? unknown() : cutOff());
        } else if (known.isRevoked(token.hash())) {
            visitor.reply().completeExceptionally(Session.revoked(token.name()));
        } else {
            visitor.reply().complete(new CheckedSession(node, new TokenPass(token)));
        }
    }

    private static MillraceException unknown() {
        return new MillraceException(ErrorCode.UNAUTHENTICATED, "the token is not known");
    }

    private boolean isFirst(String hash) {
        return first != null && first.hash().equals(hash);
    }

    private static MillraceException cutOff() {
        return new MillraceException(
                ErrorCode.UNAVAILABLE, "this node is out of touch with the leader, so it cannot check the token");
    }

    private final class TokenPass implements Pass {
        private final Token token;

        TokenPass(Token token) {
            this.token = token;
        }

        @Override
        public Caller caller() {
            return token.caller();
        }

        @Override
        public void checkNotRevoked() {
            // Only a revoked token is ever forgotten. A first one never is, so if it is not known it has yet to join
            // the others.
            if (known.isRevoked(token.hash()) || (!token.isFirst() && known.withHash(token.hash()) == null)) {
                throw Session.revoked(token.name());
            }
        }

        @Override
        public CompletableFuture<Void> askOtherNodes() {
            return loop.call(reply -> revocations.inquire(token.hash(), () -> reply.complete(null)));
        }

        @Override
        public CompletableFuture<Void> awaitRefusalOf(String revokedToken) {
            return loop.call(reply -> ticks.view().tokens().all().stream()
                    .filter(each -> each.name().equals(revokedToken))
                    .findAny()
                    .ifPresentOrElse(
                            revoked -> revocations.awaitEveryNode(revoked.hash(), reply), () -> reply.complete(null)));
        }

        @Override
        public void checkCurrent() {
            if (!known.isCurrent() || known.withHash(token.hash()) == null) {
                throw cutOff();
            }
        }
    }
}
