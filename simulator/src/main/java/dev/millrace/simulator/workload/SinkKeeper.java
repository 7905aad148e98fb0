package dev.millrace.simulator.workload;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkBranch;
import dev.millrace.cluster.view.SinkBranches;
import dev.millrace.records.Name;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Webhooks;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** Creates sinks, pauses them and changes their secrets, while their receivers refuse posts and hang. */
final class SinkKeeper {
    private static final int MOST_SINKS = 6;
    private static final int MOST_OF_MANY = 3;

    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final Definer definer;
    private final Set<String> paused = new TreeSet<>();
    private int ofMany;

    SinkKeeper(Fleet fleet, History history, Definer definer) {
        this.fleet = fleet;
        this.history = history;
        this.definer = definer;
        dice = fleet.dice();
    }

    void troubleReceiversWhile(BooleanSupplier wanted) {
        double refusals = dice.oneOf(List.of(0.0, 0.05, 0.5));
        fleet.webhooks()
                .answerWith((node, url) -> !wanted.getAsBoolean() || !dice.chance(refusals)
                        ? Webhooks.Answer.TAKES
                        : dice.chance(0.05) ? Webhooks.Answer.HANGS : Webhooks.Answer.REFUSES);
    }

    /** The queries' results must never expire. */
    void changeOne(List<String> queries) {
        if (history.sinks.size() < MOST_SINKS && !queries.isEmpty() && dice.chance(0.6)) {
            create(dice.oneOf(queries));
        } else if (!history.sinks.isEmpty()) {
            change(dice.oneOf(history.sinks));
        }
    }

    /** Its alarms' results never expire. */
    void addOneOfMany() {
        if (ofMany < MOST_OF_MANY) {
            String name = "many" + ofMany++ + "_" + fleet.world().nowMs();
            History.SinkRun sink = new History.SinkRun(
                    name,
                    dice.oneOf(List.of("q", "q", QuerySpec.LABELLED, "glutton")),
                    true,
                    dice.chance(0.6),
                    fleet.webhooks().postsTo(urlOf(name)));
            definer.define(name, "CREATE" + definitionOf(sink), reply -> history.sinks.add(sink));
        }
    }

    /** Resumes those that are paused, and names those that have yet to get as far as the history awaits. */
    List<String> behind() {
        List.copyOf(paused).stream().filter(name -> !definer.isBusyWith(name)).forEach(this::toggle);
        return history.sinks.stream()
                .map(History.SinkRun::name)
                .filter(name -> fleet.hosts().stream()
                        .noneMatch(host -> host.node() instanceof Node node && hasCaughtUp(name, node.view())))
                .toList();
    }

    private boolean hasCaughtUp(String name, ClusterView view) {
        Sink sink = view.sinks().get(Name.unquoted(name));
        if (sink != null && sink.followsMany()) {
            SinkBranches branches = view.sinks().branchesOf(sink);
            return branches.watch().earliestMark() >= history.sinksAwaitedThrough
                    && (!sink.givesAlerts() || branches.all().stream().allMatch(SinkKeeper::hasHeededShelves));
        }
        return sink != null
                && view.time() >= history.sinksAwaitedThrough
                && (sink.obstacle(view.catalog()).isPresent()
                        || (sink.position().logTime() >= history.sinksAwaitedThrough
                                && (!sink.givesAlerts() || sink.position().refreshedAt() > sink.shelvedAt())));
    }

    private static boolean hasHeededShelves(SinkBranch branch) {
        Sink.Progress saved = branch.progress();
        return branch.shelvedAt() == 0
                || (saved != null
                        && (saved.position().isOver()
                                || saved.position().refreshedAt() > branch.shelvedAt()
                                || saved.position().life() > branch.shelvedAt()));
    }

    /** It keeps the query's name busy, so that no DROP comes first. */
    private void create(String query) {
        List<Life> lives = history.livesOf(query);
        Life life = lives.get(lives.size() - 1);
        if (!life.isDropped() && !definer.isBusyWith(query)) {
            String name = "to_" + query + "_" + fleet.world().nowMs();
            History.SinkRun sink = new History.SinkRun(
                    name,
                    query,
                    false,
                    life.spec().alarm() != null && dice.chance(0.7),
                    fleet.webhooks().postsTo(urlOf(name)));
            definer.define(query, "CREATE" + definitionOf(sink), reply -> history.sinks.add(sink));
        }
    }

    private void change(History.SinkRun sink) {
        if (definer.isBusyWith(sink.name())) {
            return;
        }
        if (paused.contains(sink.name()) || dice.chance(0.5)) {
            toggle(sink.name());
        } else {
            definer.define(sink.name(), "CREATE OR REPLACE" + definitionOf(sink), reply -> {});
        }
    }

    private void toggle(String name) {
        boolean pauses = !paused.remove(name) && paused.add(name);
        definer.define(name, "ALTER SINK " + name + (pauses ? " PAUSE" : " RESUME"), reply -> {});
    }

    /** A sink to Alertmanager holds its raises either for the whole run or not at all. */
    private String definitionOf(History.SinkRun sink) {
        return " SINK %s FROM %s WITH (connector = 'http', url = '%s', format = '%s', authorization = 'Bearer %d'%s)"
                .formatted(
                        sink.name(),
                        sink.isOfMany() ? "ALARMS LIKE '" + sink.query() + "%'" : sink.query(),
                        urlOf(sink.name()),
                        sink.givesAlerts() ? "alertmanager" : "json",
                        fleet.world().nowMs(),
                        !sink.givesAlerts()
                                ? ""
                                : sink.name().hashCode() % 2 == 0
                                        ? ", min_firing = '1 hour'"
                                        : ", min_firing = '0 seconds'");
    }

    private static String urlOf(String name) {
        return "http://127.0.0.1/" + name;
    }
}
