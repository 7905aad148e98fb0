package dev.millrace.cli.client;

import dev.millrace.cli.output.Terminal;
import dev.millrace.cli.output.UserState;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.TerminalBuilder;

/** Reads statements from a terminal, with editing, history and completion. Each entry is one request. */
final class SqlShell {
    private static final String HELP = """
            End a statement with a semicolon. Tab completes, Up and Ctrl-R recall,
            Ctrl-C discards, and Ctrl-D leaves.
              SHOW STREAMS;  SHOW QUERIES;  SHOW ALARMS;  DESCRIBE name;  SHOW CREATE ALL;
              CREATE STREAM readings (feeder_id INT, voltage DOUBLE);
              CREATE ALARM sag ON readings PER feeder_id RAISE WHEN voltage < 207;""";
    private static final List<String> KEYWORDS = List.of(
            ("ACKNOWLEDGE SHELVE ALARM ALARMS ALTER BIGINT BOOLEAN CASCADE CLEAR CREATE DELETE DESCRIBE DOUBLE DROP PURGE"
                            + " EXPECTING EXPLAIN FROM GROUP HAVING HOP INSERT INTERVAL JOIN MINUTE ORDER QUERIES QUERY RAISE REPLACE REPORT"
                            + " SECOND SELECT SHOW SILENT STREAM STREAMS TABLE TABLES TIMESTAMP TUMBLE UPDATE UPSERT VALUES VARCHAR WATERMARK"
                            + " WHEN WHERE accepted_at window_end window_start")
                    .split(" ", -1));
    private static final Pattern LEAVE = Pattern.compile("(?i)\\s*(exit|quit|\\\\q)\\s*;?\\s*");
    private static final Pattern ASK_FOR_HELP = Pattern.compile("(?i)\\s*(help|\\\\?\\?)\\s*;?\\s*");

    /** A comment, a quoted text or name, the start of one that is not closed, or any other character. */
    private static final Pattern TOKEN =
            Pattern.compile("(?s)(?<comment>--[^\\n]*|/\\*.*?\\*/)|'[^']*'|\"[^\"]*\"|(?<open>/\\*|['\"])|\\S");

    private final Consumer<String> execute;
    private final Supplier<List<String>> names;
    private final PrintWriter out;
    private final PrintWriter err;

    SqlShell(Consumer<String> execute, Supplier<List<String>> names, PrintWriter out, PrintWriter err) {
        this.names = names;
        this.execute = execute;
        this.out = out;
        this.err = err;
    }

    void run() throws IOException {
        try (org.jline.terminal.Terminal terminal = TerminalBuilder.builder()
                .system(true)
                .encoding(StandardCharsets.UTF_8)
                .build()) {
            converse(terminal, UserState.file("sql_history"));
        }
    }

    void converse(org.jline.terminal.Terminal terminal, Path history) {
        LineReader reader = LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(new Statements())
                .completer((unused, line, candidates) -> words().forEach(word -> candidates.add(new Candidate(word))))
                .history(new HistoryWithoutSecrets())
                .variable(LineReader.HISTORY_FILE, history)
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "      ... ")
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .option(LineReader.Option.CASE_INSENSITIVE, true)
                .option(LineReader.Option.HISTORY_REDUCE_BLANKS, false)
                .option(LineReader.Option.HISTORY_IGNORE_SPACE, false)
                .build();
        out.println("Type help for help, and exit to leave.");
        for (String entry = read(reader); !LEAVE.matcher(entry).matches(); entry = read(reader)) {
            answer(entry);
        }
    }

    /** Whether the text needs no further line: it has nothing but comments, or ends in a semicolon that is not quoted. */
    static boolean isComplete(String text) {
        String last = lastToken(text);
        return last.isEmpty()
                || last.equals(";")
                || LEAVE.matcher(text).matches()
                || ASK_FOR_HELP.matcher(text).matches();
    }

    private static String lastToken(String text) {
        String last = "";
        for (Matcher token = TOKEN.matcher(text); token.find(); ) {
            if (token.group("open") != null) {
                return token.group();
            }
            last = token.group("comment") == null ? token.group() : last;
        }
        return last;
    }

    private static String read(LineReader reader) {
        try {
            return reader.readLine("millrace> ");
        } catch (UserInterruptException discarded) {
            return "";
        } catch (EndOfFileException ended) {
            return "exit";
        }
    }

    private void answer(String entry) {
        try {
            if (ASK_FOR_HELP.matcher(entry).matches()) {
                out.println(HELP);
            } else if (!lastToken(entry).isEmpty()) {
                execute.accept(entry);
                out.flush();
            }
        } catch (MillraceException refusal) {
            err.println("error: " + Terminal.plain(String.valueOf(refusal.getMessage())));
        }
    }

    /** With no cluster to ask, there are still the keywords. The next statement will say what is wrong. */
    private List<String> words() {
        try {
            return Stream.concat(KEYWORDS.stream(), names.get().stream().map(Terminal::plain))
                    .toList();
        } catch (MillraceException unreachable) {
            return KEYWORDS;
        }
    }

    /** Asks for more lines until the statement ends, and otherwise only finds the word to complete. */
    private static final class Statements implements Parser {
        private final DefaultParser words = new DefaultParser() {
            @Override
            public boolean isDelimiterChar(CharSequence text, int place) {
                return !Character.isJavaIdentifierPart(text.charAt(place));
            }
        }.escapeChars(null).quoteChars(new char[0]);

        @Override
        public ParsedLine parse(String line, int cursor, ParseContext context) {
            if (context != ParseContext.COMPLETE && !isComplete(line)) {
                throw new EOFError(-1, -1, "no semicolon yet");
            }
            return words.parse(line, cursor, context);
        }

        @Override
        public boolean isEscapeChar(char character) {
            return false;
        }
    }

    /** The statement that creates a sink may hold its secret, which must not reach a file. */
    private static final class HistoryWithoutSecrets extends DefaultHistory {
        private static final Pattern OF_SINK = Pattern.compile("(?is)\\bsink\\b.*\\b(url|authorization)\\b");

        @Override
        public void add(Instant time, String entry) {
            if (!OF_SINK.matcher(entry).find()) {
                super.add(time, entry);
            }
        }
    }
}
