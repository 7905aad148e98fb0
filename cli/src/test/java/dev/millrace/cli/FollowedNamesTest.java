package dev.millrace.cli;

import static dev.millrace.cli.CommandsTest.assertFails;
import static dev.millrace.cli.CommandsTest.run;
import static dev.millrace.cli.CommandsTest.succeed;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A subscription to two names of a real node, one of which has been dropped. */
@Timeout(300)
class FollowedNamesTest implements SubscriptionListener {
    private static final String CREATE = "CREATE QUERY a WITH (retention = '1 second') AS SELECT n FROM s WHERE n = 1";

    private final int port = FreePorts.inARow(2);
    private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

    @TempDir
    Path dir;

    private MillraceClient client;
    private Subscription subscription;

    @BeforeEach
    void followAndDrop() throws InterruptedException {
        startNode();
        client = MillraceClient.connect(List.of(URI.create("http://127.0.0.1:" + port)));
        client.sql("CREATE STREAM s (n INT); CREATE QUERY b AS SELECT n FROM s WHERE n = 2; " + CREATE);
        subscription = client.subscribe(List.of(Cursor.fromStart("a"), Cursor.fromStart("b")), this);
        assertHearsOfARow(2, "b");
        client.sql("DROP QUERY a");
        assertThat(heard.take()).isEqualTo("the end of a");
    }

    @AfterEach
    void stop() {
        client.close();
        run("cluster", "stop", "--dir=" + dir);
    }

    @Test
    void itsCursorsHaveANameThatWasCreatedAgainAndIsQuiet() throws InterruptedException {
        assertThat(subscription.cursors()).extracting(Cursor::query).containsExactly("b");
        client.sql(CREATE);
        assertHearsOfARow(2, "b");

        assertThat(subscription.cursors()).extracting(Cursor::query).containsExactly("a", "b");
    }

    @Test
    void aNameThatTheClusterHadForgottenWhenItResumedIsStillFollowed() throws InterruptedException {
        while (catchThrowable(() -> client.cursorsOfKept(List.of("a"))) == null) {
            Thread.sleep(100);
        }
        succeed("cluster", "stop", "--dir=" + dir);
        startNode();
        assertHearsOfARow(2, "b");

        client.sql(CREATE.replace("1 second", "1 hour"));

        assertHearsOfARow(1, "a");
    }

    @Test
    void tailDoesNotStartAfreshBesideAPositionOfAnotherSpelling() throws IOException {
        Path cursor = Files.writeString(dir.resolve("cursor"), "{\"B\": 1}");
        client.sql("DROP QUERY b");

        assertFails(
                run("tail", "--url=http://127.0.0.1:" + port, "--cursor=" + cursor, "b"), 1, "has a position for B");
    }

    @Override
    public void onWindow(Window window) {
        heard.add(window.query());
    }

    @Override
    public void onQueryEnded(String query, long endsAt) {
        heard.add("the end of " + query);
    }

    private void assertHearsOfARow(int value, String query) throws InterruptedException {
        client.producer("s").append(value).join();
        assertThat(heard.poll(1, TimeUnit.MINUTES)).isEqualTo(query);
    }

    private void startNode() {
        succeed("cluster", "start", "--dir=" + dir, "--nodes=1", "--port=" + port);
    }
}
