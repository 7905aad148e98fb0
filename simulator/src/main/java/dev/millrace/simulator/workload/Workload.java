package dev.millrace.simulator.workload;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.Allowance;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Life;
import dev.millrace.simulator.history.QuerySpec;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.StreamSpec;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** All the clients of a run, drawn from its seed. */
public final class Workload {
    /** Only seeds from this on draw sinks and alarms ON RAISED, so that the earlier ones stay the runs that they were chosen for. */
    public static final long FIRST_WIDER_SEED = 1_000_000;

    /** Only seeds from this on, and before the next, draw backfills and changes of retention. */
    public static final long FIRST_BACKFILL_SEED = 3_000_000;

    /** Only seeds from this on, and before the next, draw patterns. */
    public static final long FIRST_PATTERN_SEED = 4_000_000;

    /** Only seeds from this on replace queries that others read. */
    public static final long FIRST_REVISING_SEED = 5_000_000;

    /** Only seeds from this on draw sinks of many alarms, and alarms with labels. */
    public static final long FIRST_SEED_OF_MANY = 6_000_000;

    /** Seeds from this on always have the table, add columns to it and replace its rows. */
    public static final long FIRST_RESHAPING_SEED = 7_000_000;

    private static final int MOST_LABELLED_ALARMS = 10;

    private final Fleet fleet;
    private final World world;
    private final Dice dice;
    private final History history;
    private final RowCodec codec = new RowCodec();
    private final Definer definer;
    private final LogReader logReader;
    private final QueryMaker queries;
    private final List<StreamSpec> modestStreams;
    private final Switcher switcher;
    private final Layerer layerer;
    private final SinkKeeper sinks;
    private final RaisedCounter counter;
    private final PatternSeeker patterns;
    private final boolean hasTable;
    private final AlarmWatcher alarms;
    private final List<Producer> producers = new ArrayList<>();
    private final List<Follower> followers = new ArrayList<>();

    /** The names that are dropped and created again, and whose results never expire. */
    private final List<String> lastingNames = new ArrayList<>();

    private boolean defined;
    private boolean changingQueries = true;
    private boolean producing = true;
    private int briefQueries;
    private int labelledAlarms;
    private int readsUnderWay;

    public Workload(Fleet fleet, History history) {
        this.fleet = fleet;
        this.history = history;
        world = fleet.world();
        dice = fleet.dice();
        definer = new Definer(fleet, history);
        sinks = new SinkKeeper(fleet, history, definer);
        counter = new RaisedCounter(fleet, history, definer);
        patterns = new PatternSeeker(fleet, history, definer);
        logReader = new LogReader(fleet, history, codec);
        alarms = new AlarmWatcher(fleet, history);
        boolean expires = dice.chance(0.4);
        for (int i = dice.between(1, 2); i > 0; i--) {
            long retentionMs = expires && dice.chance(0.8) ? drawShortRetentionMs() : StreamSpec.DEFAULT_RETENTION_MS;
            history.streams.add(new StreamSpec("s" + i, retentionMs));
        }
        hasTable = dice.chance(0.5) || world.seed() >= FIRST_RESHAPING_SEED;
        switcher = new Switcher(fleet, history, world.seed() >= FIRST_RESHAPING_SEED);
        modestStreams = List.copyOf(history.streams);
        layerer = new Layerer(fleet, history, definer, modestStreams);
        queries = new QueryMaker(
                dice,
                modestStreams,
                hasTable,
                fleet.shape().heapBytes() < 2 << 20 && history.allowances.contains(Allowance.NO_KEPT_VALUES));
        if (fleet.shape().hasSmallHeap()) {
            history.streams.add(StreamSpec.GREEDY);
        }
        definer.createStreams(history.streams, hasTable, this::begin);
    }

    public void stopChangingQueries() {
        changingQueries = false;
    }

    public void stopFollowing() {
        layerer.stopFollowing();
        counter.followers().forEach(Follower::stop);
        patterns.followers().forEach(Follower::stop);
        followers.forEach(Follower::stop);
    }

    public void stopProducing() {
        producing = false;
        history.sinksAwaitedThrough = world.wallMs();
    }

    /** What is still awaited before every statement is answered and every follower has got this far. */
    public List<String> behind(long time) {
        List<String> behind = new ArrayList<>();
        if (!defined || !definer.isSettled() || !switcher.isSettled()) {
            behind.add("a statement");
        }
        if (!producing && !producers.stream().allMatch(Producer::isSettled)) {
            behind.add("a producer");
        }
        if (!alarms.hasReached(time) || !history.alarmOrders.areAllApplied()) {
            behind.add("a read of the ticks");
        }
        if (readsUnderWay > 0) {
            behind.add("a read of the log");
        }
        Stream.of(followers, counter.followers(), patterns.followers())
                .flatMap(List::stream)
                .filter(follower -> !follower.hasReached(time))
                .forEach(follower -> behind.add(follower.toString()));
        behind.addAll(layerer.behind(time));
        behind.addAll(producing ? List.of() : sinks.behind());
        return behind;
    }

    /** Has every node give all results from the start, and a few the whole log. */
    public void readEverythingBack() {
        followers.forEach(Follower::stop);
        for (Host host : fleet.hosts()) {
            Follower.Habits habits = new Follower.Habits(false, false, false, host);
            followers.add(new Follower(fleet, history, List.copyOf(lastingNames), habits));
        }
        for (StreamSpec stream : history.streams) {
            for (Host host : dice.someOf(fleet.hosts(), 2.0 / fleet.hosts().size())) {
                readsUnderWay++;
                logReader.readToEnd(host, stream, 0, () -> readsUnderWay--);
            }
        }
    }

    /** A crowd that takes nothing off its sockets, and leaves after a while. */
    private void addIdlers() {
        Host host = fleet.anyHost();
        List<Cursor> cursors = lastingNames.stream()
                .map(name -> new Cursor(name, dice.chance(0.5) ? null : Long.valueOf(0)))
                .toList();
        long stayMs = dice.anyScale(1_000, 30_000);
        for (long idlers = dice.anyScale(1, 100); idlers > 0; idlers--) {
            fleet.call(
                    "idle",
                    host,
                    node -> node.subscribe(cursors, (lines, sent) -> {}),
                    opened -> {
                        opened.start();
                        world.after(stayMs, opened::cancel);
                    },
                    refusal -> {});
        }
    }

    private void begin() {
        defined = true;
        if (dice.chance(0.25)) {
            world.after(dice.between(1_000, 10_000), this::addIdlers);
        }
        for (int i = dice.between(2, 7); i > 0; i--) {
            String name = "q" + i;
            definer.create(queries.draw(name, StreamSpec.DEFAULT_RETENTION_MS), () -> onNewName(name));
        }
        for (int i = dice.between(2, 4); i > 0; i--) {
            StreamSpec stream = dice.oneOf(modestStreams);
            // Whether an unnumbered request was applied can be learnt only from a log that is still there.
            boolean numbered = stream.expires() || dice.chance(0.7);
            Producer producer = new Producer(fleet, history, codec, stream, numbered ? "p" + i : null);
            producers.add(producer);
            repeat(dice.anyScale(60, 1200), () -> producing, () -> sendBurst(producer));
        }
        if (fleet.shape().hasSmallHeap()) {
            beginGluttons();
        }
        repeat(dice.anyScale(1000, 15_000), () -> changingQueries, this::changeQueries);
        repeat(dice.anyScale(50, 5000), () -> hasTable && changingQueries, switcher::switchOne);
        repeat(dice.anyScale(500, 4000), () -> changingQueries, this::sampleLog);
        repeat(dice.anyScale(300, 3000), () -> producing, alarms::askWhatIsRaised);
        if (dice.chance(0.3)) {
            LatestReader reader = new LatestReader(fleet, history, definer, dice.oneOf(modestStreams));
            repeat(dice.anyScale(300, 3000), () -> producing, reader::readOnce);
        }
        if (dice.chance(0.3)) {
            repeat(dice.anyScale(500, 8000), () -> changingQueries, layerer::addOne);
            repeat(dice.anyScale(1500, 15_000), () -> changingQueries, layerer::changeOne);
        }
        if (dice.chance(0.5)) {
            repeat(
                    dice.anyScale(300, 8000),
                    () -> changingQueries,
                    new Reviser(fleet, history, definer, followers::add)::reviseOne);
        }
        if (dice.chance(0.5)) {
            repeat(
                    dice.anyScale(200, 4000),
                    () -> changingQueries,
                    new AlarmHandler(dice, history, definer, queries)::handleOne);
        }
        if (world.seed() >= FIRST_WIDER_SEED) {
            repeat(dice.anyScale(1000, 8000), () -> changingQueries, counter::addOne);
            sinks.troubleReceiversWhile(() -> changingQueries);
            repeat(dice.anyScale(300, 4000), () -> changingQueries, () -> sinks.changeOne(lastingNames));
        }
        if (world.seed() >= FIRST_BACKFILL_SEED && world.seed() < FIRST_PATTERN_SEED) {
            Backfiller backfiller = new Backfiller(dice, history, definer, queries, this::onNewName);
            repeat(dice.anyScale(2000, 15_000), () -> changingQueries, backfiller::createSome);
            repeat(dice.anyScale(1000, 20_000), () -> changingQueries, backfiller::changeRetention);
        }
        if (world.seed() >= FIRST_PATTERN_SEED && world.seed() < FIRST_REVISING_SEED) {
            repeat(dice.anyScale(300, 4000), () -> changingQueries, () -> patterns.addSome(hasTable));
            repeat(dice.anyScale(3000, 15_000), () -> changingQueries, patterns::dropOne);
        }
        if (world.seed() >= FIRST_REVISING_SEED) {
            repeat(dice.anyScale(500, 4000), () -> changingQueries, layerer::addOne);
            repeat(dice.anyScale(300, 4000), () -> changingQueries, layerer::reviseOne);
        }
        if (world.seed() >= FIRST_SEED_OF_MANY) {
            repeat(dice.anyScale(300, 4000), () -> changingQueries, this::addLabelledAlarm);
            repeat(dice.anyScale(300, 4000), () -> changingQueries, sinks::addOneOfMany);
        }
    }

    private void addLabelledAlarm() {
        if (labelledAlarms < MOST_LABELLED_ALARMS) {
            String name = QuerySpec.LABELLED + labelledAlarms++;
            QuerySpec alarm = Stream.generate(() -> queries.draw(name, StreamSpec.DEFAULT_RETENTION_MS))
                    .filter(drawn -> drawn.alarm() != null)
                    .findFirst()
                    .orElseThrow();
            definer.create(alarm, () -> onNewName(name));
        }
    }

    private void beginGluttons() {
        for (int i = dice.between(1, 6); i > 0; i--) {
            String name = "glutton" + i;
            definer.create(Gluttons.draw(dice, name), () -> onNewName(name));
        }
        Producer producer = new Producer(fleet, history, codec, StreamSpec.GREEDY, "flood");
        producers.add(producer);
        repeat(dice.anyScale(300, 3000), () -> producing, producer::sendMore);
    }

    private void sendBurst(Producer producer) {
        for (int i = dice.chance(0.1) ? dice.between(2, 8) : 1; i > 0; i--) {
            producer.sendMore();
        }
    }

    private void onNewName(String name) {
        lastingNames.add(name);
        if (followers.isEmpty() || dice.chance(0.5)) {
            follow(dice.someOf(lastingNames, 0.7));
        }
    }

    private void follow(List<String> names) {
        Follower.Habits habits = new Follower.Habits(dice.chance(0.25), dice.chance(0.25), dice.chance(0.5), null);
        followers.add(new Follower(fleet, history, names, habits));
    }

    private void changeQueries() {
        if (history.lives.isEmpty() || dice.chance(0.2)) {
            String name = "brief" + briefQueries++;
            definer.create(queries.draw(name, drawShortRetentionMs()), () -> follow(List.of(name)));
            return;
        }
        String name = dice.oneOf(List.copyOf(history.lives.keySet()));
        List<Life> lives = history.livesOf(name);
        if (definer.isBusyWith(name) || counter.reads(name)) {
            return;
        }
        if (!lives.get(lives.size() - 1).isDropped()) {
            definer.drop(name);
        } else if (lastingNames.contains(name)) {
            definer.create(
                    lives.get(0).spec().isGreedy()
                            ? Gluttons.draw(dice, name)
                            : queries.draw(name, StreamSpec.DEFAULT_RETENTION_MS),
                    () -> {});
        }
    }

    /** Mostly near the end, where a node that has forgotten something would show it. */
    private void sampleLog() {
        if (!history.requests.isEmpty()) {
            int back = (int) dice.anyScale(1, history.requests.size());
            Request request = history.requests.get(history.requests.size() - back);
            long from = request.isAcknowledged() ? request.reply().ack().firstOffset() : Long.MAX_VALUE;
            logReader.readPage(fleet.anyHost(), request.stream, from);
        }
    }

    private long drawShortRetentionMs() {
        return dice.between(1, 12) * 1000L;
    }

    private void repeat(long meanGapMs, BooleanSupplier wanted, Runnable step) {
        world.after(dice.between(1, (int) (2 * meanGapMs)), () -> {
            if (wanted.getAsBoolean()) {
                step.run();
                repeat(meanGapMs, wanted, step);
            }
        });
    }
}
