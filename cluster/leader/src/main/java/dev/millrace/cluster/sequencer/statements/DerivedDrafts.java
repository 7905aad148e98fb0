package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.statements.Draft.Step;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.DerivedStreams;
import dev.millrace.cluster.view.Lives;
import dev.millrace.cluster.view.Marks;
import dev.millrace.cluster.view.Measured;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.RootClocks;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.WindowClock;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.records.Condition.Derived.Place;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Priority;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Derivation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The derived streams as they would be after a {@link Draft}'s statements so far, and who reads whom through them. */
final class DerivedDrafts {
    /** Only the shards need its log, and the cut waits for those. */
    private static final long RETENTION_MS = 10_000;

    private final ClusterView view;
    private final StreamDrafts streams;
    private final Consumer<Step> steps;
    private final DerivedStreams created = new DerivedStreams();
    private final Map<Integer, StreamInfo> createdInfo = new HashMap<>();
    /** For each of those, where the slowest of its {@link RootClocks} stands. */
    private final Map<Integer, Long> rootEnds = new HashMap<>();

    private final Set<Integer> dropped = new HashSet<>();

    DerivedDrafts(ClusterView view, StreamDrafts streams, Consumer<Step> steps) {
        this.view = view;
        this.streams = streams;
        this.steps = steps;
    }

    /** Does nothing if the stream exists, since its name says what it holds. */
    void create(Definition.OfDerived create, Function<Derivation.Input, QueryInfo> queries) {
        if (streams.has(create.stream())) {
            if (!streams.live(create.stream(), create.line()).schema().isDerived()) {
                throw Draft.refusal(
                        ErrorCode.NAME_IN_USE,
                        create.line(),
                        "a stream has taken the name " + create.stream().written() + ", which this query needs");
            }
            return;
        }
        List<QueryInfo> inputs = create.plan().inputs().stream().map(queries).toList();
        int depth = 1
                + inputs.stream()
                        .map(input -> find(input.registration().streamId()))
                        .mapToInt(under -> under == null ? 0 : under.depth())
                        .max()
                        .orElse(0);
        if (depth > Limits.LAYERS) {
            throw Draft.refusal(
                    ErrorCode.LIMIT_EXCEEDED,
                    create.line(),
                    "past the limit of " + Limits.LAYERS + " layers of queries");
        }
        checkRoomForInputs(inputs.size(), create.line());
        long[] starts = IntStream.range(0, inputs.size())
                .mapToLong(input -> create.plan()
                        .inputs()
                        .get(input)
                        .asRead(inputs.get(input).passedEnd(view)))
                .toArray();
        boolean beginApart = view.follows(Level3.INPUTS_MAY_BEGIN_APART)
                && Arrays.stream(starts).distinct().count() > 1;
        long start =
                Arrays.stream(starts).reduce(beginApart ? Math::min : Math::max).orElseThrow();
        long completeFrom = 0;
        for (int input = 0; input < inputs.size(); input++) {
            WindowGrid grid =
                    WindowGrid.of(create.plan().inputs().get(input).cadence().asRead());
            completeFrom =
                    Math.max(completeFrom, grid.lastPartialEnd(inputs.get(input).completeFrom()));
            if (beginApart) {
                completeFrom = Math.max(completeFrom, grid.lastEndAtOrBefore(starts[input]));
            }
        }
        if (Derivation.opensWithRaised(create.stream())) {
            completeFrom = start;
        }
        // Its rows were let in once already, and the results that wait for them must not wait behind new records.
        StreamInfo info = streams.create(new Statement.CreateStream(
                create.stream(), create.line(), "", create.schema(), RETENTION_MS, Priority.HIGH));
        DerivedStream stream = new DerivedStream(
                info.id(),
                create.plan(),
                inputs.stream().mapToLong(QueryInfo::startsAt).toArray(),
                completeFrom,
                depth);
        Change.DerivedMoved begun =
                new Change.DerivedMoved(info.id(), new DerivedStream.State(new Place(start, 0), Marks.NONE, null));
        created.add(stream);
        created.put(begun);
        createdInfo.put(info.id(), info);
        rootEnds.put(
                info.id(),
                IntStream.range(0, inputs.size())
                        .mapToLong(input -> create.plan().inputs().get(input).asRead(rootEndOf(inputs.get(input))))
                        .min()
                        .orElseThrow());
        Stream.of(new Change.StreamDerived(stream), begun, new Change.WatermarkMoved(info.id(), view.time(), start))
                .forEach(change -> steps.accept(new Step(change, "")));
        if (beginApart) {
            steps.accept(new Step(new Change.InputsBegun(info.id(), starts), ""));
        }
    }

    /** For a query on the derived stream that starts now: a window that starts before this may lack rows. */
    long completeFrom(StreamInfo stream) {
        if (Derivation.opensWithRaised(stream.name()) && !createdInfo.containsKey(stream.id())) {
            // It was planned as the repeat of an alarm that has since gone, and would miss what the stream opened with.
            throw new MillraceException(ErrorCode.UNAVAILABLE, "the alarm changed meanwhile; nothing was applied");
        }
        return Objects.requireNonNull(find(stream.id())).completeFrom(placeOf(stream));
    }

    /** As {@link dev.millrace.cluster.sequencer.watermarks.Watermarks#start}. A clock that is far behind follows a replay, and would give nothing after the name's last life. */
    @Nullable
    Measured start(StreamInfo stream, @Nullable QueryInfo previous) {
        long now = createdInfo.containsKey(stream.id())
                ? placeOf(stream).through()
                : view.watermarks(stream.id()).at(view.time());
        // Windows that are only on their way up closed before this query began, so it need not go behind progress for
        // them.
        long reached = previous == null
                ? 0
                : Math.min(
                        previous.passedEnd(view), Math.max(Lives.takenThrough(previous, view), rootEndOf(stream.id())));
        return reached - now > Limits.MAX_SIZE_MS
                ? null
                : new Measured(new WindowClock.OfData(stream.id()), Math.max(now, reached));
    }

    /** The streams that have the query for an input. */
    List<StreamInfo> reading(Name query) {
        return Stream.concat(view.derived().reading(query).stream(), created.reading(query).stream())
                .map(DerivedStream::streamId)
                .filter(id -> !dropped.contains(id))
                .map(id -> Objects.requireNonNullElseGet(createdInfo.get(id), () -> view.catalog().stream(id)))
                .toList();
    }

    void drop(StreamInfo stream) {
        if (dropped.add(stream.id())) {
            streams.drop(stream);
        }
    }

    /** Each input is followed by a subscription of the writer's own, and one node may have to write them all. */
    private void checkRoomForInputs(int more, int line) {
        int inUse = Stream.concat(view.derived().all().stream(), created.all().stream())
                .filter(stream -> !dropped.contains(stream.streamId()))
                .mapToInt(stream -> stream.lives().length)
                .sum();
        if (view.follows(Level3.INPUTS_OF_DERIVED_STREAMS_ARE_LIMITED) && inUse + more > DerivedStreams.MOST_INPUTS) {
            throw Draft.refusal(
                    ErrorCode.LIMIT_EXCEEDED,
                    line,
                    "past the limit of " + DerivedStreams.MOST_INPUTS + " inputs of derived streams");
        }
    }

    private long rootEndOf(QueryInfo query) {
        int streamId = query.registration().streamId();
        return find(streamId) == null ? query.clock().endAt(view.time(), view) : rootEndOf(streamId);
    }

    private long rootEndOf(int streamId) {
        return Objects.requireNonNullElseGet(
                rootEnds.get(streamId),
                () -> new RootClocks.Finder(view)
                        .of(Objects.requireNonNull(find(streamId)))
                        .endAt(view.time(), view));
    }

    private Place placeOf(StreamInfo stream) {
        return (createdInfo.containsKey(stream.id()) ? created : view.derived())
                .state(stream.id())
                .place();
    }

    private @Nullable DerivedStream find(int streamId) {
        return createdInfo.containsKey(streamId)
                ? created.get(streamId)
                : view.derived().get(streamId);
    }
}
