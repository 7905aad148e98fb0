package dev.millrace.client.transport;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;

/** What the client knows of one node, shared by all its threads. These are hints, so a lost update does no harm. */
final class Node {
    /** Best first. */
    enum Health {
        WELL,
        /** It answers, but has lately been unable to serve. */
        AILING,
        SILENT
    }

    private static final long PROBE_GAP_MS = 200;
    private static final long PROBE_OVERDUE_MS = 40;
    private static final long AILING_MS = 1000;

    private final URI url;
    private final Security security;
    private final Service service = new Service();
    private final Stalls stalls = new Stalls();
    private final AtomicBoolean probing = new AtomicBoolean();
    private volatile Health health = Health.WELL;
    private volatile boolean isOnlySuspected;
    private volatile boolean isReturning;
    private volatile boolean everAnswered;
    private volatile boolean runsPipelines;
    private volatile long heardAtMs = Long.MIN_VALUE / 2;
    private volatile long clockLeadMs;
    private volatile long backlogMs;
    private volatile long probedAtMs;
    private volatile long nextProbeAtMs = Long.MIN_VALUE / 2;

    Node(URI url, Security security) {
        if (!("http".equals(url.getScheme()) || Security.isEncrypted(url)) || url.getHost() == null) {
            throw new MillraceException(ErrorCode.BAD_REQUEST, url + " is not a node's URL, such as http://host:port");
        }
        security.prepareFor(url);
        this.url = url;
        this.security = security;
    }

    URI url() {
        return url;
    }

    /** As the cluster names it, if the URL uses the same host name. */
    String address() {
        return url.getRawAuthority();
    }

    Security security() {
        return security;
    }

    Health health() {
        return health;
    }

    boolean everAnswered() {
        return everAnswered;
    }

    /** See {@link dev.millrace.records.Pipelining}. */
    boolean runsPipelines() {
        return runsPipelines;
    }

    void onRunsPipelines() {
        runsPipelines = true;
    }

    /** What its wall clock shows. Until it has said, that is taken to be what this machine's shows. */
    long timeMs() {
        return System.currentTimeMillis() + clockLeadMs;
    }

    void onTime(long timeMs) {
        clockLeadMs = timeMs - System.currentTimeMillis();
    }

    long silentForMs() {
        return Dispatcher.nowMs() - heardAtMs;
    }

    void onHeard() {
        everAnswered = true;
        stalls.onHeard();
        heardAtMs = Dispatcher.nowMs();
    }

    Stalls stalls() {
        return stalls;
    }

    /** The delay that it last said a new request would meet. */
    long backlogMs() {
        return backlogMs;
    }

    void onBacklog(long delayMs) {
        backlogMs = delayMs;
    }

    Service service() {
        return service;
    }

    void onServed() {
        if (isReturning) {
            health = Health.AILING;
        } else {
            nextProbeAtMs = Long.MIN_VALUE / 2;
            health = Health.WELL;
        }
    }

    /** Whether it has missed a probe, and has not said since that it is ready. A node that has just started takes requests, but keeps them for seconds. */
    boolean isReturning() {
        return isReturning;
    }

    /** It may go on passing probes, so it is left alone for a while first. */
    void onFailedToServe() {
        if (health == Health.WELL) {
            health = Health.AILING;
            nextProbeAtMs = Dispatcher.nowMs() + AILING_MS;
        }
    }

    /** Whether it has just answered a probe, and served nothing since. While there is no leader, that is true of every node. */
    boolean waitsOnOthers() {
        return health == Health.WELL && Dispatcher.nowMs() < nextProbeAtMs;
    }

    /** For choosing a node. Every node seems silent for a moment when the leader is, and new requests do not leave it for that. */
    Health standing() {
        return health == Health.SILENT && isOnlySuspected && probing.get() && !owesProbe() ? Health.WELL : health;
    }

    /** Whether it has left a request unanswered, and then a probe. */
    boolean owesProbe() {
        return health == Health.SILENT && probing.get() && Dispatcher.nowMs() - probedAtMs >= PROBE_OVERDUE_MS;
    }

    /** A reply is overdue, and nothing else has come. */
    void onOverdue() {
        if (health != Health.SILENT) {
            boolean wasWell = health == Health.WELL;
            onSilent();
            isOnlySuspected = wasWell;
        }
    }

    /** Another node has served what this one was sent earlier, so its silence is not the whole cluster's. */
    void onOvertaken() {
        isOnlySuspected = false;
    }

    void onSilent() {
        isOnlySuspected = false;
        if (health == Health.WELL) {
            nextProbeAtMs = Dispatcher.nowMs();
        }
        health = Health.SILENT;
    }

    /** If true, the caller must probe the node and then call {@link #onProbed}. */
    boolean claimProbe() {
        boolean isDue =
                health != Health.WELL && Dispatcher.nowMs() >= nextProbeAtMs && probing.compareAndSet(false, true);
        if (isDue) {
            probedAtMs = Dispatcher.nowMs();
        }
        return isDue;
    }

    void onProbed(Health found) {
        health = found;
        isReturning = found == Health.SILENT || (isReturning && found != Health.WELL);
        isOnlySuspected = false;
        nextProbeAtMs = Dispatcher.nowMs() + PROBE_GAP_MS;
        probing.set(false);
    }
}
