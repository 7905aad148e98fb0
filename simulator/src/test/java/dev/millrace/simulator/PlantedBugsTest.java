package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The patches in {@code planted} keep up with the code. Each changes one file. */
final class PlantedBugsTest {
    private static final String FILE_HEADER = "+++ b/";

    static List<Path> patches() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("planted"))) {
            return files.filter(file -> file.toString().endsWith(".patch"))
                    .sorted()
                    .toList();
        }
    }

    /** A hunk that fitted twice could be planted in the wrong place. */
    @ParameterizedTest
    @MethodSource("patches")
    void eachHunkFitsInJustOnePlace(Path patch) throws IOException {
        String[] parts = Files.readString(patch).split("(?m)^@@.*\n");
        String file = parts[0].substring(parts[0].indexOf(FILE_HEADER) + FILE_HEADER.length())
                .strip();
        String source = Files.readString(Path.of("..", file));

        assertThat(parts).hasSizeGreaterThan(1);
        for (String hunk : List.of(parts).subList(1, parts.length)) {
            String before = hunk.lines()
                    .filter(line -> !line.startsWith("+"))
                    .map(line -> line.isEmpty() ? line : line.substring(1))
                    .collect(Collectors.joining("\n", "\n", "\n"));
            assertThat(source.indexOf(before))
                    .as("%s is stale, since %s should have this just once:%s", patch, file, before)
                    .isNotNegative()
                    .isEqualTo(source.lastIndexOf(before));
        }
    }
}
