package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Grid;
import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Columns that tell sites apart, each with the ways in which queries address it. */
final class Keys {
    private static final int LONGEST_RUN = 5;

    /** @param whole a number for each site, with gaps */
    record Ids(Num whole, long first, long step, boolean joined) {
        static Ids add(Layout layout, String name, long first, long step) {
            ColumnType type = first + step * Place.SLOTS > Integer.MAX_VALUE ? ColumnType.BIGINT : ColumnType.INT;
            Num column = layout.integer(name, type, (slot, member, chance) -> (double) (first + step * slot));
            return new Ids(column, first, step, false);
        }

        /** The number is not in the record, but in a table that is keyed by member. */
        static Ids inTable(Layout layout, String key, String name) {
            return new Ids(layout.joined(key, name, (slot, member, chance) -> slot), 0, 1, true);
        }

        /** The number is the leading digits of each member's serial number. */
        static Ids inSerial(Layout layout, String name) {
            Num serial = layout.integer(name, ColumnType.BIGINT, (slot, member, chance) -> 7e9 + slot * 1000 + member);
            return new Ids(serial.quotient(1000), 7_000_000, 1, false);
        }

        Address equal() {
            return address("equal", at -> whole.is(of(at.slot())));
        }

        Address inList() {
            return address(
                    "in_list",
                    at -> whole.among(IntStream.of(at.scattered(3, 3 + at.random.nextInt(20)))
                            .mapToLong(slot -> first + step * slot)
                            .toArray()));
        }

        Address anyOf() {
            return address(
                    "or",
                    at -> IntStream.of(at.scattered(3, 4))
                            .mapToObj(slot -> whole.is(of(slot)))
                            .reduce(Cond::or)
                            .orElseThrow());
        }

        Address range() {
            return range(LONGEST_RUN);
        }

        Address range(int mostSites) {
            return address("range", at -> within(at.run(mostSites)));
        }

        Address block() {
            return block(LONGEST_RUN);
        }

        Address block(int sites) {
            return address("block", at -> within(at.block(sites)));
        }

        Address notOutside() {
            return address("not", at -> {
                Place.Run run = at.run(LONGEST_RUN);
                return whole.below(of(run.first()))
                        .or(whole.above(of(run.last())))
                        .not();
            });
        }

        List<Address> all() {
            return List.of(equal(), inList(), anyOf(), range(), notOutside());
        }

        private Cond within(Place.Run run) {
            return whole.between(of(run.first()), of(run.last()));
        }

        private Num of(int slot) {
            return Num.of(first + step * slot);
        }

        private Address address(String label, Function<Place, Cond> pick) {
            return new Address(label, joined, pick);
        }
    }

    /** Text for each member that has its site after a prefix which all share, as paths and topics do. */
    record Paths(Text text, String prefix, int members) {
        static Paths add(Layout layout, String name, String prefix) {
            int members = layout.members();
            Text text = layout.text(
                    name,
                    Grid.FEEDERS * members,
                    index -> leaf(prefix, Place.slotOf(index / members), index % members),
                    (slot, member, chance) -> Math.floorDiv(slot, 2) * members + member);
            return new Paths(text, prefix, members);
        }

        Address under() {
            return new Address("prefix", at -> text.startsWith(folder(prefix, at.slot())));
        }

        Address range() {
            return new Address("text_range", at -> {
                Place.Run run = at.run(LONGEST_RUN);
                return text.between(folder(prefix, run.first()), folder(prefix, run.last()) + "~");
            });
        }

        Address inList() {
            return new Address(
                    "text_list",
                    at -> text.among(IntStream.of(at.scattered(4, 6))
                            .mapToObj(slot -> leaf(prefix, slot, at.random.nextInt(members)))
                            .toList()));
        }

        Address containing() {
            return new Address("infix", at -> text.contains("/line-" + digits(at.slot()) + "/"));
        }

        List<Address> all() {
            return List.of(under(), range(), inList(), containing());
        }

        private static String folder(String prefix, int slot) {
            return prefix + "/area-" + (100 + slot / Place.SLOTS_PER_REGION) + "/line-" + digits(slot) + "/";
        }

        private static String leaf(String prefix, int slot, int member) {
            return folder(prefix, slot) + "unit-" + member;
        }
    }

    /** Text for each member that has its site before a suffix which all share, as host names do. */
    record Hosts(Text text, String suffix) {
        static Hosts add(Layout layout, String name, String suffix) {
            int members = layout.members();
            Text text = layout.text(
                    name,
                    Grid.FEEDERS * members,
                    index -> "Web" + index % members + domain(Place.slotOf(index / members), suffix),
                    (slot, member, chance) -> Math.floorDiv(slot, 2) * members + member);
            return new Hosts(text, suffix);
        }

        Address ending() {
            return new Address("suffix", at -> text.endsWith(domain(at.slot(), suffix)));
        }

        Address inAnyCase() {
            return new Address("lower", at -> text.lower().is("web0" + domain(at.slot(), suffix)));
        }

        List<Address> all() {
            return List.of(ending(), inAnyCase());
        }

        private static String domain(int slot, String suffix) {
            return ".shop" + digits(slot) + "." + suffix;
        }
    }

    /** Two coordinates. Slots are squares of a map that is 200 wide and 100 high, and records fall near their centres. */
    record Plane(Num x, Num y, double west, double south, double side) {
        private static final int STREET = 2 * Place.SITES_PER_STREET;
        private static final int STREETS_ACROSS = 4;

        static Plane add(Layout layout, String x, String y, double west, double south, double side) {
            return new Plane(
                    layout.decimal(x, 6, (slot, member, chance) -> west + side * (across(slot) + scatter(chance))),
                    layout.decimal(y, 6, (slot, member, chance) -> south + side * (up(slot) + scatter(chance))),
                    west,
                    south,
                    side);
        }

        Address box() {
            return new Address("box", at -> {
                Place.Run run = at.run(LONGEST_RUN);
                int up = up(run.first());
                return x.between(xAt(across(run.first()) - reach(at)), xAt(across(run.last()) + reach(at)))
                        .and(y.between(yAt(up - reach(at)), yAt(up + reach(at))));
            });
        }

        Address circle() {
            return new Address("circle", at -> {
                int slot = at.slot();
                Num squares = x.minus(xAt(across(slot)))
                        .squared()
                        .plus(y.minus(yAt(up(slot))).squared());
                return squares.sqrt().below(Num.of(side * reach(at)));
            });
        }

        Address diamond() {
            return new Address("diamond", at -> {
                int slot = at.slot();
                Num blocks = x.minus(xAt(across(slot)))
                        .abs()
                        .plus(y.minus(yAt(up(slot))).abs());
                return blocks.below(Num.of(side * reach(at)));
            });
        }

        List<Address> all() {
            return List.of(box(), circle(), diamond());
        }

        /** Of a slot's centre, as is the next. */
        Num xOf(int slot) {
            return xAt(across(slot));
        }

        Num yOf(int slot) {
            return yAt(up(slot));
        }

        private Num xAt(double across) {
            return Num.of(west + side * across);
        }

        private Num yAt(double up) {
            return Num.of(south + side * up);
        }

        private static int across(int slot) {
            return slot % (STREET * STREETS_ACROSS);
        }

        private static int up(int slot) {
            return slot / (STREET * STREETS_ACROSS);
        }
    }

    /** A level that each site keeps near its own set point, and an amount that is the level times a varying quantity. */
    record Levels(Num level, Num amount, Num quantity) {
        private static final int LOWEST = 500;

        static Levels add(Layout layout, String level, String amount, String quantity) {
            return new Levels(
                    layout.decimal(level, 3, (slot, member, chance) -> LOWEST + slot + scatter(chance)),
                    layout.decimal(
                            amount, 2, (slot, member, chance) -> (LOWEST + slot + scatter(chance)) * (1 + member)),
                    layout.integer(quantity, ColumnType.INT, (slot, member, chance) -> 1 + member));
        }

        Address deviation() {
            return new Address(
                    "deviation",
                    at -> level.minus(Num.of((double) (LOWEST + at.slot())))
                            .abs()
                            .below(Num.of(reach(at))));
        }

        Address relativeDeviation() {
            return new Address("relative", at -> {
                double target = LOWEST + at.slot();
                Num percent = level.over(Num.of(target)).minus(Num.of(1)).abs().times(Num.of(100));
                return percent.below(Num.of(100 * reach(at) / target));
            });
        }

        Address ratio() {
            return new Address("ratio", at -> {
                Place.Run run = at.run(LONGEST_RUN);
                return amount.over(quantity)
                        .between(Num.of(LOWEST + run.first() - reach(at)), Num.of(LOWEST + run.last() + reach(at)));
            });
        }

        /** The ratio again, with each query's constants multiplied out. */
        Address wedge() {
            return new Address("wedge", at -> {
                Place.Run run = at.run(LONGEST_RUN);
                return amount.above(quantity.times(Num.of(LOWEST + run.first() - reach(at))))
                        .and(amount.below(quantity.times(Num.of(LOWEST + run.last() + reach(at)))));
            });
        }

        List<Address> all() {
            return List.of(deviation(), relativeDeviation(), ratio(), wedge());
        }
    }

    private Keys() {}

    /** How far from its slot's centre a record falls. With {@link #reach}, it is less than the way to the next slot. */
    private static double scatter(double chance) {
        return 0.9 * (chance - 0.5);
    }

    /** How far from its slot's centre a query looks. */
    private static double reach(Place at) {
        return at.random.nextDouble(0.3, 0.5);
    }

    private static String digits(int slot) {
        return Integer.toString(100_000 + slot);
    }
}
