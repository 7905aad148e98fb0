package dev.millrace.server.postgres;

import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.Limits;
import dev.millrace.server.postgres.read.Context;
import dev.millrace.server.postgres.read.Interruption;
import dev.millrace.server.postgres.read.MemoryBudget;
import dev.millrace.server.postgres.wire.SqlState;
import dev.millrace.sql.syntax.RuleSet;
import dev.millrace.sql.syntax.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Holds changes back until the commit, and then sends them as one request, which is applied all or none. So a rollback has
 * only settings to undo. The price is that a change is checked in full only at the commit, and cannot be read before it.
 */
final class Transaction {
    private enum State {
        IMPLICIT('I'),
        OPEN('T'),
        FAILED('E');

        final char status;

        State(char status) {
            this.status = status;
        }
    }

    private static final int MOST_SAVEPOINTS = 1024;

    /** How much had been held when it was set, and what the settings were. */
    private record Savepoint(String name, int changesLength, Map<String, String> settings) {}

    private final Context context;
    private final Settings settings;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private final MemoryBudget.Lease lease;
    private StringBuilder changes = new StringBuilder();
    private State state = State.IMPLICIT;
    private boolean readOnly;
    private Map<String, String> committedSettings;

    Transaction(Context context, Settings settings) {
        this.context = context;
        this.settings = settings;
        committedSettings = settings.saved();
        lease = context.memory().lease("more changes in one transaction");
    }

    char status() {
        return state.status;
    }

    boolean isIdle() {
        return state == State.IMPLICIT;
    }

    void checkNotFailed() {
        if (state == State.FAILED) {
            throw SqlState.IN_FAILED_SQL_TRANSACTION.because("this transaction has failed; end it with ROLLBACK");
        }
    }

    /** An answer that left out the session's own changes would be stale. */
    void checkMayRead() {
        if (!changes.isEmpty()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(
                    "changes take effect at the commit, so nothing can be read after one in the same transaction or"
                            + " script. None was applied; send the changes by themselves first");
        }
    }

    void begin(boolean onlyReads) {
        state = State.OPEN;
        readOnly |= onlyReads;
    }

    void add(String change) {
        context.node().caller().require(Role.DEFINE);
        if (readOnly) {
            throw SqlState.READ_ONLY_SQL_TRANSACTION.because("this transaction is read-only");
        } else if (state == State.OPEN && changes.isEmpty()) {
            context.notices().accept("changes in a transaction are checked and applied at COMMIT");
        }
        lease.grow(4L * (change.length() + 2));
        changes.append(change).append(";\n");
    }

    /** Gives the tag. As in PostgreSQL, a transaction that has failed is rolled back instead. */
    String commit() {
        if (state == State.FAILED) {
            rollback();
            return "ROLLBACK";
        }
        String request = changes.toString();
        end();
        if (!request.isEmpty()) {
            Interruption.outcomeOf(context.node().sql(request, null)).forEach(this::tell);
        }
        committedSettings = settings.saved();
        return "COMMIT";
    }

    void commitIfImplicit() {
        if (isIdle()) {
            commit();
        }
    }

    void savepoint(String name) {
        if (isIdle()) {
            throw SqlState.NO_ACTIVE_SQL_TRANSACTION.because("a savepoint needs BEGIN");
        } else if (savepoints.size() == MOST_SAVEPOINTS || name.length() > Limits.NAME_CHARS) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a transaction may have " + MOST_SAVEPOINTS
                    + " savepoints, with names of " + Limits.NAME_CHARS + " characters");
        }
        savepoints.add(new Savepoint(name, changes.length(), settings.saved()));
    }

    void release(String name) {
        savepoints.subList(placeOf(name), savepoints.size()).clear();
    }

    /** It also mends a transaction that has failed since. */
    void rollBackTo(String name) {
        int place = placeOf(name);
        savepoints.subList(place + 1, savepoints.size()).clear();
        changes.setLength(savepoints.get(place).changesLength());
        settings.restore(savepoints.get(place).settings());
        changes.trimToSize();
        lease.resize(4L * changes.length());
        state = State.OPEN;
    }

    void rollback() {
        settings.restore(committedSettings);
        end();
    }

    /** Lets go of what it holds. */
    void end() {
        savepoints.clear();
        changes = new StringBuilder();
        lease.release();
        state = State.IMPLICIT;
        readOnly = false;
    }

    void fail() {
        State after = isIdle() ? State.IMPLICIT : State.FAILED;
        if (savepoints.isEmpty()) {
            rollback();
        }
        state = after;
    }

    private int placeOf(String name) {
        int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
        if (place < 0) {
            throw SqlState.INVALID_SAVEPOINT_SPECIFICATION.because("there is no savepoint " + SqlErrors.quote(name));
        }
        return place;
    }

    private void tell(StatementResult result) {
        if (result.listing() != null) {
            // Only an APPLY has one here.
            result.listing().rows().forEach(row -> context.notices().accept(RuleSet.lineOf(row)));
            context.notices().accept(String.valueOf(result.notice()));
        } else if (result.notice() != null) {
            context.notices().accept(result.name() + ": " + result.notice());
        }
        if (result.droppedQueries() != null && !result.droppedQueries().isEmpty()) {
            context.notices()
                    .accept("dropped with " + result.name() + ": " + String.join(", ", result.droppedQueries()));
        }
    }
}
