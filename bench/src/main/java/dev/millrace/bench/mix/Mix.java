package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Seeds;
import dev.millrace.records.Invariants;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A stream's layout, and the shapes of its queries. */
public final class Mix {
    /** @param percent its share of the queries */
    record Shape(int percent, Address address, Use use) {
        String label() {
            return percent == 0 ? Query.NEW_SHAPE : address.label() + "_" + use.label();
        }
    }

    private final Layout layout;
    private final int mostRequestRows;
    private final List<Shape> shapes;
    private final Shape newShape;

    /** The new shape is the first one's address with arithmetic on the gauge, which no other filter has. */
    Mix(Layout layout, int mostRequestRows, Gauge gauge, List<Shape> shapes) {
        Invariants.check(shapes.stream().mapToInt(Shape::percent).sum() == 100, "the shares add up");
        this.layout = layout;
        this.mostRequestRows = mostRequestRows;
        this.shapes = shapes;
        Filters.Filter novel = (address, at) -> address.and(gauge.value()
                .sqrt()
                .times(Num.of(at.random.nextDouble(1, 2)))
                .above(Num.of(Math.sqrt(gauge.highest()))));
        newShape = new Shape(0, shapes.get(0).address(), Use.summary(gauge).where(novel));
    }

    public Layout layout() {
        return layout;
    }

    /** A larger send goes as a burst of requests. */
    public int mostRequestRows() {
        return mostRequestRows;
    }

    public List<String> labels() {
        return shapes.stream().map(Shape::label).distinct().toList();
    }

    public Query standing(long seed, int id) {
        return draw(seed, id, Place.Aim.HIT);
    }

    /** Never on measured time, where a query's first windows depend on the watermark at its start. */
    public Query passing(long seed, int id) {
        Query query = standing(seed, id);
        return query.waitMs() == 0 ? query : passing(Seeds.at(seed, -1), id);
    }

    /** Matches nothing. Of those whose shape has a level to exceed, half miss by that, and the rest by their address. */
    public Query nearMiss(long seed, int id) {
        MixQuery byLevel = draw(seed, id, Place.Aim.MISS_LEVEL);
        return id % 2 == 0 && byLevel.sites.length == 0 ? byLevel : draw(seed, id, Place.Aim.MISS_ADDRESS);
    }

    public Query ofNewShape(long seed, int id) {
        return new MixQuery(id, newShape, layout, new Place(new SplittableRandom(Seeds.at(seed, id)), Place.Aim.HIT));
    }

    private MixQuery draw(long seed, int id, Place.Aim aim) {
        RandomGenerator random = new SplittableRandom(Seeds.at(seed, id));
        int position = random.nextInt(100);
        for (Shape shape : shapes) {
            position -= shape.percent();
            if (position < 0) {
                return new MixQuery(id, shape, layout, new Place(random, aim));
            }
        }
        throw new IllegalStateException("the shares add up");
    }
}
