package dev.millrace.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KnownIssuesTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern MARK = Pattern.compile("(?m)^ *(?:@Known|known)Bug\\((?:value = )?\"(\\w+)\"");
    private static final Pattern ROW = Pattern.compile("(?m)^\\| ([A-Z]+\\d+) \\|.*\\|(.*)\\|$");
    private static final Pattern CODE = Pattern.compile("`([^`]+)`");

    @Test
    void theManualListsJustTheBugsThatTestsAreMarkedWith() throws IOException {
        Set<String> listed = new TreeSet<>();
        for (Matcher row = ROW.matcher(Files.readString(ROOT.resolve("docs/known-issues.md"))); row.find(); ) {
            CODE.matcher(row.group(2)).results().forEach(test -> listed.add(row.group(1) + " in " + test.group(1)));
        }
        Set<String> marked = new TreeSet<>();
        try (Stream<Path> modules = Files.walk(ROOT, 2)) {
            for (Path tests : modules.filter(module -> !module.endsWith("testkit"))
                    .map(module -> module.resolve("src/test"))
                    .filter(Files::isDirectory)
                    .toList()) {
                addMarks(tests, marked);
            }
        }
        assertThat(listed).containsExactlyElementsOf(marked);
    }

    private static void addMarks(Path folder, Set<String> marked) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(each -> each.toString().matches(".*\\.(java|js)"))
                    .toList()) {
                String test = file.getFileName().toString().replace(".java", "");
                MARK.matcher(Files.readString(file))
                        .results()
                        .forEach(mark -> marked.add(mark.group(1) + " in " + test));
            }
        }
    }
}
