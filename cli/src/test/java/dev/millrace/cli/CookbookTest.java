package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import dev.millrace.cli.local.LocalCluster;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each recipe of {@code docs/cookbook.md} and {@code docs/patterns.md} with the command that it shows, and expects the output that it shows. */
class CookbookTest {
    private static final Pattern FENCE = Pattern.compile("(?ms)^```([^\n]*)\n(.*?)^```$");
    private static final String PROMPT = "$ ./millrace ";
    private static final String DATA_FILE = "csv ";

    private static final List<String> LAYERED = List.of("A feeder's loss", "An outage at a transformer", "Theft");

    private record Block(String label, String text) {}

    @TempDir
    Path dir;

    static Stream<Arguments> recipes() throws IOException {
        return Stream.concat(
                recipesIn(sections()), recipesIn(sectionsOf("patterns").subList(0, 3)));
    }

    private static Stream<Arguments> recipesIn(List<String> sections) {
        String definitions = only("sql", blocksOf(sections.get(0)));
        return sections.stream()
                .skip(1)
                .map(section -> Arguments.of(named(section.lines().findFirst().orElseThrow(), section), definitions));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("recipes")
    void givesWhatItShows(String recipe, String definitions) throws IOException {
        List<Block> blocks = blocksOf(recipe);
        assertThat(succeed(commandOf(blocks, definitions + only("sql", blocks))))
                .isNotBlank()
                .isEqualTo(only("console", blocks).split("\n", 2)[1]);
    }

    /** The readings are replayed one by one, so the watermarks follow them. Each recipe has streams of its own. */
    @Test
    @Timeout(300)
    void queriesOverQueriesGiveTheSameOnAClusterThatLosesANode() throws IOException {
        List<String> sections = sections();
        int port = FreePorts.inARow(6);
        String urls = IntStream.range(0, 3)
                .mapToObj(node -> "http://127.0.0.1:" + (port + 2 * node))
                .collect(Collectors.joining(",", "--url=", ""));
        Path folder = dir.resolve("cluster");
        succeed("cluster", "start", "--dir=" + folder, "--port=" + port);
        try {
            List<String> expected = new ArrayList<>();
            List<String[]> firstHalf = new ArrayList<>();
            List<String[]> secondHalf = new ArrayList<>();
            for (int recipe = 0; recipe < LAYERED.size(); recipe++) {
                String title = LAYERED.get(recipe);
                List<Block> blocks = blocksOf(sections.stream()
                        .filter(section -> section.startsWith(title))
                        .findAny()
                        .orElseThrow());
                String sql = only("sql", blocksOf(sections.get(0))) + only("sql", blocks);
                succeed(commandOf(blocks, sql, "--json"))
                        .lines()
                        .filter(line -> !line.contains("\"partial\":true"))
                        .forEach(expected::add);
                succeed(
                        "sql",
                        urls,
                        sql.replace("readings", "readings" + recipe)
                                .replace("accepted_at - INTERVAL '10' MINUTE)", "ts) WITH (max_jump = '7 days')"));
                for (Block file : blocks.stream()
                        .filter(block -> block.label().startsWith(DATA_FILE))
                        .toList()) {
                    String stream = file.label()
                            .substring(DATA_FILE.length())
                            .replace(".csv", "")
                            .replace("readings", "readings" + recipe);
                    List<String> lines = file.text().lines().toList();
                    for (int line = 1; line < lines.size(); line++) {
                        Path one = Files.writeString(
                                dir.resolve(stream + "-" + line + ".csv"), lines.get(0) + "\n" + lines.get(line));
                        (line <= lines.size() / 2 ? firstHalf : secondHalf)
                                .add(new String[] {"ingest", urls, stream, one.toString()});
                    }
                }
            }
            firstHalf.forEach(CommandsTest::succeed);
            ProcessHandle victim = ProcessHandle.of(new LocalCluster(folder, 3, port, null, List.of())
                            .nodes()
                            .get(2)
                            .pid())
                    .orElseThrow();
            victim.destroyForcibly();
            victim.onExit().join();
            secondHalf.forEach(CommandsTest::succeed);

            assertThat(expected).hasSize(12);
            assertThat(succeed(
                                    "tail",
                                    urls,
                                    "loss",
                                    "leak",
                                    "off",
                                    "outage",
                                    "theft",
                                    "--from-start",
                                    "--json",
                                    "-n" + expected.size())
                            .lines())
                    .containsExactlyInAnyOrderElementsOf(expected);
        } finally {
            CommandsTest.run("cluster", "stop", "--dir=" + folder);
        }
    }

    /** Writes the recipe's files, and gives the arguments of the command that it shows. */
    private String[] commandOf(List<Block> blocks, String sql, String... more) throws IOException {
        Files.writeString(dir.resolve("recipe.sql"), sql);
        for (Block block : blocks) {
            assertThat(block.label()).matches("sql|console|" + DATA_FILE + ".+");
            if (block.label().startsWith(DATA_FILE)) {
                Files.writeString(dir.resolve(block.label().substring(DATA_FILE.length())), block.text());
            }
        }
        String command = only("console", blocks).lines().findFirst().orElseThrow();
        return Stream.concat(Stream.of(command.substring(PROMPT.length()).split(" ")), Stream.of(more))
                .map(word ->
                        word.matches("\\w+\\.(sql|csv)") ? dir.resolve(word).toString() : word)
                .toArray(String[]::new);
    }

    private static List<String> sections() throws IOException {
        return sectionsOf("cookbook");
    }

    private static List<String> sectionsOf(String page) throws IOException {
        return List.of(Files.readString(Path.of("../docs/" + page + ".md")).split("(?m)^## "));
    }

    private static List<Block> blocksOf(String markdown) {
        return FENCE.matcher(markdown)
                .results()
                .map(fence -> new Block(fence.group(1), fence.group(2)))
                .toList();
    }

    private static String only(String label, List<Block> blocks) {
        List<Block> found =
                blocks.stream().filter(block -> block.label().equals(label)).toList();
        assertThat(found).as("%s blocks", label).hasSize(1);
        return found.get(0).text();
    }
}
