package dev.millrace.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.wire.Appended;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The codec stores components, constants and cases by position, so a release's stored types must keep their shapes. Kept data
 * shows that only for the cases that it happens to hold. If this fails after a mere rename, make the same rename in the
 * release's file. Otherwise undo the change, and add a new case instead.
 */
final class StoredShapesTest {
    private static final Path SHAPES = Path.of("src/test/resources/shapes");
    private static final Path MESSAGES = Path.of("src/test/resources/messages/0.6.0.txt");
    private static final String PACKAGE = "dev.millrace.";
    private static final String APPENDED = "appended ";

    /** What is encoded into a file or an archive, or into a checksum or a name that is stored. */
    private static final String ROOTS = """
            cluster.access.KnownTokens$Saved
            cluster.archive.KeptState$Stored
            cluster.archive.Manifest$Stored
            cluster.archive.Manifest$Index
            cluster.consensus.RaftFiles$Writes
            cluster.consensus.RaftIdentity
            cluster.consensus.Reservation
            cluster.consensus.Snapshot
            cluster.delivery.ResultLine$StreamNotice
            cluster.log.batches.BatchSegments$SavedMark
            cluster.log.batches.LoggedBatch
            cluster.log.history.TickPage
            cluster.log.segments.Label
            cluster.log.segments.LabelledLog$Index
            cluster.log.segments.LabelledLog$Summaries
            cluster.results.Chunk$Directory
            cluster.results.LastWindows
            cluster.results.Manifest
            cluster.results.SegmentFile$Blocks
            cluster.sequencer.commands.Proposal
            cluster.sequencer.SequencerState$Saved
            cluster.sequencer.history.FiledPages$Entries
            cluster.sequencer.statements.Instalments$Statements
            cluster.shards.Checkpoint
            cluster.status.OwedEntries$Saved
            cluster.tables.Position
            cluster.tables.TableFiles$Mark
            cluster.view.Tick
            engine.measured.TwoClockShard$Saved
            engine.pattern.PatternSet$Sight
            engine.table.TableChange
            engine.window.ShardCheckpoint
            sql.plan.Derivation
            sql.plan.NotedPlan
            sql.plan.ResultSchema$Summed
            sql.plan.StoredPlan
            sql.plan.ZoneHistory
            sql.planner.Layers$Subquery
            """;

    /** For each type, its kind and then its members in order. */
    private static final Map<String, List<String>> TODAY = new TreeMap<>();

    /** {@code simulator/keep-data} has it write this version's file. */
    @BeforeAll
    static void describeToday() throws ClassNotFoundException, IOException {
        for (String root : ROOTS.lines().toList()) {
            describe(Class.forName(PACKAGE + root));
        }
        String version = System.getProperty("keep");
        if (version != null) {
            Files.write(
                    Files.createDirectories(SHAPES).resolve(version + ".txt"),
                    TODAY.entrySet().stream()
                            .map(type -> type.getKey() + ": " + String.join(", ", type.getValue()))
                            .toList());
        }
    }

    static List<Path> releases() throws IOException {
        try (Stream<Path> files = Files.list(SHAPES)) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void storedTypesKeepTheirShapes(Path release) throws IOException {
        assertKept(release);
    }

    /** Nodes of the release before run beside these, so what they send must read as it did. */
    @Test
    void theMessagesOfTheReleaseBeforeKeepTheirShapes() throws IOException, ClassNotFoundException {
        for (String line : Files.readAllLines(MESSAGES)) {
            describe(Class.forName(PACKAGE + line.split(": ", 2)[0]));
        }
        assertKept(MESSAGES);
    }

    private static void assertKept(Path release) throws IOException {
        assertThat(Files.readAllLines(release))
                .isNotEmpty()
                .filteredOn(line -> {
                    String[] nameAndShape = line.split(": ", 2);
                    return !stillReads(membersOf(nameAndShape[1]), TODAY.getOrDefault(nameAndShape[0], List.of()));
                })
                .as("the shapes that have changed since %s", release)
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            enum, A, B             | enum, A, B, C                   | true
            enum, A, B             | enum, A, C, B                   | false
            sealed, A, B           | sealed, A                       | false
            record, long a, long b | record, long b, long a          | false
            record, long a         | record, long a, long b          | false
            record, long a         | record, long a, appended long b | true
            """)
    void onlyAdditionsAtTheEndPass(String then, String now, boolean passes) {
        assertThat(stillReads(membersOf(then), membersOf(now))).isEqualTo(passes);
    }

    private static List<String> membersOf(String shape) {
        return List.of(shape.split(", ", -1));
    }

    private static boolean stillReads(List<String> then, List<String> now) {
        return now.size() >= then.size()
                && now.subList(0, then.size()).equals(then)
                && (!then.get(0).equals("record")
                        || now.stream().skip(then.size()).allMatch(added -> added.startsWith(APPENDED)));
    }

    /** Gives the type's name, and notes the shapes of it and of all that it holds. */
    private static String describe(Type type) {
        if (type instanceof ParameterizedType list) {
            return "List<" + describe(list.getActualTypeArguments()[0]) + ">";
        }
        Class<?> plain = (Class<?>) type;
        if (!plain.isEnum() && !plain.isRecord() && !plain.isSealed()) {
            return plain.getSimpleName();
        }
        String name = plain.getName().replace(PACKAGE, "");
        List<String> shape = new ArrayList<>();
        if (TODAY.putIfAbsent(name, shape) != null) {
            return name;
        }
        if (plain.isEnum()) {
            shape.add("enum");
            Stream.of(plain.getEnumConstants()).forEach(constant -> shape.add(((Enum<?>) constant).name()));
        } else if (plain.isRecord()) {
            shape.add("record");
            Stream.of(plain.getRecordComponents()).forEach(component -> shape.add(describe(component)));
        } else {
            shape.add("sealed");
            Stream.of(plain.getPermittedSubclasses()).forEach(each -> shape.add(describe(each)));
        }
        return name;
    }

    private static String describe(RecordComponent component) {
        return (component.isAnnotationPresent(Appended.class) ? APPENDED : "")
                + (component.getAnnotatedType().isAnnotationPresent(Nullable.class) ? "nullable " : "")
                + describe(component.getGenericType()) + " " + component.getName();
    }
}
