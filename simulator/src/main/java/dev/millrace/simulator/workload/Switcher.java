package dev.millrace.simulator.workload;

import dev.millrace.cluster.access.NodeApi;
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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Changes the table, by SQL and by ingest. One change is under way at a time, and is sent until it is answered. */
final class Switcher {
    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private boolean busy;

    Switcher(Fleet fleet, History history) {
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
        long k = dice.between(0, Row.KEYS - 1);
        Long feeder = dice.chance(0.25) ? null : (Long) (long) dice.between(0, 2);
        ProducerNumber number = new ProducerNumber("switcher", history.tableWrites.size());
        if (dice.chance(0.5)) {
            String json = "{\"k\":" + k + (feeder == null ? ",\"_deleted\":true}" : ",\"feeder\":" + feeder + "}");
            Bytes body = Bytes.of(json.getBytes(StandardCharsets.UTF_8));
            send(
                    json,
                    number,
                    node -> node.ingest("t", RecordFormat.NDJSON, body, number),
                    ack -> new TableWrite(ack.acceptedAt() + 1, k, feeder, false));
            return;
        }
        boolean update = dice.chance(0.3);
        String sql = feeder == null
                ? "DELETE FROM t WHERE k = " + k
                : update
                        ? "UPDATE t SET feeder = " + feeder + " WHERE k = " + k
                        : "INSERT INTO t VALUES (" + k + ", " + feeder + ")";
        send(
                sql,
                number,
                node -> node.sql(sql, number),
                results -> new TableWrite(Objects.requireNonNull(results.get(0).startsAt()), k, feeder, update));
    }

    private <T> void send(
            String text,
            ProducerNumber number,
            Function<NodeApi, CompletableFuture<T>> call,
            Function<T, TableWrite> meaning) {
        if (history.tableWrites.size() > number.sequence()) {
            return;
        }
        Host host = fleet.anyHost();
        fleet.world().after(dice.anyScale(50, 2000), () -> send(text, number, call, meaning));
        fleet.call(
                "a change to the table",
                host,
                call,
                reply -> {
                    if (history.tableWrites.size() == number.sequence()) {
                        history.tableWrites.add(meaning.apply(reply));
                        fleet.note(text + " gave " + reply);
                        busy = false;
                    }
                },
                error -> {
                    // A paused node may pass an attempt on so late that its number is rightly too old to check.
                    boolean isOld = history.tableWrites.size() - number.sequence() >= Limits.REMEMBERED_SEQUENCES;
                    if (error != null && !(isOld && error.code() == ErrorCode.SEQUENCE_TOO_OLD)) {
                        history.noteFailure(
                                host.address(),
                                new History.Asked.Sql(text, true),
                                error,
                                fleet.world().wallMs());
                    }
                });
    }
}
