package dev.millrace.simulator.storm;

import dev.millrace.cluster.admission.Client;
import dev.millrace.records.Ack;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Producers that keep their backlog. A request is stamped with the time at which it was due, and goes to the next node after a silence. */
final class Gateways {
    static final String COLUMNS = "ts TIMESTAMP, meter BIGINT, feeder BIGINT, watts BIGINT";
    static final int FEEDERS = 100;

    private static final List<ColumnType> TYPES =
            List.of(ColumnType.TIMESTAMP, ColumnType.BIGINT, ColumnType.BIGINT, ColumnType.BIGINT);
    private static final int GATEWAYS = 9;
    private static final int METERS = 4000;
    private static final int ROWS = 100;
    private static final long PATIENCE_MS = 1500;
    private static final long GOES_HOME_AFTER_MS = 5000;

    private final World world;
    private final List<StormNode> nodes;
    private final List<Gateway> all;

    /** Rows a second, by the time from which requests fall due at that rate. */
    private final NavigableMap<Long, Double> rates = new TreeMap<>();

    private long rows;
    private long lateRows;

    Gateways(World world, List<StormNode> nodes, double rate) {
        this.world = world;
        this.nodes = nodes;
        rates.put(0L, rate);
        all = IntStream.range(0, GATEWAYS).mapToObj(Gateway::new).toList();
        all.forEach(Gateway::awaitNext);
    }

    void scaleRate(double factor) {
        rates.put(world.wallMs(), factor * rateAt(world.wallMs()));
    }

    double rateAt(long time) {
        return Objects.requireNonNull(rates.floorEntry(time)).getValue();
    }

    /** Every request that was due before this has been acknowledged. */
    long answeredBefore() {
        return all.stream().mapToLong(gateway -> gateway.dueAt).min().orElseThrow();
    }

    long rows() {
        return rows;
    }

    long lateRows() {
        return lateRows;
    }

    private final class Gateway {
        private final int home;
        private long dueAt;
        private long number;
        private int node;
        private long leftAt;
        private int attempts;

        Gateway(int home) {
            this.home = home;
            dueAt = world.wallMs() + home * gapMs(world.wallMs()) / GATEWAYS;
        }

        void awaitNext() {
            world.after(Math.max(0, dueAt - world.wallMs()), () -> {
                node = world.wallMs() - leftAt < GOES_HOME_AFTER_MS ? node : home;
                send(body());
            });
        }

        @SuppressWarnings("FutureReturnValueIgnored") // The reply is handled in a step of its own.
        private void send(Bytes body) {
            StormNode entry = nodes.get(node % nodes.size());
            int attempt = ++attempts;
            ProducerNumber numbered = new ProducerNumber("gateway-" + home, number);
            world.after(entry.machine().refusesConnections() ? 1 : PATIENCE_MS, () -> {
                if (attempt == attempts) {
                    goElsewhere(body);
                }
            });
            entry.request(
                    body.length(),
                    api -> api.ingest("s", RecordFormat.BINARY, body, numbered, new Client("", true))
                            .whenComplete((ack, failure) -> entry.reply(() -> {
                                if (attempt == attempts) {
                                    onReply(body, ack, (MillraceException) failure);
                                }
                            })));
        }

        private void onReply(Bytes body, Ack ack, @Nullable MillraceException error) {
            attempts++;
            if (error == null) {
                rows += ROWS;
                lateRows += Objects.requireNonNullElse(ack.late(), 0);
                number++;
                dueAt += gapMs(dueAt);
                awaitNext();
            } else if (error.code() == ErrorCode.OVERLOADED) {
                world.after(error.retryAfterMs(), () -> send(body));
            } else {
                goElsewhere(body);
            }
        }

        private void goElsewhere(Bytes body) {
            attempts++;
            node++;
            leftAt = world.wallMs();
            world.after(30, () -> send(body));
        }

        private long gapMs(long time) {
            return Math.round(1000 * GATEWAYS * ROWS / rateAt(time));
        }

        private Bytes body() {
            RowsWriter writer = new RowsWriter(TYPES);
            for (int row = 0; row < ROWS; row++) {
                long meter = ((number * GATEWAYS + home) * ROWS + row) % METERS;
                writer.putLong(0, dueAt);
                writer.putLong(1, meter);
                writer.putLong(2, meter % FEEDERS);
                writer.putLong(3, world.random().nextInt(1000));
                writer.endRow();
            }
            return writer.finish().bytes();
        }
    }
}
