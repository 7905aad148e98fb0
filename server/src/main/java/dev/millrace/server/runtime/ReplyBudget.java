package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.GatheredReply;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.engine.table.Table;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Accounts for what replies hold until their clients have read them, on every protocol. While the share is full, readers that stall
 * are ended, largest first. If those that do read fill it, no further large reply begins. Safe from any thread.
 */
public final class ReplyBudget {
    /** A reply that holds no more is never refused, and is ended only if it stalls. */
    private static final long SMALL_BYTES = GatheredReply.SMALL_BYTES;

    /** A reader stalls once it is this far behind one that takes {@link #BYTES_PER_MS}. */
    private static final long STALL_MS = 2000;

    private static final int BYTES_PER_MS = 128;
    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final Executor SOON = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

    private record Ranked(Reader reader, long rank) {}

    private final MemoryAccount.Share memory;
    private final long largestBytes;
    private final LongSupplier steadyMs;
    private final Set<Reader> holders = new LinkedHashSet<>();
    private final Set<Pin> pins = new LinkedHashSet<>();
    private boolean watching;

    public ReplyBudget(MemoryAccount account) {
        this(account, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    ReplyBudget(MemoryAccount account, LongSupplier steadyMs) {
        this.steadyMs = steadyMs;
        memory = account.share(MemoryUse.REPLIES);
        largestBytes = memory.limitBytes() + 2 * account.indivisiblePieceBytes();
    }

    /** The task ends the reader's connection or statement. It is run on any thread, and must not block. */
    public Reader newReader(Runnable end) {
        return new Reader(end);
    }

    /** Whether replies should hold as little as they can. */
    public boolean isShort() {
        return memory.usedBytes() > memory.limitBytes() / 2;
    }

    /** Ends those who must go. Some memory cannot be refused, as it exists already, so past twice the share even readers go. */
    synchronized void relieve() {
        Set<Object> charged = new HashSet<>();
        for (Pin pin : pins) {
            Table table = pin.version.table();
            boolean isAlone = !pin.version.isKept().getAsBoolean() && charged.add(table.storage());
            pin.part.set(pin.version.cursorBytes() + (isAlone ? table.retainedBytes() : 0));
        }
        if (!memory.isFull()) {
            return;
        }
        for (Reader reader : ranked(holders.stream().filter(Reader::isStalled), each -> each.bytes)) {
            if (memory.isFull()) {
                reader.end();
            }
        }
        List<Reader> large = ranked(holders.stream().filter(each -> each.bytes > SMALL_BYTES), each -> each.bytes);
        long excess = large.stream().skip(1).mapToLong(each -> each.bytes).sum() - 2 * memory.limitBytes();
        for (Reader reader : ranked(large.stream(), Reader::behindMs)) {
            if (excess > 0) {
                excess -= reader.bytes;
                reader.end();
            }
        }
    }

    /** Highest first. Each rank is read once, since time goes on. */
    private static List<Reader> ranked(Stream<Reader> readers, ToLongFunction<Reader> rank) {
        return readers.map(reader -> new Ranked(reader, rank.applyAsLong(reader)))
                .sorted(Comparator.comparingLong(Ranked::rank).reversed())
                .map(Ranked::reader)
                .toList();
    }

    private synchronized void watch() {
        relieve();
        watching = !holders.isEmpty();
        if (watching) {
            SOON.execute(this::watch);
        }
    }

    /** One connection, or one statement that has none. One thread at a time tells it how its client keeps up. */
    public final class Reader {
        private final Runnable end;
        private volatile long waitingSinceMs = NOT_WAITING;
        private volatile long owedMs;
        private long bytes;

        /** Those of its bytes that are not of tables. */
        private long reservedBytes;

        private boolean closed;

        private Reader(Runnable end) {
            this.end = end;
        }

        public Part newPart() {
            return new Part(this);
        }

        /** Once its node has no more use for a version of a table, one of its readers is charged for it. */
        public Pin pin(TableVersion version) {
            synchronized (ReplyBudget.this) {
                Pin pin = new Pin(newPart(), version);
                pin.part.set(version.cursorBytes());
                if (!closed) {
                    pins.add(pin);
                }
                return pin;
            }
        }

        /** Throws {@link ErrorCode#OVERLOADED} if a reply that holds so much must not begin. */
        public void checkRoomFor(long wanted) {
            synchronized (ReplyBudget.this) {
                if (wanted > SMALL_BYTES && othersFillTheShare()) {
                    relieve();
                    if (othersFillTheShare()) {
                        throw GatheredReply.noRoom();
                    }
                }
            }
        }

        /** Nothing more can be sent until the client reads. */
        public void awaitClient() {
            if (waitingSinceMs == NOT_WAITING) {
                waitingSinceMs = steadyMs.getAsLong();
            }
        }

        public void onTaken(long takenBytes) {
            long behindMs = Math.min(behindMs(), STALL_MS);
            waitingSinceMs = NOT_WAITING;
            owedMs = Math.max(0, behindMs - takenBytes / BYTES_PER_MS);
        }

        /** How long the client has taken nothing, though there was something to take. */
        public long waitedMs() {
            long sinceMs = waitingSinceMs;
            return sinceMs == NOT_WAITING ? 0 : steadyMs.getAsLong() - sinceMs;
        }

        public boolean isStalled() {
            return waitingSinceMs != NOT_WAITING && behindMs() >= STALL_MS;
        }

        public void end() {
            close();
            end.run();
        }

        /** Gives back all that it holds, for good. */
        public void close() {
            synchronized (ReplyBudget.this) {
                add(-bytes);
                closed = true;
                if (!pins.isEmpty()) {
                    pins.removeIf(pin -> pin.part.reader.equals(this));
                }
            }
        }

        private long behindMs() {
            return owedMs + waitedMs();
        }

        private boolean othersFillTheShare() {
            return memory.usedBytes() - bytes > memory.limitBytes();
        }

        private void add(long more) {
            if (closed) {
                return;
            }
            memory.take(more);
            bytes += more;
            if (bytes == 0) {
                holders.remove(this);
            } else if (holders.add(this) && !watching) {
                watching = true;
                SOON.execute(ReplyBudget.this::watch);
            }
        }
    }

    /** Something that a reader holds. */
    public final class Part {
        private final Reader reader;
        private volatile long bytes;

        private Part(Reader reader) {
            this.reader = reader;
        }

        /** For bytes that exist already. */
        public void resize(long newBytes) {
            if (newBytes != bytes) {
                synchronized (ReplyBudget.this) {
                    boolean grewLarge = newBytes - bytes > SMALL_BYTES;
                    reader.reservedBytes += newBytes - bytes;
                    set(newBytes);
                    if (grewLarge && memory.isFull()) {
                        relieve();
                    }
                }
            }
        }

        /** For work that can still be given up, such as making a long row. Throws a {@link MillraceException} if it must be. */
        public void reserve(long newBytes) {
            if (newBytes > bytes) {
                synchronized (ReplyBudget.this) {
                    long total = reader.reservedBytes + newBytes - bytes;
                    if (total > largestBytes) {
                        throw new MillraceException(
                                ErrorCode.LIMIT_EXCEEDED,
                                "long rows need over " + largestBytes
                                        + " bytes, the most that this node has for one client");
                    }
                    reader.checkRoomFor(total);
                }
            }
            resize(newBytes);
        }

        private void set(long newBytes) {
            reader.add(newBytes - bytes);
            bytes = newBytes;
        }
    }

    /** A reader's hold on a version of a table. */
    public final class Pin {
        private final Part part;
        private final TableVersion version;

        private Pin(Part part, TableVersion version) {
            this.part = part;
            this.version = version;
        }

        public void release() {
            synchronized (ReplyBudget.this) {
                pins.remove(this);
                part.set(0);
            }
        }
    }
}
