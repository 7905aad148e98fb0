package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Schedule;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The mixes, by name. docs/benchmark.md says what each is there to stress. */
public final class Mixes {
    private static final Map<String, Function<Long, Mix>> BY_NAME =
            new TreeMap<>(Map.<String, Function<Long, Mix>>ofEntries(
                    Map.entry("topics", seed -> topics()),
                    Map.entry("web", seed -> web()),
                    Map.entry("fleet", seed -> fleet()),
                    Map.entry("process", seed -> process()),
                    Map.entry("usage", seed -> usage()),
                    Map.entry("latency", seed -> latency()),
                    Map.entry("payments", seed -> payments()),
                    Map.entry("assets", seed -> assets()),
                    Map.entry("ticks", seed -> ticks()),
                    Map.entry("drawn", DrawnMix::of),
                    Map.entry("utility", UtilityMix::of),
                    Map.entry("services", ServicesMix::of),
                    Map.entry("varied", VariedMix::of)));

    private Mixes() {}

    public static List<String> names() {
        return List.copyOf(BY_NAME.keySet());
    }

    public static Mix named(String name, long seed) {
        Function<Long, Mix> maker = BY_NAME.get(name);
        if (maker == null) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST, "unknown mix '%s'; choose from %s".formatted(name, names()));
        }
        return maker.apply(seed);
    }

    /** A factory's MQTT topics, which share their first 56 characters. */
    private static Mix topics() {
        Layout layout = new Layout(8, 0);
        Keys.Paths topic = Keys.Paths.add(layout, "topic", "spBv1.0/northwind-manufacturing/emea/production/plants");
        Gauge value = Gauge.add(layout, "reading", 400, 0);
        Category quality = Category.add(layout, "quality", 0, "good", "uncertain", "stale");
        return mix(
                layout,
                value,
                shape(35, topic.under(), Use.mean(value)),
                shape(20, topic.under(), Use.alert(value, topic.text())),
                shape(20, topic.range(), Use.summary(value).where(Filters.except(quality))),
                shape(15, topic.inList(), Use.watch(value)),
                shape(10, topic.under(), Use.leaders(value, topic.text())));
    }

    /** A hosting company's access log. */
    private static Mix web() {
        Layout layout = new Layout(4, 0);
        Keys.Hosts host = Keys.Hosts.add(layout, "host", "customers.eu-west.example.net");
        Keys.Paths path = Keys.Paths.add(layout, "path", "/api/v2/storefronts/catalogue");
        Category method = Category.add(layout, "method", 0, "GET", "POST", "PUT", "DELETE");
        Category.add(layout, "agent", 0.1, "Mozilla/5.0 (X11; Linux) \"Gecko\", like KHTML", "curl/8.5", "okhttp/4.12");
        Gauge millis = Gauge.add(layout, "millis", 3000, 0.02);
        Gauge size = Gauge.add(layout, "kilobytes", 900, 0);
        return mix(
                layout,
                millis,
                shape(30, host.ending(), Use.breakdown(size, method)),
                shape(20, host.ending(), Use.alert(millis, host.text(), path.text())),
                shape(20, path.containing(), Use.mean(millis).where(Filters.except(method))),
                shape(15, host.inAnyCase(), Use.histogram(millis)),
                shape(15, path.under(), Use.summary(millis).where(Filters.highOrMissing(size, millis))));
    }

    /** Geofences around vehicles. No filter has an equality. */
    private static Mix fleet() {
        Layout layout = new Layout(20, 0);
        Num vehicle = member(layout, "vehicle_id");
        Keys.Plane map = Keys.Plane.add(layout, "lon", "lat", -1.2, 51.1, 0.01);
        Gauge speed = Gauge.add(layout, "speed", 140, 0);
        Gauge weight = Gauge.add(layout, "tonnes", 44, 0);
        return mix(
                layout,
                speed,
                shape(30, map.box(), Use.summary(speed).where(Filters.bands(speed, weight))),
                shape(20, map.box(), Use.alert(speed, vehicle, map.x(), map.y())),
                shape(25, map.circle(), Use.mean(speed)),
                shape(15, map.circle(), Use.alert(speed, vehicle)),
                shape(10, map.diamond(), Use.watch(weight)));
    }

    /** A plant's control loops: deviations and ratios, each with constants of its own. */
    private static Mix process() {
        Layout layout = new Layout(10, 0);
        Num loop = member(layout, "loop_id");
        Keys.Levels levels = Keys.Levels.add(layout, "rpm", "flow", "pumps");
        Gauge heat = Gauge.add(layout, "celsius", 300, 0.01);
        Gauge pressure = Gauge.add(layout, "bar", 60, 0);
        return mix(
                layout,
                heat,
                shape(25, levels.deviation(), Use.mean(heat)),
                shape(15, levels.deviation(), Use.alarm(pressure, loop)),
                shape(20, levels.ratio(), Use.summary(pressure).where(Filters.weightedSum(heat, pressure))),
                shape(20, levels.wedge(), Use.alert(heat, loop)),
                shape(20, levels.relativeDeviation(), Use.watch(pressure)));
    }

    /** A carrier's subscribers: over a million groups, in windows of up to 60 panes. */
    private static Mix usage() {
        Layout layout = new Layout(100, 0);
        Num subscriber = member(layout, "subscriber_id");
        Keys.Ids cell = Keys.Ids.add(layout, "cell_id", 310_000, 3);
        Gauge traffic = Gauge.add(layout, "megabytes", 500, 0);
        Category service = Category.add(layout, "service", 0, "video", "web", "voice");
        return mix(
                layout,
                traffic,
                shape(45, cell.equal(), Use.mean(traffic)),
                shape(20, cell.equal(), Use.leaders(traffic, subscriber)),
                shape(10, cell.equal(), Use.outliers(traffic, subscriber)),
                shape(5, cell.equal(), Use.leaders(traffic, service.text(), subscriber.remainder(10))),
                shape(20, cell.range(), Use.breakdown(traffic, service)));
    }

    /** Service levels: many queries on the same records, whose aggregates differ only in a constant. */
    private static Mix latency() {
        Layout layout = new Layout(4, 0);
        Keys.Ids endpoint = Keys.Ids.add(layout, "endpoint_id", 1, 1);
        Gauge millis = Gauge.add(layout, "millis", 2000, 0);
        Gauge cost = Gauge.add(layout, "cpu_millis", 80, 0);
        return mix(
                layout,
                millis,
                shape(45, endpoint.block(), Use.ladder(millis, 1)),
                shape(10, endpoint.block(), Use.ladder(millis, 8)),
                shape(20, endpoint.block(), Use.bill(cost)),
                shape(25, endpoint.block(), Use.summary(cost).where(Filters.above(millis, 0.3))));
    }

    /** Fraud rules over rows of 30 columns with many NULLs: lists, OR, NOT and an expression as the key. */
    private static Mix payments() {
        Layout layout = new Layout(20, 0);
        Keys.Ids merchant = Keys.Ids.add(layout, "merchant_id", 880_000_000_000L, 104_729);
        Keys.Ids issuer = Keys.Ids.inSerial(layout, "card");
        Gauge amount = Gauge.add(layout, "amount", 5000, 0);
        Gauge risk = Gauge.add(layout, "risk", 100, 0.3);
        Category channel = Category.add(layout, "channel", 0.2, "chip", "online", "contactless", "phone");
        pad(layout, 25);
        return mix(
                layout,
                amount,
                shape(25, merchant.inList(), Use.summary(amount).where(Filters.except(channel))),
                shape(20, merchant.anyOf(), Use.alert(amount, merchant.whole(), risk.value(), channel.text())),
                shape(20, merchant.notOutside(), Use.mean(risk).where(Filters.highOrMissing(amount, risk))),
                shape(20, issuer.equal(), Use.breakdown(amount, channel)),
                shape(15, issuer.inList(), Use.histogram(risk)));
    }

    /** Sensors whose building is in a table, with alarms, and windows on measured time. */
    private static Mix assets() {
        Layout layout = new Layout(20, 0);
        Num stamp = layout.stamp("measured_at");
        Keys.Ids building = Keys.Ids.inTable(layout, "sensor_id", "building");
        Keys.Ids gateway = Keys.Ids.inSerial(layout, "serial");
        Num probe = member(layout, "probe");
        Gauge heat = Gauge.add(layout, "celsius", 90, 0.05);
        return mix(
                layout,
                heat,
                shape(25, building.equal(), Use.mean(heat)),
                shape(20, building.range(), Use.measured(heat, stamp)),
                shape(15, building.inList(), Use.alert(heat, probe, building.whole())),
                shape(25, gateway.equal(), Use.alarm(heat, probe)),
                shape(15, gateway.equal(), Use.measured(heat, stamp)));
    }

    /** An exchange's trades: three symbols have most of each region's, and they come in bursts of small requests. */
    private static Mix ticks() {
        Layout layout = new Layout(4, 0.8);
        Keys.Paths symbol = Keys.Paths.add(layout, "instrument", "XLON");
        Keys.Ids book = Keys.Ids.add(layout, "book_id", 5000, 7);
        Gauge price = Gauge.add(layout, "price", 900, 0);
        Gauge volume = Gauge.add(layout, "volume", 10_000, 0);
        return new Mix(
                layout,
                100,
                price,
                List.of(
                        shape(30, symbol.under(), Use.summary(price)),
                        shape(25, book.equal(), Use.alert(volume, symbol.text(), price.value())),
                        shape(20, book.inList(), Use.bill(volume).where(Filters.bands(price))),
                        shape(15, book.equal(), Use.watch(price)),
                        shape(10, book.range(), Use.leaders(volume, symbol.text()))));
    }

    /** Adds a column that tells every member from all others. */
    static Num member(Layout layout, String name) {
        return layout.integer(name, ColumnType.BIGINT, (slot, member, chance) -> 40_000_000 + slot * 211 + member);
    }

    /** Adds columns that no query reads. */
    static void pad(Layout layout, int columns) {
        for (int index = 0; index < columns; index++) {
            String name = "extra_" + index;
            switch (index % 3) {
                case 0 -> Gauge.add(layout, name, 1000, 0.5);
                case 1 -> Category.add(layout, name, 0.3, "approved", "declined", "referred", "not checked");
                default -> layout.integer(name, ColumnType.INT, (slot, member, chance) -> Math.floor(chance * 200));
            }
        }
    }

    private static Mix.Shape shape(int percent, Address address, Use use) {
        return new Mix.Shape(percent, address, use);
    }

    private static Mix mix(Layout layout, Gauge gauge, Mix.Shape... shapes) {
        return new Mix(layout, Schedule.MAX_REQUEST_ROWS, gauge, List.of(shapes));
    }
}
