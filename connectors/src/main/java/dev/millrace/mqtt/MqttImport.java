package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Target;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads topics into a stream, in the order in which the broker sends their messages. Of any number of copies, one is connected at a time. */
public final class MqttImport {
    /** Every broker takes an id of 23 letters and digits. */
    private static final int DIGEST_CHARS = 15;

    private static final int MOST_TOPIC_CHARS = 10_000;
    private static final Pattern MISPLACED_WILDCARD = Pattern.compile("[^/][#+]|\\+[^/]|#.");

    private final Broker broker;
    private final List<String> topics;
    private final String topicsDigest;
    private final String clientId;
    private final boolean onlyOldVersion;
    private final Target target;
    private final Saver saver;
    private final Consumer<String> log;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile boolean isStopping;

    /** With no client id, it takes one that is the same whenever these topics are read into this stream. */
    public MqttImport(
            Broker broker,
            List<String> topics,
            @Nullable String clientId,
            boolean onlyOldVersion,
            Target target,
            Consumer<String> log) {
        this.broker = broker;
        this.topics = topics.stream().distinct().sorted().toList();
        this.onlyOldVersion = onlyOldVersion;
        this.target = target;
        this.log = log;
        topicsDigest = digestOf(String.join("\0", this.topics));
        this.clientId = clientId != null
                ? clientId
                : "millrace" + digestOf(target.describe().name() + " " + target.createdAt() + " " + topicsDigest);
        for (String topic : topics) {
            if (topic.isEmpty()
                    || topic.length() > MOST_TOPIC_CHARS
                    || MISPLACED_WILDCARD.matcher(topic).find()) {
                throw new ConnectorFailure("a topic has 1 to " + MOST_TOPIC_CHARS
                        + " characters. A wildcard is a whole level, and # is the last");
            }
        }
        if (!this.clientId.matches("[!-~]{1,128}")) {
            throw new ConnectorFailure("--client-id takes 1 to 128 characters of ASCII, with no space");
        }
        saver = new Saver(target, this.clientId, log);
    }

    /** Runs until it is stopped, or meets a failure that waiting cannot mend. */
    public void run() {
        try {
            Attempts.untilDone(this::attempt, log);
        } finally {
            ended.countDown();
        }
    }

    /** From another thread. It waits a little for what has been saved to be acknowledged, so that nothing counts twice. */
    public void stop() {
        isStopping = true;
        try {
            var unused = ended.await(5, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void attempt() {
        if (isStopping) {
            return;
        }
        String subscribed = saver.takeOver();
        try (Link link = connect()) {
            boolean hadSession = link.hadSession();
            if (!hadSession && !subscribed.isEmpty()) {
                saver.tellOfLoss(
                        "The broker has lost the session " + clientId + ", with any messages that were waiting in it");
                saver.onSubscribed("");
            }
            // Subscribing again would bring the retained messages again.
            if (!hadSession || !subscribed.equals(topicsDigest)) {
                topics.forEach(link::subscribe);
                saver.onSubscribed(topicsDigest);
            }
            log.accept("Reading " + String.join(", ", topics) + " into " + target.rows().stream() + ", as the client "
                    + clientId + " of MQTT " + (link.isOldVersion ? "3.1.1" : "5"));
            while (!isStopping) {
                List<Inbox.Message> messages = link.inbox.take(SoleWriter.SIGN_OF_LIFE_MS);
                saver.save(messages);
                link.acknowledge(messages);
            }
        }
    }

    /** A broker may take longer to answer than the other copies would wait. */
    private Link connect() {
        CompletableFuture<Link> done = CompletableFuture.supplyAsync(() -> Link.open(broker, clientId, onlyOldVersion));
        while (!done.handle((value, failure) -> true)
                .completeOnTimeout(false, SoleWriter.SIGN_OF_LIFE_MS, TimeUnit.MILLISECONDS)
                .join()) {
            saver.showSignOfLife();
        }
        return Attempts.await(done);
    }

    private static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "")
                .substring(0, DIGEST_CHARS);
    }
}
