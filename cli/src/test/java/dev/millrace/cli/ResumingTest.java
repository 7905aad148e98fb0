package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.StatementResult;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.Condition;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.wire.Bytes;
import dev.millrace.server.runtime.FreePorts;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that go on from where they stopped, against a real node. */
@Timeout(300)
class ResumingTest {
    /** Rows are wide, so that few of them make many parts. */
    private static final String PADDING = "x".repeat(1000);

    @TempDir
    static Path dir;

    private static String address;
    private static String url;

    @BeforeAll
    static void startNode() {
        int port = FreePorts.inARow(2);
        address = "http://127.0.0.1:" + port;
        url = "--url=" + address;
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
    }

    @AfterAll
    static void stopNode() {
        run("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void anIngestThatWasKilledGoesOnWithNoRecordTwice() throws IOException {
        succeed(
                "sql",
                url,
                "CREATE STREAM killed (n INT) WITH (unknown_fields = 'ignore'); CREATE QUERY begun AS SELECT n FROM killed WHERE n = 0");
        String file = write("killed.csv", 100_000, -1);
        Process ingest = start("ingest", url, "killed", file);
        succeed("tail", url, "begun", "--from-start", "-n1");
        ingest.toHandle().destroyForcibly();
        ingest.onExit().join();
        // On a slow machine it may have got to the end first. Then it has said so, and its user would not run it again.
        if (ingest.getInputStream().readAllBytes().length == 0) {
            assertThat(succeed("ingest", url, "killed", file)).contains("Accepted 100000 records, of which");
        }
        assertThat(numbersIn("killed"))
                .isEqualTo(IntStream.range(0, 100_000).boxed().toList());
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void anIngestThatFailsOnlyToReportAddsNothingWhenItIsRunAgain() throws Exception {
        succeed("sql", url, "CREATE STREAM unreported (n INT) WITH (unknown_fields = 'ignore')");
        String file = write("unreported.csv", 10, -1);
        Process ingest = command("ingest", url, "unreported", file)
                .redirectOutput(new File("/dev/full"))
                .start();
        assertThat(ingest.waitFor()).isOne();

        succeed("ingest", url, "unreported", file);
        assertThat(numbersIn("unreported")).hasSize(10);
    }

    @Test
    void aFileGoesOnOnceItsBadRecordIsMendedAndIsThenNewAgain() throws IOException {
        succeed("sql", url, "CREATE STREAM mended (n INT) WITH (unknown_fields = 'ignore')");
        assertFails(run("ingest", url, "mended", write("mended.csv", 12_000, 11_000)), 1, "line 11002, field 'n'");
        int before = numbersIn("mended").size();
        assertThat(before).isBetween(8000, 11_000);
        assertFails(run("ingest", url, "mended", write("shorter.csv", 6000, -1)), 1, "--restart");

        String file = write("mended.csv", 12_000, -1);
        assertThat(succeed("ingest", url, "mended", file, "--json"))
                .isEqualToIgnoringNewLines("{\"accepted\":12000,\"sent_before\":" + before + ",\"late\":0}");
        assertThat(numbersIn("mended"))
                .isEqualTo(IntStream.range(0, 12_000).boxed().toList());
        assertThat(succeed("ingest", url, "mended", file)).doesNotContain("before");
        assertThat(numbersIn("mended")).hasSize(24_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 2000, 5000})
    void aFileGoesOnOnceAStrayQuoteIsMendedAndItIsMoved(int badRow) throws IOException {
        String stream = "quoted" + badRow;
        succeed("sql", url, "CREATE STREAM " + stream + " (n INT, note VARCHAR)");
        Path good = Path.of(write(stream + ".csv", 10_000, -1));
        Path bad = Files.writeString(
                dir.resolve("stray.csv"), Files.readString(good).replace("\n" + badRow + ",", "\n" + badRow + ",\""));
        assertFails(run("ingest", url, stream, bad.toString()), 1, "line " + (badRow + 2));

        succeed("ingest", url, stream, good.toString());
        assertThat(numbersIn(stream))
                .isEqualTo(IntStream.range(0, 10_000).boxed().toList());
    }

    @Test
    void aFileGoesOnAfterItIsSavedAnotherWayAndAColumnIsAdded() throws IOException {
        succeed("sql", url, "CREATE STREAM resaved (n INT, note VARCHAR)");
        assertFails(run("ingest", url, "resaved", write("resaved.csv", 12_000, 11_000)), 1, "line 11002");
        succeed("sql", url, "ALTER STREAM resaved ADD COLUMN hz DOUBLE");
        Path file = Path.of(write("resaved.csv", 12_000, -1));
        Files.writeString(file, Files.readString(file).replace("\n", "\r\n"));

        assertThat(succeed("ingest", url, "resaved", file.toString())).contains("had been sent before");
        assertThat(numbersIn("resaved"))
                .isEqualTo(IntStream.range(0, 12_000).boxed().toList());
    }

    @Test
    void aFileIsFollowedThroughANewSavingAndThenAMove() throws IOException {
        succeed("sql", url, "CREATE STREAM roaming (n INT, note VARCHAR)");
        assertFails(run("ingest", url, "roaming", write("roaming.csv", 12_000, 5000)), 1, "line 5002");
        Path file = Path.of(write("roaming.csv", 12_000, 11_000));
        Files.writeString(file, Files.readString(file).replace("\n", "\r\n"));
        assertFails(run("ingest", url, "roaming", file.toString()), 1, "line 11002");
        Path moved = Files.writeString(
                dir.resolve("moved.csv"), Files.readString(file).replace("oops", "11000"));
        assertFails(run("ingest", url, "roaming", moved.toString(), "--producer-id=late"), 1, "without --producer-id");

        succeed("ingest", url, "roaming", moved.toString());
        assertThat(numbersIn("roaming"))
                .isEqualTo(IntStream.range(0, 12_000).boxed().toList());
    }

    @Test
    void aRestartThatStopsIsResumedWithoutRestarting() throws IOException {
        succeed("sql", url, "CREATE STREAM anew (n INT, note VARCHAR)");
        assertFails(
                run("ingest", url, "anew", write("anew.csv", 6000, 5000), "--restart"),
                1,
                "without --restart will go on");
    }

    @Test
    void aSubscriptionWaitsForANameThatWasCreatedAgainAndIsQuiet() throws Exception {
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            String create = "CREATE QUERY %s AS SELECT n FROM calm;";
            client.sql("CREATE STREAM calm (n INT);" + create.formatted("quiet") + create.formatted("other"));
            BlockingQueue<String> heard = new LinkedBlockingQueue<>();
            Subscription subscription = client.subscribe(
                    List.of(Cursor.fromStart("quiet"), Cursor.fromStart("other")), new SubscriptionListener() {
                        @Override
                        public void onWindow(Window window) {
                            heard.add(window.query());
                        }

                        @Override
                        public void onQueryEnded(String query, long endsAt) {
                            heard.add("the end of " + query);
                        }
                    });
            client.sql("DROP QUERY quiet");
            assertThat(heard.take()).isEqualTo("the end of quiet");
            client.sql(create.formatted("quiet"));
            client.sql("DROP QUERY other");
            assertThat(heard.take()).isEqualTo("the end of other");
            client.producer("calm").append(1).join();
            client.sql("DROP QUERY quiet");
            subscription.await();
            assertThat(heard).containsExactly("quiet", "the end of quiet");
        }
    }

    @ParameterizedTest
    @CsvSource({"overtaken, --json, --json, 1", "overtaken_again, --producer-id=id, --restart, 2"})
    void aPartThatArrivesAfterALaterCommandHasFinishedIsRefused(
            String stream, String option, String another, int copies) throws IOException {
        succeed("sql", url, "CREATE STREAM " + stream + " (n INT, note VARCHAR)");
        String file = write(stream + ".csv", 10, -1);
        if (copies > 1) {
            succeed("ingest", url, stream, file, option);
        }
        Function<String, String[]> command = to -> Stream.of("ingest", to, stream, file, option, another)
                .distinct()
                .toArray(String[]::new);
        try (Relay relay = new Relay(
                address, request -> request.bodyPublisher().orElseThrow().contentLength() > PADDING.length())) {
            assertThat(run(command.apply("--url=" + relay.url())).code()).isNotZero();
            succeed(command.apply(url));
            assertThat(relay.release()).containsExactly(409);
        }
        assertThat(numbersIn(stream)).hasSize(10 * copies);
    }

    @ParameterizedTest
    @ValueSource(strings = {"opening", "like", "at"})
    void aFileThatIsAllInSucceedsThoughItCannotBeForgotten(String source) throws IOException {
        String stream = "untidy_" + source;
        succeed("sql", url, "CREATE STREAM " + stream + " (n INT, note VARCHAR)");
        try (Relay relay =
                new Relay(address, request -> request.uri().toString().matches(".*source=file-" + source + ".*&to="))) {
            var outcome = run("ingest", "--url=" + relay.url(), stream, write(stream + ".csv", 10, -1));
            assertThat(outcome.code()).as(outcome.err()).isZero();
            assertThat(outcome.err()).contains("could not be forgotten");
        }
        assertThat(numbersIn(stream)).hasSize(10);
    }

    @Test
    void tailStartsAgainThoughOneOfItsQueriesHasEndedAndIsForgotten() throws IOException {
        Path file = dir.resolve("outlived.cursor");
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.sql("CREATE STREAM outlived (n INT); CREATE QUERY staying AS SELECT n FROM outlived;"
                    + "CREATE QUERY leaving AS SELECT n FROM outlived");
            client.sql("DROP QUERY leaving");
            succeed("tail", url, "leaving", "--from-start", "--cursor=" + file);
            client.producer("outlived").append(7).join();
        }
        // No cluster tells a name that has expired from one that it never had.
        Files.writeString(file, Files.readString(file).replace("leaving", "expired"));

        assertThat(succeed("tail", url, "staying", "expired", "--after=0", "-n1", "--cursor=" + file))
                .contains("n=7");
        assertFails(run("tail", url, "staying", "misspelt", "--cursor=" + file), 1, "misspelt");
    }

    @Test
    void tailFromTheStartBeginsWithWhatIsKept() {
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.sql("CREATE STREAM aged (n INT); CREATE QUERY Aged_All AS SELECT n FROM aged");
            client.producer("aged").append(1).join();
            assertThat(succeed("tail", url, "aged_all", "--from-start", "-n1")).contains("n=1");
            client.sql("PURGE QUERY aged_all");
            client.producer("aged").append(2).join();
            client.sql("DROP QUERY aged_all");
        }
        assertThat(succeed("tail", url, "AGED_ALL", "--from-start"))
                .contains("n=2")
                .doesNotContain("n=1");
        assertFails(run("tail", url, "aged_all", "--after=0"), 1, "deleted");
    }

    @Test
    void aCursorOfANameThatCameBackOnAnEarlierClockIsRefused() throws InterruptedException {
        String cursor = cursorFromBeforeItCameBack("came_back", false);
        assertFails(run("tail", url, "came_back", cursor), 1, "an earlier clock");
        assertThat(succeed("tail", url, "came_back", "--from-start")).contains("n=1");
    }

    /** A follower of the new query could have the same cursor. */
    @Test
    void norDoesItSkipWindowsUntoldOnceThatClockHasPassedIt() throws InterruptedException {
        var outcome = run("tail", url, "caught_up", cursorFromBeforeItCameBack("caught_up", true));
        assertThat(outcome.err() + outcome.out()).contains("caught_up  [short]  records or results were lost");
    }

    /** The name's second query gives one window, of a row from before the cursor, and is dropped too. */
    private static String cursorFromBeforeItCameBack(String name, boolean catchesUp) throws InterruptedException {
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.sql(
                    ("CREATE STREAM %1$s_present (n INT); CREATE STREAM %1$s_past (ts TIMESTAMP, WATERMARK FOR ts AS ts);"
                                    + "CREATE QUERY %1$s WITH (retention = '1 second') AS SELECT n FROM %1$s_present")
                            .formatted(name));
            long cursor = client.sql("DROP QUERY " + name).get(0).endsAt().getAsLong();
            String again = ("CREATE QUERY %1$s AS SELECT COUNT(*) AS n"
                            + " FROM TUMBLE(%1$s_past, ts, INTERVAL '1' MINUTE) GROUP BY window_end")
                    .formatted(name);
            for (var refusal = run("sql", url, again); refusal.code() != 0; refusal = run("sql", url, again)) {
                assertThat(refusal.err()).contains("another clock");
                Thread.sleep(100);
            }
            client.producer(name + "_past")
                    .append(catchesUp ? cursor - 120_000 : 1_600_000_020_000L)
                    .join();
            long last = catchesUp ? cursor + 500 : 1_600_000_080_000L;
            client.producer(name + "_past").append(last).join();
            // If the node has stalled, a hold keeps the watermark behind a row that has been acknowledged.
            while (Objects.requireNonNull(client.describe(name + "_past").onTime())
                            .from()
                    < last) {
                Thread.sleep(100);
            }
            client.sql("DROP QUERY " + name);
            return "--after=" + cursor;
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"1,5|1.500|has a point", "1.5|1,25|has a comma", "1,5|2,125|"})
    void aDecimalMarkHoldsForAllOfAFilesParts(String first, String last, @Nullable String refusal) throws IOException {
        String stream = "marked_" + (first + last).replace('.', 'p').replace(',', 'c');
        succeed("sql", url, "CREATE STREAM " + stream + " (kw DOUBLE, note VARCHAR)");
        String text = "kw;note\n" + first + ";\n" + ("1;" + PADDING + "\n").repeat(5000) + last + ";\n";
        String file = Files.writeString(dir.resolve(stream + ".csv"), text).toString();
        if (refusal == null) {
            succeed("ingest", url, stream, file);
            assertThat(recordsIn(stream)).last().asString().contains("2.125");
        } else {
            assertFails(run("ingest", url, stream, file), 1, "line 5003, field 'kw': '" + last + "' " + refusal);
        }
    }

    @Test
    void aFileStopsIfItsAcceptedRowsNowReadOtherwise() throws IOException {
        succeed("sql", url, "CREATE STREAM reread (n INT, note VARCHAR)");
        assertFails(run("ingest", url, "reread", write("reread.csv", 12_000, 11_000)), 1, "line 11002");
        int before = numbersIn("reread").size();
        Path file = Path.of(write("reread.csv", 12_000, -1));
        assertFails(run("ingest", url, "reread", file.toString(), "--null=7"), 1, "is now different");
        Files.writeString(file, Files.readString(file).replace("\n0,", "\n-1,"));
        assertFails(run("ingest", url, "reread", file.toString()), 1, "is now different");
        assertThat(numbersIn("reread")).hasSize(before);
    }

    @Test
    void aFileThatTheReleaseBeforeBeganStopsIfItsFirstPartWasMended() throws IOException {
        beginAsTheReleaseBefore("mended_since");
        String whole = write("mended-since.csv", 6000, -1);
        Path mended = Files.writeString(
                dir.resolve("resaved.csv"), Files.readString(Path.of(whole)).replace("\n", "\r\n"));
        for (String option : List.of("--json", "--json", "--producer-id=named")) {
            var outcome = run("ingest", url, "mended_since", mended.toString(), option);
            assertThat(outcome.err()).contains("unfinished", "4170 records");
            assertThat(outcome.code()).isOne();
        }
        assertThat(numbersIn("mended_since")).isEmpty();

        succeed("ingest", url, "mended_since", whole);
        succeed("ingest", url, "mended_since", write("next.csv", 1, -1));
        assertThat(numbersIn("mended_since")).hasSize(6000 - 4170 + 1);
    }

    @Test
    void aFileThatTheReleaseBeforeBeganIsKeptInMindUntilItIsGivenUp() throws IOException {
        beginAsTheReleaseBefore("given_up");
        String other = write("other-than-begun.csv", 1, -1);
        succeed("ingest", url, "given_up", other, "--restart");
        assertThat(run("ingest", url, "given_up", other).code()).isOne();
        succeed("ingest", url, "given_up", other, "--forget-old-files");
        succeed("ingest", url, "given_up", other);
        assertThat(numbersIn("given_up")).hasSize(3);
    }

    /** Creates the stream, with the source and position that release 0.2.0 stored after one part of a file of {@link #write}. */
    private static void beginAsTheReleaseBefore(String stream) {
        succeed("sql", url, "CREATE STREAM " + stream + " (n INT, note VARCHAR)");
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)));
                Producer producer = client.producer(stream)) {
            var unused = producer.send(
                    new EncodedRows(Bytes.EMPTY, 0), new Condition.Move("file-1_a5de38c2-4170", "", "1_a5de38c2"));
        }
    }

    @Test
    void aPositionOfTheReleaseBeforeStillResumes() throws IOException {
        beginAsTheReleaseBefore("older");
        succeed("ingest", url, "older", write("older.csv", 6000, -1));
        assertThat(numbersIn("older"))
                .isEqualTo(IntStream.range(4170, 6000).boxed().toList());
    }

    @Test
    void aProducersValuesNeverLandInOtherColumns() {
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.sql("CREATE STREAM swapped (n INT, kw INT)");
            Producer producer = client.producer("swapped");
            producer.append(1, 100).join();
            client.sql("ALTER STREAM swapped ADD COLUMN hz INT");
            producer.append(2, 100).join();
            client.sql("DROP STREAM swapped; CREATE STREAM swapped (n INT, kw INT)");
            producer.append(3, 100).join();
            client.sql("DROP STREAM swapped; CREATE STREAM swapped (kw INT, n INT)");
            var unused = producer.append(4, 100);
            assertThatThrownBy(producer::close).hasMessageContaining("columns have changed");
        }
        assertThat(numbersIn("swapped")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "recreated | (n INT, kw INT, volts INT) | DROP STREAM recreated; CREATE STREAM recreated (n INT, volts INT, kw INT)",
                "retyped | (n INT, kw INT, volts INT) | DROP STREAM retyped; CREATE STREAM retyped (n INT, kw INT, volts DOUBLE)",
                "widened | (n INT, kw INT) WITH (unknown_fields = 'ignore') | ALTER STREAM widened ADD COLUMN volts INT"
            })
    void aPipeFollowsItsStreamsColumnsByName(String stream, String columns, String change) throws Exception {
        succeed("sql", url, "CREATE STREAM " + stream + " " + columns);
        Process ingest = start("ingest", url, stream);
        try (PrintStream pipe = new PrintStream(ingest.getOutputStream(), true, StandardCharsets.UTF_8)) {
            pipe.println("{\"n\": 1, \"kw\": 2, \"volts\": 230}");
            while (numbersIn(stream).isEmpty() && ingest.isAlive()) {
                Thread.sleep(20);
            }
            succeed("sql", url, change);
            pipe.println("{\"n\": 2, \"kw\": 2, \"volts\": 230" + (stream.equals("retyped") ? ".5}" : "}"));
        }
        assertThat(ingest.waitFor()).isZero();
        assertThat(recordsIn(stream)).last().asString().contains("\"n\":2", "\"kw\":2,", "\"volts\":230");
    }

    @Test
    void aNamedFileCountsOnceUntilItIsRestarted() throws IOException {
        succeed("sql", url, "CREATE STREAM named (n INT) WITH (unknown_fields = 'ignore')");
        String file = write("named.csv", 3, -1);
        succeed("ingest", url, "named", file, "--producer-id=march");
        assertThat(succeed("ingest", url, "named", file, "--producer-id=march")).contains("3 had been sent before");
        String other = write("other.csv", 2, -1);
        assertFails(run("ingest", url, "named", other, "--producer-id=march"), 1, "is now different");
        succeed("ingest", url, "named", other, "--producer-id=march", "--restart");
        assertThat(numbersIn("named")).containsExactly(0, 1, 2, 0, 1);
    }

    @Test
    void tailGoesOnFromItsCursorFile() throws IOException {
        succeed("sql", url, "CREATE STREAM ticks (n INT); CREATE QUERY every AS SELECT n FROM ticks");
        for (int n = 0; n < 4; n++) {
            succeed(
                    "ingest",
                    url,
                    "ticks",
                    Files.writeString(dir.resolve("one.csv"), "n\n" + n).toString());
        }
        String cursor = "--cursor=" + dir.resolve("every.cursor");
        assertThat(succeed("tail", url, "every", cursor, "--from-start", "-n1")).endsWith("n=0\n");
        assertThat(succeed("tail", url, "every", cursor, "--from-start", "-n2"))
                .hasLineCount(2)
                .contains("n=1\n", "n=2\n");
        assertThat(succeed("tail", url, "every", cursor, "-n1")).endsWith("n=3\n");
        assertFails(run("tail", url, "every", "--cursor=" + dir.resolve("one.csv")), 1, "is not a cursor file");
    }

    @Test
    void tailGoesOnThroughADropAndACreate() throws IOException {
        String create = "CREATE QUERY renewed AS SELECT n FROM lives";
        String cursor = "--cursor=" + dir.resolve("renewed.cursor");
        succeed("sql", url, "CREATE STREAM lives (n INT); " + create);
        for (int n = 0; n < 3; n++) {
            succeed(
                    "ingest",
                    url,
                    "lives",
                    Files.writeString(dir.resolve("life.csv"), "n\n" + n).toString());
            assertThat(succeed("tail", url, "renewed", cursor, "--from-start", "-n1"))
                    .endsWith("n=" + n + "\n");
            succeed("sql", url, "DROP QUERY renewed; " + create);
        }
        succeed("sql", url, "DROP QUERY renewed");
        assertThat(succeed("tail", url, "renewed", "--from-start")).hasLineCount(3);
    }

    @Test
    void tailGoesOnThroughAStopAndAReplacement() throws IOException {
        String pairs =
                "QUERY pairs AS SELECT COUNT(*) AS n FROM each a JOIN each b USING (window_end, n) GROUP BY window_end";
        succeed("sql", url, "CREATE STREAM flood (n INT); CREATE QUERY each AS SELECT n FROM flood; CREATE " + pairs);
        succeed(
                "ingest",
                url,
                "flood",
                Files.writeString(dir.resolve("flood.csv"), "n" + "\n1".repeat(4000))
                        .toString());
        assertThat(run("tail", url, "pairs", "--from-start").err()).contains("pairs has stopped");
        succeed("sql", url, "CREATE OR REPLACE " + pairs);
        succeed(
                "ingest",
                url,
                "flood",
                Files.writeString(dir.resolve("flood.csv"), "n\n1\n1").toString());
        assertThat(succeed("tail", url, "pairs", "--from-start", "-n1")).endsWith("n=4\n");
    }

    @Test
    void tailSavesItsCursorWhileItsReaderIsStuck() throws Exception {
        succeed(
                "sql",
                url,
                "CREATE STREAM backlog (ts TIMESTAMP, note VARCHAR, WATERMARK FOR ts AS ts);"
                        + "CREATE QUERY seconds AS SELECT MAX(note) AS note FROM TUMBLE(backlog, ts, INTERVAL '1' SECOND) GROUP BY window_end");
        Stream<String> rows =
                IntStream.range(0, 500).mapToObj(second -> (1_700_000_000_000L + 1000L * second) + "," + PADDING);
        succeed(
                "ingest",
                url,
                "backlog",
                Files.write(
                                dir.resolve("backlog.csv"),
                                Stream.concat(Stream.of("ts,note"), rows).toList())
                        .toString());
        succeed("tail", url, "seconds", "--from-start", "-n499");
        Path cursor = dir.resolve("seconds.cursor");
        Process tail = start("tail", url, "seconds", "--from-start", "--cursor=" + cursor);
        try {
            while (tail.isAlive()
                    && !(Files.exists(cursor) && Files.readString(cursor).contains("17000000"))) {
                Thread.sleep(20);
            }
            assertThat(tail.isAlive()).isTrue();
        } finally {
            tail.destroyForcibly().onExit().join();
        }
    }

    @Test
    void aReaderTellsApartColumnsThatDifferOnlyInCase() throws IOException {
        succeed(
                "sql",
                url,
                "CREATE STREAM cased (n INT); CREATE QUERY both_cases AS SELECT n AS id, n + 1 AS \"ID\" FROM cased;"
                        + "CREATE QUERY apart AS SELECT id AS small, \"ID\" AS big FROM both_cases");
        succeed(
                "ingest",
                url,
                "cased",
                Files.writeString(dir.resolve("cased.csv"), "n\n1").toString());
        assertThat(succeed("tail", url, "apart", "--from-start", "-n1")).contains("small=1", "big=2");
    }

    @ParameterizedTest
    @CsvSource({"Twin, twin", "Pair, PAIR"})
    void queriesWhoseNamesDifferOnlyByQuotesAreToldApart(String written, String plain) {
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.sql("CREATE STREAM %1$s_in (n INT); CREATE QUERY \"%1$s\" AS SELECT n AS quoted FROM %1$s_in"
                    .formatted(written));
            String lowerCase = written.toLowerCase(Locale.ROOT);
            assertThat(client.sql("CREATE QUERY %1$s AS SELECT n AS plain FROM %1$s_in".formatted(written)))
                    .extracting(StatementResult::name)
                    .containsExactly(lowerCase);
            assertThat(client.sql("SHOW QUERIES LIKE '" + written + "'")
                            .get(0)
                            .listing()
                            .orElseThrow()
                            .rows())
                    .extracting(row -> String.valueOf(row.get(0)))
                    .containsExactly(written, lowerCase);
            client.producer(written + "_in").append(1).join();
            client.sql("DROP QUERY %1$s; DROP QUERY \"%1$s\"".formatted(written));

            List<String> windows = new ArrayList<>();
            try (Subscription both = client.subscribe(
                    List.of(Cursor.fromStart(written), Cursor.fromStart(plain)),
                    window -> windows.add(window.query() + " " + window.columns()))) {
                both.done().orTimeout(60, TimeUnit.SECONDS).join();
            }
            assertThat(windows).containsExactlyInAnyOrder(written + " [quoted]", plain + " [plain]");
        }
    }

    @Test
    void exportedDefinitionsAreTheVeryOnesThatTheClusterHas() throws IOException {
        String query = "CREATE QUERY odd AS SELECT n FROM notes\nWHERE note = 'a\033;b'";
        succeed("sql", url, "CREATE STREAM notes (n INT, note VARCHAR); " + query);
        String exported = succeed("export", url);
        assertThat(exported).contains(query + ";\n");
        // A CREATE can be repeated only with the same text.
        Path file = Files.writeString(dir.resolve("all.sql"), exported);
        assertThat(succeed("sql", url, "--json", "--file=" + file))
                .startsWith("{\"results\":[")
                .contains("\"odd\"");
    }

    private static String write(String name, int rows, int badRow) throws IOException {
        Stream<String> lines = IntStream.range(0, rows).mapToObj(row -> (row == badRow ? "oops" : row) + "," + PADDING);
        return Files.write(
                        dir.resolve(name),
                        Stream.concat(Stream.of("n,note"), lines).toList())
                .toString();
    }

    private static Process start(String... arguments) throws IOException {
        return command(arguments).start();
    }

    static ProcessBuilder command(String... arguments) {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Millrace.class.getName()));
        command.addAll(List.of(CommandsTest.patient(arguments)));
        return new ProcessBuilder(command);
    }

    private static List<Integer> numbersIn(String stream) {
        return recordsIn(stream).stream()
                .map(record -> Integer.valueOf(record.substring("{\"n\":".length(), record.indexOf(','))))
                .toList();
    }

    private static List<String> recordsIn(String stream) {
        List<String> records = new ArrayList<>();
        try (MillraceClient client = MillraceClient.connect(List.of(URI.create(address)))) {
            client.readLog(stream, 0, records::add);
        }
        return records;
    }
}
