package dev.millrace.server.postgres;

import dev.millrace.cluster.access.Gate;
import dev.millrace.cluster.access.Session;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.MillraceException;
import dev.millrace.server.postgres.read.Context;
import dev.millrace.server.postgres.read.Interruption;
import dev.millrace.server.postgres.read.MemoryBudget;
import dev.millrace.server.postgres.read.SelectOnce;
import dev.millrace.server.postgres.wire.Framer;
import dev.millrace.server.postgres.wire.Opening;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.Replies;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.server.runtime.ReplyBudget;
import dev.millrace.server.security.Tls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A node's PostgreSQL sessions, and what they share. Safe from any thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
public final class PostgresServer {
    private static final int FEWEST_SESSIONS = 8;
    private static final int MOST_SESSIONS = 1000;
    private static final double USERS_SHARE = 0.75;

    private static final long MAKING_WAY_MS = 1000;

    /** A session, or a SELECT that came over HTTP. It has a link only in the first case. */
    private record Seat(Context context, @Nullable Link link) {
        Caller caller() {
            return context.node().caller();
        }

        void endIfRevoked() {
            if (caller().isNamed() && context.node().isRevoked()) {
                context.interruption().disconnect();
                if (link != null) {
                    link.end(PgException.of(Session.revoked(caller().token())));
                }
            }
        }
    }

    private final Gate gate;
    private final @Nullable Tls tls;
    private final BiConsumer<Channel, Session> identify;
    private final MemoryAccount.Share memory;
    private final ReplyBudget readers;
    private final long mostSessions;
    private final SecureRandom random = new SecureRandom();
    private final Map<Opening.Cancel, Seat> seats = new HashMap<>();
    private int sessionsEver;

    /**
     * The memory is for sorts, prepared statements and changes that await a commit.
     *
     * @param tls null on a node that runs without tokens
     * @param identify told whose connection one is. It may refuse, with a {@link MillraceException}
     */
    public PostgresServer(
            Gate gate,
            @Nullable Tls tls,
            MemoryAccount account,
            ReplyBudget readers,
            BiConsumer<Channel, Session> identify) {
        this.readers = readers;
        this.gate = gate;
        this.tls = tls;
        this.identify = identify;
        memory = account.share(MemoryUse.SESSIONS);
        mostSessions =
                Math.max(FEWEST_SESSIONS, Math.min(MOST_SESSIONS, account.plannedBytes() / 8 / Framer.MOST_BYTES));
    }

    /** With a budget for replies of its own. */
    PostgresServer(Gate gate, @Nullable Tls tls, MemoryAccount account, BiConsumer<Channel, Session> identify) {
        this(gate, tls, account, new ReplyBudget(account), identify);
    }

    /** Takes over a channel whose pipeline is empty. Call it on the channel's thread. */
    public void accept(Channel channel) {
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.pipeline().addLast(new Framer(), new Handshake(channel, this, gate, tls));
    }

    /** Answers a request that begins with SELECT, which takes a session's seat and a thread while it runs. */
    public CompletableFuture<StatementResult> select(String request, Session node) {
        Interruption interruption = new Interruption();
        Context context =
                new Context(node, newBudget(), readers.newReader(interruption::disconnect), interruption, notice -> {});
        Opening.Cancel key;
        try {
            key = seat(new Seat(context, null));
        } catch (PgException full) {
            throw full.toError();
        }
        return CompletableFuture.supplyAsync(() -> SelectOnce.answer(request, context), task -> {
                    Thread thread = new Thread(task, "select-" + key.processId());
                    thread.setDaemon(true);
                    thread.start();
                })
                .whenComplete((result, failure) -> leave(key));
    }

    /** Call it whenever a token has been revoked. */
    public synchronized void endRevokedSessions() {
        seats.values().forEach(Seat::endIfRevoked);
    }

    /** As in PostgreSQL, a wrong key does nothing and gets no answer. */
    synchronized void cancel(Opening.Cancel key) {
        Seat seat = seats.get(key);
        if (seat != null) {
            seat.context().interruption().cancel();
        }
    }

    /** Starts the session's thread, and gives the handler that feeds it. Every statement needs one of two roles, so none is parsed without. */
    Link begin(Channel channel, Session node, Map<String, String> startup) {
        identify.accept(channel, node);
        node.caller().require(Role.READ, Role.DEFINE);
        Replies replies = new Replies();
        Settings settings = new Settings(startup, node.caller(), replies);
        Interruption interruption = new Interruption();
        ReplyBudget.Reader reader = readers.newReader(channel::close);
        Link link = new Link(channel, replies, interruption, reader);
        Context context = new Context(node, newBudget(), reader, interruption, replies::notice);
        Opening.Cancel key = seat(new Seat(context, link));
        Thread thread = new Thread(
                () -> {
                    try {
                        new Conversation(link, replies, context, settings).run(key);
                    } finally {
                        leave(key);
                        channel.close();
                    }
                },
                "postgres-" + key.processId());
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failed, bug) -> Link.reportBug(channel, bug));
        thread.start();
        return link;
    }

    private synchronized Opening.Cancel seat(Seat seat) {
        String user = seat.caller().user();
        long own = seats.values().stream()
                .filter(other -> other.caller().user().equals(user))
                .count();
        if (seats.size() >= mostSessions || (seat.caller().isNamed() && own >= USERS_SHARE * mostSessions)) {
            throw SqlState.TOO_MANY_CONNECTIONS.because("this node serves at most " + mostSessions
                    + " PostgreSQL sessions, and one user three quarters of them; use another node");
        }
        Opening.Cancel key = new Opening.Cancel(++sessionsEver, random.nextInt());
        seats.put(key, seat);
        seat.endIfRevoked();
        return key;
    }

    private synchronized void leave(Opening.Cancel key) {
        Objects.requireNonNull(seats.remove(key)).context().reader().close();
        notifyAll();
    }

    private MemoryBudget newBudget() {
        return new MemoryBudget(memory, this::endStalledHolders);
    }

    /** Waits until they have given their memory back. */
    private synchronized void endStalledHolders() {
        List<Seat> stalled = seats.values().stream()
                .filter(seat -> seat.context().memory().holdsMuch()
                        && seat.context().reader().isStalled())
                .toList();
        stalled.forEach(seat -> seat.context().reader().end());
        long untilNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MAKING_WAY_MS);
        try {
            while (stalled.stream().anyMatch(seats::containsValue) && untilNanos - System.nanoTime() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, untilNanos - System.nanoTime());
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException("nothing interrupts a session's thread", e);
        }
    }
}
