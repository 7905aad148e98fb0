package dev.millrace.server.postgres;

import dev.millrace.records.Limits;
import dev.millrace.server.postgres.read.MemoryBudget;
import dev.millrace.server.postgres.wire.PgException;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A session's prepared statements and portals, by name. A new unnamed one takes the place of the last. */
final class Holdings {
    private static final int MOST_STATEMENTS = 1024;
    private static final int MOST_PORTALS = 64;

    private record Bound(Portal portal, long bytes) {}

    private final Map<String, Prepared> statements = new HashMap<>();
    private final Map<String, Bound> portals = new HashMap<>();
    private final MemoryBudget.Lease lease;

    Holdings(MemoryBudget memory) {
        lease = memory.lease("another prepared statement or portal");
    }

    Prepared statement(String name) {
        return Optional.ofNullable(statements.get(name))
                .orElseThrow(() -> SqlState.INVALID_SQL_STATEMENT_NAME.because(
                        "there is no prepared statement " + SqlErrors.quote(name)));
    }

    Portal portal(String name) {
        return Optional.ofNullable(portals.get(name))
                .map(Bound::portal)
                .orElseThrow(() -> SqlState.INVALID_CURSOR_NAME.because("there is no portal " + SqlErrors.quote(name)));
    }

    void add(String name, Prepared statement) {
        checkRoom(statements, name, MOST_STATEMENTS, SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statements");
        close(false, name);
        lease.grow(bytesOf(name, statement));
        statements.put(name, statement);
    }

    /** The bytes are those of its plan and parameters. Its rows answer for themselves. */
    void add(String name, Portal portal, long bytes) {
        try {
            checkRoom(portals, name, MOST_PORTALS, SqlState.DUPLICATE_CURSOR, "portals");
            close(true, name);
            lease.grow(bytes);
        } catch (PgException noRoom) {
            portal.close();
            throw noRoom;
        }
        portals.put(name, new Bound(portal, bytes));
    }

    /** It need not exist. */
    void close(boolean isPortal, String name) {
        if (isPortal) {
            Optional.ofNullable(portals.remove(name)).ifPresent(closed -> {
                closed.portal().close();
                lease.shrink(closed.bytes());
            });
        } else {
            Optional.ofNullable(statements.remove(name)).ifPresent(closed -> lease.shrink(bytesOf(name, closed)));
        }
    }

    boolean hasPortals() {
        return !portals.isEmpty();
    }

    void closePortals() {
        List.copyOf(portals.keySet()).forEach(name -> close(true, name));
    }

    void closeStatements() {
        List.copyOf(statements.keySet()).forEach(name -> close(false, name));
    }

    private static void checkRoom(Map<String, ?> held, String name, int most, SqlState duplicate, String kind) {
        if (name.length() > Limits.NAME_CHARS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a name is over " + Limits.NAME_CHARS + " characters");
        } else if (!name.isEmpty() && held.containsKey(name)) {
            throw duplicate.because("one of the " + kind + " is named " + SqlErrors.quote(name) + " already");
        } else if (!name.isEmpty() && held.size() >= most) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a session may hold at most " + most + " " + kind);
        }
    }

    /** An estimate, with room for its first words and its columns. */
    private static long bytesOf(String name, Prepared statement) {
        return 2048 + 4L * (name.length() + statement.outline().text().length()) + 32L * statement.parameterCount();
    }
}
