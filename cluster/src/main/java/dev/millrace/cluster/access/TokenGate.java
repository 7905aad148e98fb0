package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The gate of a node that needs tokens. One that it does not know may have just been made on another node, so it is
 * refused only on the word of a fresh tick. Strangers share those ticks, and so cannot keep the sequencer busy.
 */
public final class TokenGate implements Gate {
    private static final int MOST_WAITING = 1024;

    private record Visitor(String hash, CompletableFuture<Session> reply) {}

    private final Backend node;
    private final Loop loop;
    private final Ticks ticks;
    private final KnownTokens known;
    private final @Nullable Token first;
    private final List<Visitor> waiting = new ArrayList<>();
    private boolean asking;

    /** Make it on the loop. The first token joins the cluster's when it is first shown, unless it was ever revoked. */
    public TokenGate(Environment environment, Ticks ticks, Backend node, @Nullable Token first) {
        this.node = node;
        this.ticks = ticks;
        this.first = first;
        loop = environment.loop();
        known = new KnownTokens(environment, ticks);
    }

    @Override
    public CompletableFuture<Session> admit(@Nullable String secret) {
        if (secret == null) {
            return CompletableFuture.failedFuture(
                    new MillraceException(ErrorCode.UNAUTHENTICATED, "this node needs a token"));
        }
        String hash = Token.hashOf(secret);
        if (known.withHash(hash) == null && known.isCurrent()) {
            return loop.call(reply -> enqueue(new Visitor(hash, reply)));
        }
        Visitor visitor = new Visitor(hash, new CompletableFuture<>());
        decide(visitor);
        return visitor.reply();
    }

    /** Only while this node is out of touch, or strangers could hold every watermark. */
    @Override
    public CompletableFuture<Session> admitProducer(@Nullable String secret) {
        CompletableFuture<Session> admission = admit(secret);
        if (admission.isCompletedExceptionally() && !known.isCurrent()) {
            node.watch(null, admission);
        }
        return admission;
    }

    @Override
    public CompletableFuture<Boolean> isReady() {
        return node.isReady();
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
                    decide(visitor);
                }
            }
            askIfNeeded();
        });
    }

    private void decide(Visitor visitor) {
        try {
            visitor.reply().complete(new CheckedSession(node, new TokenPass(liveToken(visitor.hash()))));
        } catch (MillraceException refusal) {
            visitor.reply().completeExceptionally(refusal);
        }
    }

    private Token liveToken(String hash) {
        boolean isCurrent = known.isCurrent();
        Token token = known.withHash(hash);
        if (token == null && !isCurrent) {
            if (first == null || !isFirst(hash) || !known.isLoaded()) {
                throw cutOff();
            }
            return first;
        }
        if (token == null || !token.isLive()) {
            throw new MillraceException(
                    ErrorCode.UNAUTHENTICATED,
                    token == null ? "the token is not known" : "the token " + token.name() + " has been revoked");
        }
        return token;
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
            // A first token is never forgotten, so one that is not known has yet to join the others.
            if (!token.isFirst() || known.withHash(token.hash()) != null) {
                var unused = liveToken(token.hash());
            }
        }

        @Override
        public void checkCurrent() {
            if (!known.isCurrent() || known.withHash(token.hash()) == null) {
                throw cutOff();
            }
        }
    }
}
