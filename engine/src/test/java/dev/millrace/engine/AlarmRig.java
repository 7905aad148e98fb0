package dev.millrace.engine;

import dev.millrace.engine.measured.TwoClockShard;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.table.TableChange;
import dev.millrace.engine.table.Tables;
import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.window.WindowLimits;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ResultValues;
import dev.millrace.records.Watermark;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmAction;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.KeyCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One alarm on the stream {@code s}, driven tick by tick. Times count from {@link #START}. */
final class AlarmRig {
    static final long START = 1_000_000;

    private static final String METERS = "k INT PRIMARY KEY, feeder INT, live BOOLEAN";

    private final TestStream stream;
    private RegisteredQuery alarm;
    private final WindowLimits limits;
    private final MegaGraph graph = Engine.newGraph(1);
    private final Map<Long, List<Window>> windows = new HashMap<>();
    private final List<Long> marked = new ArrayList<>();
    private Table meters;
    private final Map<Edition, Long> editions = new EnumMap<>(Edition.class);
    private final Holds holds = new Holds();
    private final Holds spells = new Holds();
    private final List<Gap> lost = new ArrayList<>();
    private WindowShard shard;
    private long offset;
    private long watermark;

    AlarmRig(String columns, String definition) {
        this(columns, definition, 0, WindowLimits.DEFAULT);
    }

    AlarmRig(String columns, String definition, long startsAt, WindowLimits limits) {
        this(METERS, columns, definition, startsAt, limits);
    }

    /** With other columns for the table {@code meters}. */
    static AlarmRig withTable(String tableColumns, String columns, String definition) {
        return new AlarmRig(tableColumns, columns, definition, 0, WindowLimits.DEFAULT);
    }

    private AlarmRig(String tableColumns, String columns, String definition, long startsAt, WindowLimits limits) {
        this.limits = limits;
        Statement create = SqlCompiler.compile("CREATE TABLE meters (" + tableColumns + ")", name -> null)
                .get(0);
        meters = Table.empty(((Statement.CreateStream) create).schema());
        stream = TestStream.of(0, columns);
        alarm = stream.query(
                0,
                START + startsAt,
                1,
                definition,
                name -> name.key().equals("meters") ? meters.schema() : stream.schema());
        graph.add(alarm);
        shard = newShard();
        showMeters();
    }

    /** Until then, the rules are those of release 0.1.0. */
    AlarmRig rulesChangeAt(long time) {
        return begin(Edition.SECOND, time);
    }

    AlarmRig begin(Edition edition, long time) {
        editions.put(edition, START + time);
        shard.changeRulesAt(edition, START + time);
        return this;
    }

    /** Gives the alarm another rule. */
    AlarmRig replace(long time, String definition) {
        alarm = stream.query(0, alarm.startsAt(), 1, definition, name -> stream.schema());
        shard.changeRule(0, START + time, alarm.encodedPlan());
        return this;
    }

    AlarmRig clearAll(long time) {
        shard.handle(
                0,
                START + time,
                new AlarmAction(AlarmAction.Kind.CLEAR, new Expr.LongLiteral(1, ColumnType.BOOLEAN), 0));
        return this;
    }

    AlarmRig hold(long from, long until) {
        holds.add(new Holds.Hold(START + from, START + until));
        holds.all().forEach(hold -> shard.hold(0, hold));
        return this;
    }

    /** A statement on the table {@code meters}, which is in force from this time. */
    AlarmRig write(long time, String sql) {
        Statement.WriteRows write = (Statement.WriteRows)
                SqlCompiler.compile(sql, name -> meters.schema()).get(0);
        meters = meters.with(new TableChange(START + time, write.rows(), new int[0], write.kept()));
        showMeters();
        return this;
    }

    /** Integers stand for longs. Earlier epochs are closed first, and this one is left open. */
    AlarmRig send(long time, Object[]... rows) {
        for (Object[] row : rows) {
            Arrays.setAll(row, i -> row[i] instanceof Integer small ? (Object) small.longValue() : row[i]);
        }
        long epochEnd = alarm.lane().epochEnd(START + time);
        advanceTo(alarm.lane().epochStart(START + time) - START);
        MegaGraph.Fold fold = graph.open(alarm.lane(), epochEnd);
        Watermark rule = stream.schema().watermark();
        long judgedBy = rule == null || rule.followsData() ? watermark : rule.behind(holds.clockAt(START + time));
        graph.fold(
                new LoggedRows(
                        0, stream.schema(), START + time, offset, stream.encode(List.of(rows)), new int[0], judgedBy),
                new Tables(Map.of("meters", meters)),
                List.of(fold));
        offset += rows.length;
        shard.merge(epochEnd, fold.finish().get(0));
        return this;
    }

    AlarmRig moveWatermark(long time, long to) {
        watermark = START + to;
        shard.moveWatermark(0, START + time, watermark);
        return this;
    }

    AlarmRig gap(long from, long to) {
        shard.gap(new Gap(START + from, START + to));
        return this;
    }

    /** The records that were accepted in this stretch are lost. */
    AlarmRig lose(long from, long to) {
        shard.markLoss(0, new Gap(START + from, START + to));
        return this;
    }

    /** The watermark did not wait for the rows that were held up through this spell. */
    AlarmRig markSpell(long from, long until) {
        spells.add(new Holds.Hold(START + from, START + until));
        spells.all().forEach(spell -> shard.markTimers(0, spell));
        return this;
    }

    /** Gives a weak mark to the windows that hold this instant. */
    AlarmRig doubt(long time) {
        shard.doubtArrivals(0, START + time);
        shard.doubtOpenWindows(0, START + time, START + time + 1);
        return this;
    }

    AlarmRig delay(long from, long to) {
        shard.markDelay(0, new Gap(START + from, START + to));
        return this;
    }

    /** The stretches that have been told as lost so far. */
    List<Gap> lost() {
        return lost;
    }

    AlarmRig advanceTo(long time) {
        ResultBlock block = shard.advanceTo(START + time);
        Window.collect(block, windows);
        IntStream.range(0, block.windowCount())
                .filter(window -> block.rowCounts()[window] == 0)
                .mapToObj(window -> block.describe(window, 1))
                .forEach(note -> lost.add(new Gap(note.start() - START, note.end() - START)));
        IntStream.range(0, block.windowCount())
                .mapToObj(window -> block.describe(window, 1))
                .filter(WindowNote::gap)
                .forEach(note -> marked.add(note.end() - START));
        return this;
    }

    /** The ends of the results so far that are marked {@code gap}. */
    List<Long> marked() {
        return marked;
    }

    /** Goes on in a new shard, from a checkpoint at this time. */
    AlarmRig restartAt(long time) {
        Bytes checkpoint = advanceTo(time).shard.checkpoint();
        shard = newShard();
        shard.restore(checkpoint);
        showMeters();
        return this;
    }

    /** Every change through this time, as its values with spaces between. */
    List<String> changesBy(long time) {
        return advanceTo(time).windows.getOrDefault(0L, List.of()).stream()
                .flatMap(window -> window.rows().stream())
                .map(AlarmRig::text)
                .toList();
    }

    List<String> raised() {
        RaisedNow raised = shard.raised(0);
        Map<Long, List<Window>> decoded = new HashMap<>();
        if (raised.rowCount() == 0) {
            return List.of();
        }
        Window.collect(
                new ResultBlock(
                        new long[1],
                        new long[1],
                        new int[] {raised.rowCount()},
                        new int[] {raised.rows().length()},
                        raised.rows()),
                decoded);
        return decoded.get(0L).get(0).rows().stream().map(AlarmRig::text).toList();
    }

    /** The value of each row of a query with DISTINCT ON that selects a key and a value, and then "hides" for each that hides a later record. */
    List<Object> latestBy(long time) {
        RaisedNow found = advanceTo(time).shard.latest(0, new Lookup.Parts(0, Lookup.PARTS));
        List<Object> values = new ArrayList<>();
        for (ByteReader in = new ByteReader(found.rows()); in.remaining() > 0; ) {
            ResultValues.read(in);
            values.add(ResultValues.read(in));
        }
        values.addAll(Collections.nCopies(found.heldBack(), "hides"));
        return values;
    }

    WindowShard shard() {
        return shard;
    }

    static Object[] row(Object... values) {
        return values;
    }

    private WindowShard newShard() {
        WindowShard fresh = new TwoClockShard(alarm.lane(), KeyRange.ALL, limits);
        editions.forEach(fresh::changeRulesAt);
        spells.all().forEach(spell -> fresh.markTimers(0, spell));
        holds.all().forEach(hold -> fresh.hold(0, hold));
        fresh.add(alarm);
        if (alarm.keepsLatestRows() && stream.schema().watermark() != null) {
            fresh.useWatermark(0, stream.schema().watermark());
        }
        return fresh;
    }

    private void showMeters() {
        if (!KeyCondition.tablesFollowedBy(alarm.wholePlan()).isEmpty()) {
            shard.useTable(new FollowedTable("meters", meters, List.of(0L)));
        }
    }

    private static String text(List<Object> row) {
        int kind = Math.max(row.indexOf("raised"), row.indexOf("cleared"));
        return IntStream.range(0, row.size())
                .mapToObj(i -> String.valueOf(
                        i == kind + 1 || i == kind + 2 ? (Object) ((Long) row.get(i) - START) : row.get(i)))
                .collect(Collectors.joining(" "));
    }
}
