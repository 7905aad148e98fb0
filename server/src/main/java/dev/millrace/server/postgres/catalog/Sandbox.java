package dev.millrace.server.postgres.catalog;

import com.sun.management.ThreadMXBean;
import dev.millrace.cluster.definitions.LiveNames;
import dev.millrace.cluster.view.Listing;
import dev.millrace.records.ColumnType;
import dev.millrace.server.postgres.read.Context;
import dev.millrace.server.postgres.read.MemoryBudget;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.catalog.CatalogQuery;
import dev.millrace.sql.plan.Regex;
import dev.millrace.sql.plan.SessionFacts;
import dev.millrace.sql.syntax.Outline;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.h2.Driver;
import org.h2.engine.SessionLocal;
import org.h2.jdbc.JdbcConnection;
import org.h2.jdbc.JdbcException;
import org.jspecify.annotations.Nullable;

/**
 * One query on the catalogs, in a database of its own that lives in memory, as a user with no rights, on a thread of its own. H2
 * cannot be told how much it may hold. So all that the thread allocates is charged, which is more, and the session's thread watches
 * that and any request to cancel.
 */
public final class Sandbox {
    private static final String URL = "jdbc:h2:mem:;DATABASE_TO_LOWER=TRUE;DEFAULT_NULL_ORDERING=HIGH"
            + ";DB_CLOSE_ON_EXIT=FALSE;TRACE_LEVEL_FILE=0";
    private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long WATCH_EVERY_NANOS = 500_000;
    private static final long DATABASE_BYTES = 256 << 10;
    private static final long BYTES_PER_NAME = 200;
    private static final long STEP_BYTES = 64 << 10;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<Sandbox> CURRENT = new ThreadLocal<>();
    /** Loading the library allocates several times more than a query does, and is no session's doing. */
    private static volatile boolean loaded;

    private final Context context;
    private final Map<Long, Listed> listed;
    private final MemoryBudget.Lease lease;
    private final long beganNanos = System.nanoTime();
    private final Map<List<String>, Regex> regexes = new HashMap<>();
    private final Thread thread = new Thread(this::run, "postgres-catalog");
    private final CompletableFuture<Listing> answer = new CompletableFuture<>();
    private final CatalogQuery query;
    private final SessionFacts facts;

    private volatile @Nullable Statement running;
    private volatile @Nullable PgException stopped;
    /** What the thread has allocated that is charged, or is known to be garbage. */
    private long settledBytes;

    private Sandbox(
            CatalogQuery query,
            SessionFacts facts,
            Map<Long, Listed> listed,
            Context context,
            MemoryBudget.Lease lease) {
        this.query = query;
        this.facts = facts;
        this.listed = listed;
        this.context = context;
        this.lease = lease;
    }

    public static boolean answers(Outline select) {
        return CatalogQuery.isOnCatalogs(select, SystemTables.NAMES);
    }

    /** As of a fresh tick, so it lists all that has been acknowledged. */
    public static Listing answer(String text, SessionFacts facts, Context context) {
        LiveNames names = context.interruption().await(context.node().liveNames());
        MemoryBudget.Lease lease = context.memory().lease("this query on the catalogs");
        try {
            CatalogQuery query = CatalogQuery.translate(text, SystemTables.NAMES, facts, bytes -> {
                context.interruption().check();
                lease.grow(bytes);
            });
            lease.release();
            lease.grow(DATABASE_BYTES
                    + BYTES_PER_NAME * (names.streams().size() + names.queries().size()));
            load(context);
            return new Sandbox(query, facts, Listed.allOf(names), context, lease).watch();
        } finally {
            lease.release();
        }
    }

    static Sandbox current() {
        return Objects.requireNonNull(CURRENT.get());
    }

    @Nullable
    Listed listed(@Nullable Long oid) {
        return listed.get(oid);
    }

    Regex regex(String pattern, String flags) {
        return regexes.computeIfAbsent(List.of(pattern, flags), unseen -> new Regex(pattern, flags));
    }

    /** Throws if the query must stop. Both threads call it. */
    synchronized void check() {
        try {
            context.interruption().check();
            long unsettled = THREADS.getThreadAllocatedBytes(thread.getId()) - settledBytes;
            if (loaded && running != null && unsettled > STEP_BYTES) {
                lease.grow(unsettled);
                settledBytes += unsettled;
            }
            if (System.nanoTime() - beganNanos > MOST_NANOS) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a query on the catalogs may run for at most 30 s");
            }
        } catch (PgException reason) {
            stopped = stopped == null ? reason : stopped;
        }
        if (stopped != null) {
            throw stopped;
        }
    }

    private static synchronized void load(Context context) {
        if (!loaded) {
            String sample =
                    "SELECT * FROM (SELECT CASE WHEN t.typname ~ '^i' THEN 1 END AS one, row_number() OVER (ORDER BY t.oid) AS place,"
                            + " (SELECT count(*) FROM pg_class) AS n FROM pg_type t LEFT JOIN pg_namespace n ON n.oid IN (1, 2) OR NOT TRUE"
                            + " WHERE typname || 'x' LIKE '%' AND typlen::int > 0 UNION SELECT 1, 2, 3) x ORDER BY 2";
            CatalogQuery query = CatalogQuery.translate(sample, SystemTables.NAMES, SessionFacts.NONE);
            new Sandbox(
                            query,
                            SessionFacts.NONE,
                            Map.of(),
                            context,
                            context.memory().lease("the catalogs"))
                    .watch();
            loaded = true;
        }
    }

    private Listing watch() {
        thread.setDaemon(true);
        thread.setUncaughtExceptionHandler((failed, error) -> answer.completeExceptionally(error));
        thread.start();
        while (!answer.isDone()) {
            LockSupport.parkNanos(WATCH_EVERY_NANOS);
            try {
                check();
            } catch (PgException seenBelow) {
                cancel();
            }
        }
        try {
            return answer.join();
        } catch (CompletionException failed) {
            throw stopped != null ? stopped : refusalFor(failed);
        }
    }

    private void cancel() {
        Statement statement = running;
        try {
            if (statement != null) {
                statement.cancel();
            }
        } catch (SQLException closedAlready) {
            // It has ended by itself.
        }
    }

    private void run() {
        CURRENT.set(this);
        Listing listing;
        try (Connection database = new Driver().connect(URL, new Properties());
                Statement statement = database.createStatement()) {
            furnish(statement, (SessionLocal) ((JdbcConnection) database).getSession());
            unmetered(() -> running = statement, 0);
            listing = listingOf(statement.executeQuery(query.sql()));
        } catch (SQLException error) {
            answer.completeExceptionally(error);
            return;
        }
        answer.complete(listing);
    }

    private void furnish(Statement statement, SessionLocal session) throws SQLException {
        for (Map.Entry<String, String> function : CatalogFunctions.METHODS.entrySet()) {
            statement.execute("CREATE ALIAS " + function.getKey() + " DETERMINISTIC FOR '"
                    + CatalogFunctions.class.getName() + "." + function.getValue() + "'");
        }
        SystemTables tables = new SystemTables(
                listed, facts, table -> unmetered(table.columns(), THREADS.getCurrentThreadAllocatedBytes()));
        query.tables()
                .forEach(name ->
                        session.addLocalTempTable(new ComputedTable(session, name, tables.named(name), this::check)));
        session.getUser().setAdmin(false);
    }

    /** Lets off what the thread has allocated since it had allocated so much. */
    private synchronized <T> T unmetered(Supplier<T> work, long fromBytes) {
        T result = work.get();
        settledBytes += THREADS.getCurrentThreadAllocatedBytes() - fromBytes;
        return result;
    }

    private Listing listingOf(ResultSet rows) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        Listing.Builder listing = new Listing.Builder();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
            listing.columns(
                    switch (columns.getColumnType(column)) {
                        case Types.BOOLEAN -> ColumnType.BOOLEAN;
                        case Types.INTEGER, Types.BIGINT -> ColumnType.BIGINT;
                        default -> ColumnType.VARCHAR;
                    },
                    columns.getColumnLabel(column));
        }
        @Nullable Object[] row = new Object[columns.getColumnCount()];
        while (rows.next()) {
            for (int column = 0; column < row.length; column++) {
                row[column] = rows.getObject(column + 1);
            }
            listing.add(row);
            check();
        }
        return listing.build();
    }

    private static RuntimeException refusalFor(CompletionException failure) {
        if (failure.getCause() instanceof StackOverflowError) {
            return SqlState.PROGRAM_LIMIT_EXCEEDED.because("this query on the catalogs is nested too deeply");
        }
        if (!(failure.getCause() instanceof JdbcException error)) {
            return failure;
        }
        Throwable cause = failure.getCause().getCause();
        return cause instanceof PgException refusal
                ? refusal
                : SqlState.FEATURE_NOT_SUPPORTED.because("this query on the catalogs cannot be answered: "
                        + (cause instanceof IllegalArgumentException
                                ? cause.getMessage()
                                : error.getOriginalMessage()));
    }
}
