package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.storage.SealedFile;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the view's tokens, which any thread may read. It is also kept on disk: a node that restarts and
 * finds no leader has no view, and must still know an administrator from a stranger.
 */
final class KnownTokens implements Ticks.Listener {
    /** A node whose newest tick is this old may have missed a revocation. */
    static final long CURRENT_FOR_MS = 2000;

    private static final int FORMAT = 1;

    record Saved(long tickIndex, List<Token> tokens) {}

    private final Clock clock;
    private final Ticks ticks;
    private final SealedFile file;
    private final WorkQueue disk;
    private long tickIndex;
    private boolean loaded;
    private boolean followsView;
    private final List<Runnable> revocationListeners = new ArrayList<>();

    /** Hashes that other nodes know to be revoked, and this one did not. Each was of a token that it had admitted. */
    private final Set<String> heardOf = ConcurrentHashMap.newKeySet();

    /** The steady clock less the log's time, as the promptest tick showed it. A tick that comes late does not move it. */
    private long clockOffsetMs = Long.MAX_VALUE;

    private boolean asking;

    /** These two are written on the loop. The map is null until the disk has been read. */
    private volatile @Nullable Map<String, Token> byHash;

    private volatile long currentUntilMs = Long.MIN_VALUE;

    KnownTokens(Environment environment, Ticks ticks) {
        this.ticks = ticks;
        clock = environment.clock();
        file = new SealedFile(environment.disk(), "tokens", FORMAT);
        disk = environment.newIoQueue();
        disk.submit(this::read, saved -> {
            loaded = true;
            take(saved);
            copyFromView();
        });
        ticks.addListener(this);
    }

    boolean isLoaded() {
        return byHash != null;
    }

    boolean isCurrent() {
        return clock.steadyMs() < currentUntilMs;
    }

    /** It may be a revoked one. */
    @Nullable
    Token withHash(String hash) {
        Map<String, Token> known = byHash;
        return known == null ? null : known.get(hash);
    }

    boolean isRevoked(String hash) {
        Token token = withHash(hash);
        return (token != null && !token.isLive()) || heardOf.contains(hash);
    }

    void hearOfRevocation(String hash) {
        if (!isRevoked(hash)) {
            heardOf.add(hash);
            revocationListeners.forEach(Runnable::run);
        }
    }

    void onRevocation(Runnable listener) {
        revocationListeners.add(listener);
    }

    @Override
    public void onTick(Tick tick) {
        if ((!followsView && ticks.self() != null)
                || tick.changes().stream().anyMatch(Change.TokenChanged.class::isInstance)) {
            copyFromView();
        }
        // Until a tick admits this start of the node, the ticks may be old ones that are being replayed.
        if (loaded && ticks.self() != null) {
            long offsetMs = clock.steadyMs() - tick.time();
            setClockOffset(Math.min(clockOffsetMs, offsetMs));
            if (offsetMs - clockOffsetMs > CURRENT_FOR_MS / 2) {
                askForFreshTick();
            }
        }
    }

    @Override
    public void onViewReplaced() {
        copyFromView();
    }

    /** Ticks also seem late when the log's time runs slow. One that was asked for is no older than the question. */
    private void askForFreshTick() {
        if (asking) {
            return;
        }
        asking = true;
        long askedAtMs = clock.steadyMs();
        ticks.afterFreshTick(
                () -> {
                    asking = false;
                    setClockOffset(
                            Math.max(clockOffsetMs, askedAtMs - ticks.view().time()));
                },
                unanswered -> asking = false);
    }

    private void setClockOffset(long offsetMs) {
        clockOffsetMs = offsetMs;
        currentUntilMs = ticks.view().time() + offsetMs + CURRENT_FOR_MS;
    }

    private Saved read() {
        Bytes bytes = file.readIfIntact();
        return bytes == null ? new Saved(0, List.of()) : Codec.of(Saved.class).decode(bytes);
    }

    /** A view that is older than the file is being replayed, unless it has admitted this start. Then the cluster has lost ticks. */
    private void copyFromView() {
        ClusterView view = ticks.view();
        followsView |= loaded && ticks.self() != null;
        if (followsView || (loaded && view.tickIndex() > tickIndex)) {
            Saved newer = new Saved(view.tickIndex(), List.copyOf(view.tokens().all()));
            take(newer);
            disk.post(() -> file.write(Codec.of(Saved.class).encode(newer)));
        }
    }

    private void take(Saved saved) {
        Map<String, Token> before = Objects.requireNonNullElse(byHash, Map.of());
        Map<String, Token> now = saved.tokens().stream().collect(Collectors.toMap(Token::hash, token -> token));
        tickIndex = saved.tickIndex();
        byHash = now;
        boolean anyEnded = before.values().stream()
                        .anyMatch(token -> token.isLive() && !token.equals(now.get(token.hash())))
                || now.values().stream().anyMatch(token -> !token.isLive() && !before.containsKey(token.hash()));
        if (anyEnded) {
            revocationListeners.forEach(Runnable::run);
        }
    }
}
