package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each recipe of {@code docs/cookbook.md} with the command that it shows, and expects the output that it shows. */
class CookbookTest {
    private static final Pattern FENCE = Pattern.compile("(?ms)^```([^\n]*)\n(.*?)^```$");
    private static final String PROMPT = "$ ./millrace ";
    private static final String DATA_FILE = "csv ";

    private record Block(String label, String text) {}

    @TempDir
    Path dir;

    static Stream<Arguments> recipes() throws IOException {
        List<String> sections =
                List.of(Files.readString(Path.of("../docs/cookbook.md")).split("(?m)^## "));
        String definitions = only("sql", blocksOf(sections.get(0)));
        return sections.stream()
                .skip(1)
                .map(section -> Arguments.of(named(section.lines().findFirst().orElseThrow(), section), definitions));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("recipes")
    void givesWhatItShows(String recipe, String definitions) throws IOException {
        List<Block> blocks = blocksOf(recipe);
        Files.writeString(dir.resolve("recipe.sql"), definitions + only("sql", blocks));
        for (Block block : blocks) {
            assertThat(block.label()).matches("sql|console|" + DATA_FILE + ".+");
            if (block.label().startsWith(DATA_FILE)) {
                Files.writeString(dir.resolve(block.label().substring(DATA_FILE.length())), block.text());
            }
        }
        String[] commandAndOutput = only("console", blocks).split("\n", 2);
        String[] arguments = Stream.of(
                        commandAndOutput[0].substring(PROMPT.length()).split(" "))
                .map(word ->
                        word.matches("\\w+\\.(sql|csv)") ? dir.resolve(word).toString() : word)
                .toArray(String[]::new);

        assertThat(succeed(arguments)).isNotBlank().isEqualTo(commandAndOutput[1]);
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
