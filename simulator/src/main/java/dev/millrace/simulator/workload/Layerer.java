package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.StreamSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Creates trees of queries over queries and follows them. Later some get a further reader, and some are replaced, dropped or robbed of an input's results. */
final class Layerer {
    private static final List<Long> SLIDES_MS = List.of(130L, 200L, 400L, 1000L, 2000L);

    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final Definer definer;
    private final List<StreamSpec> streams;
    private final List<Follower> followers = new ArrayList<>();
    /** The names of those that have a reader, and of those that can have none any more. */
    private final Set<String> read = new HashSet<>();

    private final Set<String> spoilt = new HashSet<>();
    private final Map<String, Integer> revisions = new HashMap<>();
    private int added;
    private int layers;

    Layerer(Fleet fleet, History history, Definer definer, List<StreamSpec> streams) {
        this.fleet = fleet;
        this.history = history;
        this.definer = definer;
        this.streams = streams;
        dice = fleet.dice();
    }

    void addOne() {
        List<History.Layered> readable = history.layered.stream()
                .filter(each -> Layer.Kind.READABLE.contains(each.layer().kind())
                        && each.layer().named().stream().map(Layerer::nameOf).noneMatch(spoilt::contains))
                .toList();
        if (added >= 6 || !history.stops.isEmpty()) {
            return;
        }
        added++;
        if (!readable.isEmpty() && dice.chance(0.4)) {
            History.Layered under = dice.oneOf(readable);
            read.add(nameOf(under.layer()));
            Layer reader =
                    layer(true, dice.oneOf(List.of(Layer.Kind.FILTER, Layer.Kind.ROLLUP)), List.of(under.layer()));
            definer.define(
                    nameOf(reader),
                    reader.create(),
                    reply -> follow(reader, under.treeStartsAt(), Objects.requireNonNull(reply.startsAt())));
            return;
        }
        Layer top = dice.chance(0.6)
                ? layer(true, dice.oneOf(Layer.Kind.AT_THE_TOP), List.of(draw(dice.between(0, 1), dice.chance(0.5))))
                : draw(dice.between(1, 2), true);
        definer.define(
                nameOf(top),
                top.sql(),
                reply -> follow(top, Objects.requireNonNull(reply.startsAt()), reply.startsAt()));
    }

    /** A replacement differs only in its text, so its windows must go on as if nothing had happened. */
    void changeOne() {
        List<History.Layered> unread = history.layered.stream()
                .filter(each -> !read.contains(nameOf(each.layer())) && !spoilt.contains(nameOf(each.layer())))
                .toList();
        if (unread.isEmpty() || !history.stops.isEmpty()) {
            return;
        }
        History.Layered top = dice.oneOf(unread);
        String name = nameOf(top.layer());
        Layer lowest = top.layer().named().get(0);
        // After an ALTER STREAM the text of a subquery means another input, and so could not replace it.
        boolean hasSubqueries = top.layer().inputs().stream().anyMatch(input -> input.name() == null);
        if (Layer.Kind.READABLE.contains(top.layer().kind()) && !hasSubqueries && dice.chance(0.8)) {
            spoilt.add(name);
            definer.define(name, top.layer().replace(), reply -> {});
        } else if (top.startsAt() == top.treeStartsAt()
                && !lowest.equals(top.layer())
                && top.layer().named().stream().map(Layerer::nameOf).noneMatch(revisions::containsKey)
                && dice.chance(0.5)) {
            spoilt.add(name);
            history.purgedInputs.add(nameOf(lowest));
            definer.define(name, "PURGE QUERY " + nameOf(lowest), reply -> {});
        } else if (top.layer().kind() != Layer.Kind.ALARM) {
            spoilt.add(name);
            history.droppedReaders.add(name);
            definer.define(name, "DROP QUERY " + name, reply -> {});
        }
    }

    /** Replaces a query that others read with one that gives other values, by itself or in an APPLY that also changes its owner. */
    void reviseOne() {
        List<Layer> inputs = history.layered.stream()
                .map(History.Layered::layer)
                .filter(top -> top.named().stream().map(Layerer::nameOf).noneMatch(history.purgedInputs::contains))
                .flatMap(top -> top.named().stream().filter(input -> !input.equals(top)))
                .filter(input -> input.hasNoSubqueries() && !definer.isBusyWith(nameOf(input)))
                .toList();
        if (inputs.isEmpty() || !history.stops.isEmpty()) {
            return;
        }
        Layer input = dice.oneOf(inputs);
        String name = nameOf(input);
        history.revisions.expect(name);
        int revision = revisions.merge(name, 1, Integer::sum);
        String head = dice.chance(0.5) ? "APPLY; ALTER QUERY " + name + " OWNER TO team" + revision % 3 + "; " : "";
        definer.define(name, head + input.revise(revision), reply -> {});
    }

    List<String> behind(long time) {
        return followers.stream()
                .filter(follower -> !follower.hasReached(time))
                .map(Follower::toString)
                .toList();
    }

    void stopFollowing() {
        followers.forEach(Follower::stop);
    }

    private void follow(Layer layer, long treeStartsAt, long startsAt) {
        History heard = new History();
        history.layered.add(new History.Layered(layer, treeStartsAt, startsAt, heard));
        followers.add(new Follower(
                fleet, heard, List.of(nameOf(layer)), new Follower.Habits(false, false, dice.chance(0.5), null)));
    }

    private Layer draw(int depth, boolean named) {
        if (depth == 0) {
            return layer(named, dice.chance(0.15) ? Layer.Kind.ALERT : Layer.Kind.BASE, List.of());
        }
        Layer.Kind kind = dice.oneOf(Layer.Kind.READABLE);
        List<Layer> inputs = new ArrayList<>(List.of(draw(depth - 1, dice.chance(0.5))));
        if (kind != Layer.Kind.FILTER && kind != Layer.Kind.ROLLUP) {
            inputs.add(draw(dice.between(0, depth - 1), dice.chance(0.5)));
        }
        Layer drawn = layer(named, kind, inputs);
        return kind == Layer.Kind.JOIN || kind == Layer.Kind.LEFT_JOIN ? drawn.onOneSlide() : drawn;
    }

    private Layer layer(boolean named, Layer.Kind kind, List<Layer> inputs) {
        long slideMs = dice.oneOf(SLIDES_MS);
        layers++;
        return new Layer(
                named ? "layer" + layers : null,
                kind,
                inputs,
                dice.oneOf(streams),
                slideMs,
                slideMs * dice.between(1, 3),
                layers);
    }

    private static String nameOf(Layer layer) {
        return Objects.requireNonNull(layer.name());
    }
}
