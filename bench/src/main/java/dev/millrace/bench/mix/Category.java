package dev.millrace.bench.mix;

import java.util.List;

/** A text column with a few values, drawn evenly. */
record Category(Text text, List<String> values) {
    static Category add(Layout layout, String name, double nullShare, String... values) {
        Layout.Draw draw =
                (slot, member, chance) -> chance < nullShare ? Double.NaN : (int) (chance * 1e6) % values.length;
        return new Category(layout.text(name, values.length, index -> values[index], draw), List.of(values));
    }

    String any(Place at) {
        return values.get(at.random.nextInt(values.size()));
    }
}
