package dev.millrace.bench.mix;

import dev.millrace.records.ColumnType;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.random.RandomGenerator;

/** A utility's meters, as its many teams see them: ids and bits, places on a globe, physics, and local times. */
final class UtilityMix {
    private static final double RADIANS_IN_A_DEGREE = Math.PI / 180;
    private static final double SIDE = 0.01;
    private static final int MEMBER_BITS = 8;

    private final Layout layout = new Layout(20, 0);
    private final Num stamp = layout.stamp("measured_at");
    private final Keys.Ids substation = Keys.Ids.inTable(layout, "meter_id", "substation");
    private final Keys.Ids feeder = Keys.Ids.add(layout, "feeder_id", 40_000, 1);
    private final Num address =
            layout.integer("bus_address", ColumnType.BIGINT, (slot, member, chance) -> (slot << MEMBER_BITS) + member);
    private final Keys.Plane map = Keys.Plane.add(layout, "lon", "lat", 1.5, 48.2, SIDE);
    private final Num status =
            layout.integer("status", ColumnType.INT, (slot, member, chance) -> Math.floor(chance * 256));
    private final Gauge kw = Gauge.add(layout, "kw", 60, 0);
    private final Gauge kvar = Gauge.add(layout, "kvar", 25, 0.05);
    private final Gauge volts = Gauge.add(layout, "voltage", 260, 0.01);
    private final Category phase = Category.add(layout, "phase", 0, "L1", "L2", "L3");
    private final Category tariff = Category.add(layout, "tariff", 0.1, "Flat", "Night", "EV-Night", "Business");

    private UtilityMix() {}

    static Mix of(long seed) {
        UtilityMix utility = new UtilityMix();
        Authors authors = new Authors(seed, utility.layout, utility.address, utility.stamp);
        authors.gauges.addAll(List.of(utility.kw, utility.kvar, utility.volts));
        utility.addAddresses(authors.addresses);
        utility.substation.all().forEach(each -> authors.joinedAddresses.add(Authors.phraseOf(each)));
        utility.addConditions(authors.conditions);
        utility.addAmounts(authors.amounts);
        utility.addKeys(authors.keys);
        return authors.mix();
    }

    private void addAddresses(List<Authors.Phrase<Cond>> all) {
        Num id = feeder.whole();
        feeder.all().forEach(each -> all.add(Authors.phraseOf(each)));
        map.all().forEach(each -> all.add(Authors.phraseOf(each)));
        all.add((habit, at) -> Num.of(idOf(at)).is(id));
        all.add((habit, at) -> {
            long own = idOf(at);
            return id.is(Num.of(own))
                    .asTwoValued(Authors.oneOf(
                            habit,
                            List.of(
                                    "feeder_id IS NOT DISTINCT FROM " + own,
                                    "(%s) IS TRUE",
                                    "COALESCE(%s, FALSE)",
                                    "CASE WHEN %s THEN 1 ELSE 0 END = 1",
                                    "CASE feeder_id WHEN " + own + " THEN TRUE ELSE FALSE END",
                                    "NULLIF(feeder_id, " + own + ") IS NULL",
                                    "feeder_id = '" + own + "'")));
        });
        all.add((habit, at) -> id.orElse(Num.of(0)).is(Num.of(idOf(at))));
        all.add((habit, at) -> id.minus(Num.of(idOf(at))).abs().below(Num.of(1)));
        all.add((habit, at) ->
                id.toText("%s::VARCHAR", each -> Long.toString((long) each)).is(Long.toString(idOf(at))));
        all.add((habit, at) -> address.map("(%s >> " + MEMBER_BITS + ")", each -> (long) each >> MEMBER_BITS)
                .is(Num.of(at.slot())));
        all.add((habit, at) -> address.map("(%s & ~255)", each -> (double) ((long) each & ~255))
                .is(Num.of((long) at.slot() << MEMBER_BITS)));
        all.add((habit, at) -> address.quotient(1 << MEMBER_BITS).is(Num.of(at.slot())));
        all.add((habit, at) -> {
            long own = idOf(at);
            return id.quotient(100).is(Num.of(own / 100)).and(id.remainder(100).is(Num.of(own % 100)));
        });
        all.add((habit, at) -> kilometresFrom(at.slot()).below(Num.of(at.random.nextDouble(0.25, 0.35))));
    }

    private void addConditions(List<Authors.Phrase<Cond>> all) {
        all.add((habit, at) -> kw.value().above(Filters.level(kw, at, 0.3, 0.9)));
        all.add((habit, at) -> volts.value()
                .between(Filters.level(volts, at, 0.6, 0.7), Filters.level(volts, at, 0.3, 0.4))
                .not());
        all.add((habit, at) -> powerFactor().below(Num.of(at.random.nextDouble(0.85, 0.99))));
        all.add((habit, at) -> kvar.value().over(kw.value()).above(Num.of(at.random.nextDouble(0.1, 0.5))));
        all.add((habit, at) -> {
            Num nominal = Num.of(habit.nextInt(60, 120));
            return volts.value()
                    .over(nominal)
                    .map("LOG10(%s)", StrictMath::log10)
                    .times(Num.of(20))
                    .abs()
                    .above(Num.of(at.random.nextDouble(1, 6)));
        });
        all.add((habit, at) -> kw.value().orHigher(kvar.value()).above(Filters.level(kw, at, 0.4, 0.8)));
        all.add((habit, at) -> kvar.value().orElse(Num.of(0)).below(Filters.level(kvar, at, 0.1, 0.5)));
        all.add((habit, at) -> kw.value()
                .above(phase.text()
                        .is(phase.any(at))
                        .choose(Filters.level(kw, at, 0.2, 0.5), Filters.level(kw, at, 0.5, 0.9))));
        all.add((habit, at) -> {
            int mask = habit.nextInt(1, 256);
            return status.test("%s & " + mask + " <> 0", each -> ((int) each & mask) != 0);
        });
        all.add((habit, at) -> {
            int bit = habit.nextInt(8);
            return status.test("(%s >> " + bit + ") & 1 = 0", each -> ((int) each >> bit & 1) == 0);
        });
        all.add((habit, at) -> {
            int samples = habit.nextInt(2, 5);
            return address.remainder(samples).is(Num.of(at.random.nextInt(samples)));
        });
        all.add((habit, at) -> {
            int from = at.random.nextInt(20);
            return localPart("HOUR", habit)
                    .between(Num.of(from), Num.of(from + 4))
                    .not();
        });
        all.add((habit, at) -> {
            int day = at.random.nextInt(1, 8);
            return localPart("ISODOW", habit).test("%s <> " + day, each -> each != day);
        });
        all.add((habit, at) -> {
            String name = tariff.any(at);
            return tariff.text().is(name).asTwoValued("%s").not().spelt("tariff IS DISTINCT FROM '" + name + "'");
        });
        all.add((habit, at) -> tariff.text().finds("%s ILIKE '%night'", "(?i)night$"));
        all.add((habit, at) -> phase.text().among(List.of(phase.any(at), "N")).not());
        all.add((habit, at) -> kvar.value().isNull().or(kvar.value().below(Filters.level(kvar, at, 0.2, 0.6))));
    }

    private void addAmounts(List<Authors.Phrase<Num>> all) {
        all.add((habit, at) -> kw.value().times(Num.of(at.random.nextDouble(0.1, 0.4))));
        all.add((habit, at) -> apparentPower());
        all.add((habit, at) -> powerFactor());
        all.add((habit, at) -> kw.value().times(Num.of(1000)).over(volts.value()));
        all.add((habit, at) ->
                kw.value().minus(Num.of(habit.nextInt(5, 30))).floor().orHigher(Num.of(0)));
        all.add((habit, at) -> tariff.text()
                .is(tariff.any(at))
                .choose(kw.value().times(Num.of(at.random.nextDouble(0.1, 0.2))), kw.value()));
        all.add((habit, at) -> kw.value().above(Filters.level(kw, at, 0.1, 0.5)).choose(Num.of(1), Num.of(0)));
        all.add((habit, at) -> volts.value().plus(Num.of(1)).map("LN(%s)", StrictMath::log));
        all.add((habit, at) -> volts.value().map("ROUND(%s)", each -> Math.floor(each + 0.5)));
        all.add((habit, at) -> kw.value().map("POWER(%s, 1.6)", each -> StrictMath.pow(each, 1.6)));
    }

    private void addKeys(List<Authors.Phrase<Term>> all) {
        all.add((habit, at) -> phase.text());
        all.add((habit, at) -> tariff.text());
        all.add((habit, at) -> tariff.text().lower());
        all.add((habit, at) -> kw.value().over(Num.of(habit.nextInt(7, 20))).floor());
        all.add((habit, at) -> status.map("(%s & 7)", each -> (int) each & 7));
        all.add((habit, at) ->
                volts.value().below(Filters.level(volts, at, 0.5, 0.9)).choose("low", "normal"));
        all.add((habit, at) -> localPart("HOUR", habit));
        all.add((habit, at) -> address.remainder(habit.nextInt(2, 11)));
    }

    private long idOf(Place at) {
        return feeder.first() + at.slot();
    }

    private Num apparentPower() {
        return kw.value().squared().plus(kvar.value().squared()).sqrt();
    }

    private Num powerFactor() {
        return kw.value().over(apparentPower());
    }

    private Num localPart(String field, RandomGenerator habit) {
        ZoneId zone = ZoneId.of(Authors.oneOf(habit, List.of("Europe/Paris", "Europe/London", "UTC")));
        String time = zone.getId().equals("UTC") ? "%s" : "%s AT TIME ZONE '" + zone + "'";
        return stamp.map("EXTRACT(" + field + " FROM " + time + ")", millis -> {
            ZonedDateTime local = Instant.ofEpochMilli((long) millis).atZone(zone);
            return field.equals("HOUR") ? local.getHour() : local.getDayOfWeek().getValue();
        });
    }

    /** By the haversine formula. */
    private Num kilometresFrom(int slot) {
        Num lon = map.xOf(slot);
        Num lat = map.yOf(slot);
        Num across = cosine(map.y()).times(cosine(lat)).times(haversine(map.x().minus(lon)));
        return haversine(map.y().minus(lat))
                .plus(across)
                .sqrt()
                .map("12742 * ASIN(%s)", each -> 12742 * StrictMath.asin(each));
    }

    private static Num cosine(Num degrees) {
        return degrees.map("COS(RADIANS(%s))", each -> StrictMath.cos(each * RADIANS_IN_A_DEGREE));
    }

    private static Num haversine(Num degrees) {
        return degrees.map(
                "POWER(SIN(RADIANS(%s) / 2), 2)",
                each -> {
                    double sine = StrictMath.sin(each * RADIANS_IN_A_DEGREE / 2);
                    return sine * sine;
                });
    }
}
