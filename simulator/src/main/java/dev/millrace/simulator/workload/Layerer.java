package dev.millrace.simulator.workload;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Layer;
import dev.millrace.simulator.history.StreamSpec;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Creates trees of queries over queries and follows them. Some get a further reader later. */
final class Layerer {
    private static final List<Long> SLIDES_MS = List.of(130L, 200L, 400L, 1000L, 2000L);

    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final Definer definer;
    private final List<StreamSpec> streams;
    private final Map<Follower, History> followers = new LinkedHashMap<>();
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
                .filter(each -> Layer.Kind.READABLE.contains(each.layer().kind()))
                .toList();
        if (history.layered.size() >= 6 || !history.stops.isEmpty()) {
            return;
        } else if (!readable.isEmpty() && dice.chance(0.4)) {
            History.Layered under = dice.oneOf(readable);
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

    /** The progress of one that has stopped stands still. */
    List<String> behind(long time) {
        return followers.entrySet().stream()
                .filter(follower -> !follower.getKey().hasReached(time)
                        && follower.getValue().sessions.stream()
                                .flatMap(session -> session.lines.stream())
                                .noneMatch(heard -> heard.line() instanceof ResultLine.Stopped))
                .map(follower -> follower.getKey().toString())
                .toList();
    }

    void stopFollowing() {
        followers.keySet().forEach(Follower::stop);
    }

    private void follow(Layer layer, long treeStartsAt, long startsAt) {
        History heard = new History();
        history.layered.add(new History.Layered(layer, treeStartsAt, startsAt, heard));
        followers.put(
                new Follower(
                        fleet,
                        heard,
                        List.of(nameOf(layer)),
                        new Follower.Habits(false, false, dice.chance(0.5), null)),
                heard);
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
        return layer(named, kind, inputs);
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
