package dev.millrace.cluster.runtime;

import dev.millrace.cluster.runtime.Network.Traffic;
import dev.millrace.records.Invariants;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.records.wire.MalformedBytesException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Typed messages over the {@link Network}, with its guarantees. A message is an immutable record that {@link Codec}
 * covers, and its simple class name is its name on the wire. One sent to this node's own address is handed over on a
 * later turn of the loop, unencoded.
 *
 * <p>Only nodes of one cluster hear each other, so that two histories can never mix.
 *
 * <pre>
 * frame = kind (4 bytes: hash of the name, or REPLY) | call id (8 bytes, 0 if no reply is wanted)
 *       | the sender's cluster id (8 bytes, 0 until it has one) | the cluster's level (1 byte) | the record
 * </pre>
 */
public final class Messenger {
    private static final Logger LOG = LoggerFactory.getLogger(Messenger.class);
    private static final int REPLY = 0;
    private static final long NO_CALL = 0;
    private static final long PROBE_WITHIN_MS = 1000;
    private static final long RECENT_MS = 30_000;
    private static final ClassValue<Integer> KINDS = new ClassValue<>() {
        @Override
        protected Integer computeValue(Class<?> type) {
            return type.getSimpleName().hashCode();
        }
    };

    /** Handles a request. It may reply later, or never. */
    public interface Responder<Q, R> {
        void respond(String from, Q request, Consumer<R> reply);
    }

    private record Route<Q, R>(
            Class<Q> type,
            Responder<Q, R> responder,
            @Nullable Class<R> replyType) {}

    /** It names whom it is for, since another spelling of an address may reach the same node. */
    record SignOfLife(String to) {}

    private record Call<R>(String to, Class<R> replyType, Consumer<R> onReply, Loop.Timer timeout) {}

    private final Environment environment;
    private final Map<Integer, Route<?, ?>> routes = new HashMap<>();
    private final Map<Long, Call<?>> calls = new HashMap<>();
    private final Map<String, Long> heardAtMs = new HashMap<>();
    private final Map<String, Long> turnedAwayAtMs = new HashMap<>();
    private final PeerHealth health;
    private final Headway headway;
    private long lastCallId;
    private long framesSent;
    private long clusterId;
    private int level = Build.THIS.lowestLevel();
    private boolean isOutdated;
    private int greetingKind = REPLY;
    private Consumer<String> onStranger = from -> {};

    public Messenger(Environment environment) {
        this.environment = environment;
        health = new PeerHealth(environment.clock(), this::probeForHealth);
        headway = new Headway(environment.clock(), environment.cpuCount());
        // A reply meant for this node's previous start must not match a new call.
        lastCallId = environment.random().nextLong(1L << 62);
        environment.network().listen(this::onFrame);
        environment.network().listenForStrays(this::onStray);
        answer(SignOfLife.class, SignOfLife.class, (from, request, reply) -> {
            if (request.to().equals(address())) {
                reply.accept(request);
            }
        });
    }

    public String address() {
        return environment.address();
    }

    public PeerHealth health() {
        return health;
    }

    public Headway headway() {
        return headway;
    }

    public void joinCluster(long id) {
        clusterId = id;
    }

    /** A build that lacks this level hears nothing further from this node, and is not heard. */
    public void speakAt(int begun) {
        level = begun;
        environment.network().requireLevel(begun, this::turnAway);
    }

    /** Of what comes from outside this node's cluster, only a greeting is delivered. For the rest, the sender is named. */
    public void meetStrangers(Class<? extends Record> greeting, Consumer<String> onDropped) {
        greetingKind = KINDS.get(greeting);
        onStranger = onDropped;
    }

    public <M extends Record> void on(Class<M> type, BiConsumer<String, M> handler) {
        register(new Route<M, Object>(type, (from, message, reply) -> handler.accept(from, message), null));
    }

    /** The reply's type may be a sealed interface. */
    public <Q extends Record, R> void answer(Class<Q> type, Class<R> replyType, Responder<Q, R> responder) {
        register(new Route<>(type, responder, replyType));
    }

    public void send(String to, Record message) {
        transmit(List.of(to), message, NO_CALL);
    }

    /** Encodes the message once. */
    public void sendAll(Collection<String> to, Record message) {
        transmit(to, message, NO_CALL);
    }

    /** Exactly one of the two callbacks runs, once, on a later turn of the loop. */
    public <R> void ask(
            String to, Record request, Class<R> replyType, long timeoutMs, Consumer<R> onReply, Runnable onSilence) {
        long callId = ++lastCallId;
        Loop.Timer timeout = environment.loop().schedule(timeoutMs, () -> {
            calls.remove(callId);
            health.onNoReply(to, callId);
            onSilence.run();
        });
        calls.put(callId, new Call<>(to, replyType, onReply, timeout));
        if (request instanceof Timed && !to.equals(address())) {
            health.onAsked(to, callId);
        }
        transmit(List.of(to), request, callId);
    }

    /** Asks only whether the node is running. */
    public void probe(String to, long timeoutMs, Runnable onAlive, Runnable onSilence) {
        ask(to, new SignOfLife(to), SignOfLife.class, timeoutMs, sign -> onAlive.run(), onSilence);
    }

    /** For a peer that has fallen silent. Ask again and again, since each call may begin the attempt that a later one reports. */
    public boolean isRefusedBy(String peer) {
        health.suspect(peer);
        return environment.network().isRefusedBy(peer);
    }

    /** How long ago anything came from this node. Long.MAX_VALUE if nothing ever has. */
    public long silenceMs(String peer) {
        if (peer.equals(address())) {
            return 0;
        }
        Long heard = heardAtMs.get(peer);
        return heard == null ? Long.MAX_VALUE : environment.clock().steadyMs() - heard;
    }

    /** How many nodes have sent this one something within about the time that an idle connection stays open. */
    public int recentPeers() {
        long sinceMs = environment.clock().steadyMs() - RECENT_MS;
        return (int) heardAtMs.values().stream().filter(atMs -> atMs >= sinceMs).count();
    }

    public long framesSent() {
        return framesSent;
    }

    private void probeForHealth(String to) {
        long askedAtMs = environment.clock().steadyMs();
        probe(
                to,
                PROBE_WITHIN_MS,
                () -> health.onProbeAnswered(to, environment.clock().steadyMs() - askedAtMs),
                () -> {});
    }

    private void register(Route<?, ?> route) {
        int kind = KINDS.get(route.type());
        Invariants.check(kind != REPLY && routes.put(kind, route) == null, "one handler for " + route.type());
    }

    private void transmit(Collection<String> addresses, Record message, long callId) {
        int kind = KINDS.get(message.getClass());
        Bytes frame = null;
        for (String to : addresses) {
            if (to.equals(address())) {
                Route<?, ?> route = Objects.requireNonNull(routes.get(kind));
                environment.loop().execute(() -> dispatch(route, to, message, callId));
                continue;
            }
            if (frame == null) {
                frame = encode(kind, callId, message.getClass(), message);
            }
            sendFrame(to, frame, message);
        }
    }

    private void sendFrame(String to, @Nullable Bytes frame, Object message) {
        if (frame == null) {
            return;
        }
        framesSent++;
        Traffic traffic = message instanceof Urgent
                ? Traffic.URGENT
                : message instanceof Bulk bulk && bulk.isBulky() ? Traffic.BULK : Traffic.ORDINARY;
        environment.network().send(to, frame, traffic);
    }

    /** Null if the heap has no room. The message is then lost, as any may be. */
    private <T> @Nullable Bytes encode(int kind, long callId, Class<T> type, Object message) {
        return LargeArrays.tryToMake("a message to another node", () -> {
            ByteWriter out = new ByteWriter(128)
                    .putInt(kind)
                    .putLong(callId)
                    .putLong(clusterId)
                    .putUnsigned(level);
            Codec.of(type).write(type.cast(message), out);
            return out.view();
        });
    }

    /** A new node may have been given any spelling of this one's address to join, so its greeting counts. */
    private void onStray(String from, Bytes frame) {
        if (greetingKind != REPLY
                && frame.length() >= Integer.BYTES
                && new ByteReader(frame).getInt() == greetingKind) {
            onFrame(from, frame);
        }
    }

    private void onFrame(String from, Bytes frame) {
        Runnable delivery;
        try {
            delivery = decode(from, new ByteReader(frame));
        } catch (MalformedBytesException e) {
            LOG.warn("Dropped a message from {}: {}", from, e.getMessage());
            return;
        }
        delivery.run();
    }

    private Runnable decode(String from, ByteReader in) {
        int kind = in.getInt();
        long callId = in.getLong();
        long sendersCluster = in.getLong();
        long sendersLevel = in.getUnsigned();
        if (sendersLevel > Build.THIS.level()) {
            return () -> noteOutdated(from, sendersLevel);
        } else if (sendersCluster == clusterId) {
            heardAtMs.put(from, environment.clock().steadyMs());
        } else if (kind == REPLY || kind != greetingKind) {
            return () -> onStranger.accept(from);
        }
        if (kind == REPLY) {
            Call<?> call = calls.get(callId);
            if (call == null) {
                return () -> {};
            }
            Object reply = Codec.of(call.replyType()).read(in);
            return () -> complete(callId, reply);
        }
        Route<?, ?> route = routes.get(kind);
        if (route == null) {
            throw new MalformedBytesException("unknown kind " + kind);
        }
        Object message = Codec.of(route.type()).read(in);
        return () -> dispatch(route, from, message, callId);
    }

    /** Any frame will do to have the old node log why it cannot join. */
    private void turnAway(String outdated) {
        long nowMs = environment.clock().steadyMs();
        turnedAwayAtMs.values().removeIf(atMs -> nowMs - atMs > RECENT_MS);
        if (turnedAwayAtMs.putIfAbsent(outdated, nowMs) == null) {
            LOG.warn("{} is ignored, since its release lacks level {}. Start it with a newer release", outdated, level);
            send(outdated, new SignOfLife(""));
        }
    }

    private void noteOutdated(String from, long needed) {
        if (!isOutdated) {
            LOG.error(
                    "{} is at level {}, which release {} lacks. Start this node with a newer release",
                    from,
                    needed,
                    Build.RELEASE);
        }
        isOutdated = true;
    }

    private <Q, R> void dispatch(Route<Q, R> route, String from, Object message, long callId) {
        environment.clock().charge(route.type(), () -> respond(route, from, message, callId));
    }

    private <Q, R> void respond(Route<Q, R> route, String from, Object message, long callId) {
        route.responder().respond(from, route.type().cast(message), reply -> {
            if (from.equals(address())) {
                environment.loop().execute(() -> complete(callId, reply));
            } else {
                sendFrame(from, encode(REPLY, callId, Objects.requireNonNull(route.replyType()), reply), reply);
            }
        });
    }

    private void complete(long callId, Object reply) {
        Call<?> call = calls.remove(callId);
        if (call != null) {
            call.timeout().cancel();
            health.onReply(call.to(), callId);
            environment.clock().charge(call.onReply().getClass(), () -> accept(call, reply));
        }
    }

    private static <R> void accept(Call<R> call, Object reply) {
        call.onReply().accept(call.replyType().cast(reply));
    }
}
