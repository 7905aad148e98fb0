package dev.millrace.simulator.workload;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.TableWrite;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Changes the table, by SQL and by ingest. One change is under way at a time, and is sent until it is answered. */
final class Switcher {
    private static final List<String> ADDED_TYPES = List.of("INT", "VARCHAR", "DOUBLE", "BIGINT");

    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final boolean reshapes;
    private final OrderedRows rows = new OrderedRows();
    /** Each keeps a table until the next cut, so too many are rightly refused. */
    private int replacementsLeft;

    /** By number, the replacement that a request is for. */
    private final Map<Long, String> stagedByNumber = new HashMap<>();

    private int answered;
    private int addedColumns;
    private boolean busy;

    /** @param reshapes it also adds columns, and replaces all the rows */
    Switcher(Fleet fleet, History history, boolean reshapes) {
        this.reshapes = reshapes;
        replacementsLeft = !reshapes ? 0 : fleet.shape().heapBytes() < 4 << 20 ? 20 : 200;
        this.fleet = fleet;
        this.history = history;
        dice = fleet.dice();
    }

    boolean isSettled() {
        return !busy;
    }

    void switchOne() {
        if (busy) {
            return;
        }
        busy = true;
        if (reshapes && addedColumns < ADDED_TYPES.size() && dice.chance(0.1)) {
            String type = ADDED_TYPES.get(addedColumns++);
            sql("ALTER TABLE t ADD COLUMN added" + addedColumns + " " + type, result -> busy = false);
        } else if (replacementsLeft > 0 && dice.chance(0.3)) {
            replacementsLeft--;
            sql("ALTER TABLE t BEGIN REPLACE", begun -> stage(begun.name(), new OrderedRows()));
        } else {
            writeOne();
        }
    }

    private void writeOne() {
        long k = dice.between(0, Row.KEYS - 1);
        Long feeder = drawFeeder();
        if (dice.chance(0.5)) {
            ingest(
                    "t",
                    put(rows, k, feeder),
                    ack -> end(List.of(new TableWrite(ack.acceptedAt() + 1, k, feeder, false))));
            return;
        }
        boolean update = dice.chance(0.3);
        if (update) {
            rows.update(k, feeder);
        } else {
            rows.put(k, feeder, null);
        }
        sql(
                feeder == null
                        ? "DELETE FROM t WHERE k = " + k
                        : update
                                ? "UPDATE t SET feeder = " + feeder + " WHERE k = " + k
                                : "INSERT INTO t " + (reshapes ? "(k, feeder) " : "") + "VALUES (" + k + ", " + feeder
                                        + ")",
                result -> end(List.of(new TableWrite(Objects.requireNonNull(result.startsAt()), k, feeder, update))));
    }

    /** Sends the replacement more rows, or ends it, or leaves it for the next one to give up. */
    private void stage(String staged, OrderedRows gathered) {
        stagedByNumber.put((long) answered, staged);
        if (dice.chance(gathered.isEmpty() ? 0.9 : 0.4)) {
            StringBuilder json = new StringBuilder();
            for (int count = dice.between(1, Row.KEYS); count > 0; count--) {
                json.append(put(gathered, dice.between(0, Row.KEYS - 1), drawFeeder()))
                        .append('\n');
            }
            ingest(staged, json.toString(), ack -> stage(staged, gathered));
        } else if (dice.chance(0.8)) {
            sql(
                    "ALTER TABLE t COMMIT REPLACE '" + staged + "'",
                    result -> end(rows.replaceBy(gathered, Objects.requireNonNull(result.startsAt()))));
        } else if (dice.chance(0.5)) {
            sql("ALTER TABLE t ROLLBACK REPLACE '" + staged + "'", result -> busy = false);
        } else {
            stagedByNumber.remove((long) answered);
            busy = false;
        }
    }

    private @Nullable Long drawFeeder() {
        return dice.chance(0.25) ? null : (Long) (long) dice.between(0, 2);
    }

    /** Gives the change as JSON. */
    private String put(OrderedRows into, long k, @Nullable Long feeder) {
        into.put(k, feeder, addedColumns == 0 ? null : answered % 2);
        String added = addedColumns == 0 ? "" : ",\"added1\":" + answered % 2;
        return "{\"k\":" + k + (feeder == null ? ",\"_deleted\":true}" : ",\"feeder\":" + feeder + added + "}");
    }

    private void end(List<TableWrite> writes) {
        history.tableWrites.addAll(writes);
        busy = false;
    }

    private void sql(String text, Consumer<StatementResult> then) {
        ProducerNumber number = new ProducerNumber("switcher", answered);
        send(text, number, node -> node.sql(text, number), results -> then.accept(results.get(0)));
    }

    private void ingest(String table, String json, Consumer<Ack> then) {
        ProducerNumber number = new ProducerNumber("switcher", answered);
        Bytes body = Bytes.of(json.getBytes(StandardCharsets.UTF_8));
        send(json, number, node -> node.ingest(table, RecordFormat.NDJSON, body, number), then);
    }

    private <T> void send(
            String text, ProducerNumber number, Function<NodeApi, CompletableFuture<T>> call, Consumer<T> then) {
        if (answered > number.sequence()) {
            return;
        }
        Host host = fleet.anyHost();
        fleet.world().after(dice.anyScale(50, 2000), () -> send(text, number, call, then));
        fleet.call(
                "a change to the table",
                host,
                call,
                reply -> {
                    if (answered == number.sequence()) {
                        answered++;
                        fleet.note(text + " gave " + reply);
                        then.accept(reply);
                    }
                },
                error -> {
                    if (error != null && error.code() == ErrorCode.DATA_LOST && text.contains("COMMIT REPLACE")) {
                        giveUp(number);
                    } else if (error != null && !cameTooLate(number, error.code())) {
                        history.noteFailure(
                                host.address(),
                                new History.Asked.Sql(text, true),
                                error,
                                fleet.world().wallMs());
                    }
                });
    }

    /** Once the cluster cannot rule out a loss, every try at the commit is refused, and the table stays as it was. */
    private void giveUp(ProducerNumber number) {
        history.refusedCommits.putIfAbsent(
                Objects.requireNonNull(stagedByNumber.get(number.sequence())),
                fleet.world().wallMs());
        if (answered == number.sequence()) {
            answered++;
            fleet.note("a replacement was refused after a possible loss");
            busy = false;
        }
    }

    /** A paused node may pass an attempt on so late that its number is rightly too old to check, or its replacement has ended. */
    private boolean cameTooLate(ProducerNumber number, ErrorCode code) {
        long since = answered - number.sequence();
        return (code == ErrorCode.SEQUENCE_TOO_OLD && since >= Limits.REMEMBERED_SEQUENCES)
                || (code == ErrorCode.UNKNOWN_STREAM && stagedByNumber.containsKey(number.sequence()) && since > 0);
    }
}
