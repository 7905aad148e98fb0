package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads topics into a stream, in the order in which the broker sends their messages. Of any number of copies, one is connected at a time. */
public final class MqttImport {
    private static final int MOST_UNANSWERED_ASKS = 2;

    private final Broker broker;
    private final List<String> topics;

    /** Those that were given, but that a wider one covers. The session may have them from an earlier start. */
    private final List<String> covered;

    private final String topicsDigest;
    private final String clientId;
    private final boolean onlyOldVersion;
    private final Target target;
    private final boolean namesSession;

    /** Whether the session is that of an earlier stream with this name. */
    private final boolean isInherited;

    private final SoleWriter writer;
    private final Consumer<String> log;
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile boolean isStopping;

    /** Whether this copy has failed to reach the broker since it became the writer. It then shows no sign of life, so that another may try. */
    private boolean isCutOff;

    /** Whether a CONNECT has had no answer since the last that had one. It may have begun an empty session in place of a lost one. */
    private volatile boolean hasUnansweredConnect;

    /** How many connections in a row have ended on a question about the broker. Some brokers hang up on a topic that they do not allow. */
    private final AtomicInteger unansweredAsks = new AtomicInteger();

    private boolean hasSpokenNewVersion;
    private boolean hasToldOfOtherBroker;

    /** With no client id, it takes one that is the same whenever these topics are read into this stream. */
    public MqttImport(
            Broker broker,
            List<String> topics,
            @Nullable String clientId,
            boolean onlyOldVersion,
            Target target,
            Consumer<String> log) {
        this.broker = broker;
        List<String> given = topics.stream().distinct().sorted().toList();
        this.topics = Subscriptions.widestOf(given);
        covered = given.stream().filter(topic -> !this.topics.contains(topic)).toList();
        this.onlyOldVersion = onlyOldVersion;
        this.target = target;
        this.log = log;
        topicsDigest = Session.digestOf(String.join("\0", given));
        namesSession = clientId != null;
        String ownId =
                "millrace" + Session.digestOf(target.describe().name() + " " + target.createdAt() + " " + topicsDigest);
        this.clientId = clientId != null ? clientId : firstIdOr(ownId, "mqtt-session:" + topicsDigest);
        Subscriptions.checkAreApart(this.topics, this.clientId);
        isInherited = !namesSession && !this.clientId.equals(ownId);
        if (!this.clientId.matches("[!-~]{1,128}")) {
            throw new ConnectorFailure("--client-id takes 1 to 128 characters of ASCII, with no space");
        }
        writer = target.soleWriter("mqtt:" + this.clientId);
    }

    /** Runs until it is stopped, or meets a failure that waiting cannot mend. */
    public void run() {
        try {
            Attempts.untilDone(this::attempt, log);
        } finally {
            ended.countDown();
        }
    }

    /** From another thread. It waits a little for what has been saved to be acknowledged. */
    public void stop() {
        isStopping = true;
        try {
            var unused = ended.await(5, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * A stream that is created again goes on with the old one's session, in which its messages have been waiting. Both the stream and its
     * companion keep the id, since either may be dropped.
     */
    private String firstIdOr(String ownId, String name) {
        Source inCompanion = target.lastingSource(name);
        Source inStream = new Source(target.rows(), name);
        Attempts.untilDone(
                () -> {
                    target.createRejected();
                    Attempts.await(inCompanion.load());
                    Attempts.await(inStream.load());
                    if (inCompanion.position().isEmpty()) {
                        String id = inStream.position().isEmpty() ? ownId : inStream.position();
                        Attempts.await(inCompanion.move(Source.NO_ROWS, id));
                    }
                    if (inStream.position().isEmpty()) {
                        Attempts.await(inStream.move(Source.NO_ROWS, inCompanion.position()));
                    }
                },
                log);
        return inStream.position();
    }

    private void attempt() {
        if (isStopping) {
            return;
        }
        writer.standBy(() -> log.accept("Standing by, while another copy writes"), this::checkBroker);
        if (!writer.isWriter()) {
            var unused = target.describe(); // It fails if the stream has been replaced.
            writer.write(Source.NO_ROWS, Session.parse(writer.position()).newPosition(), null);
            isCutOff = false;
        }
        Subscriptions subscriptions = whileStarting(() -> new Subscriptions(target, clientId, topics));
        Saver saver = whileStarting(() -> new Saver(target, writer, subscriptions, log));
        try (Link link = whileStarting(this::connect)) {
            Delivery delivery = whileStarting(() -> resume(link, subscriptions, saver));
            ShareWitness witness = new ShareWitness(
                    link,
                    topics,
                    clientId,
                    Stream.concat(topics.stream(), covered.stream())
                            .filter(subscriptions::wasGranted)
                            .toList(),
                    () -> saver.tellOfLoss("The broker may have lost the shared subscription of the session " + clientId
                            + ", with any messages that were published since"));
            try {
                read(link, subscriptions, witness, delivery, saver);
            } catch (ConnectorFailure failure) {
                subscriptions
                        .restoreUnreplaced(link)
                        .forEach(topic -> saver.tellOfLoss("The session " + clientId + " lacked " + topic
                                + " while the broker refused a wider topic, so messages of that moment may be lost"));
                throw failure;
            }
        }
    }

    /** One broker may have several addresses. Only the user knows, and says so by naming the session. */
    private void checkBroker(String position) {
        String last = Session.parse(position).broker();
        if (last.isEmpty() || last.equals(broker.digest()) || hasToldOfOtherBroker) {
            return;
        }
        String doubt = " read into " + target.rows().stream() + " from a broker at another address. If that is"
                + " another broker, give this connector a --client-id of its own";
        if (!namesSession) {
            throw new ConnectorFailure(
                    "these topics are" + doubt + ". If it is the same, give --client-id " + clientId);
        }
        log.accept("The session " + clientId + " is" + doubt);
        hasToldOfOtherBroker = true;
    }

    /** Each step may take longer than the other copies would wait. */
    private <T> T whileStarting(Supplier<T> step) {
        return isCutOff ? step.get() : writer.whileBusy(step);
    }

    private Link connect() {
        isCutOff = true;
        Link link = Link.open(broker, clientId, onlyOldVersion, () -> {
            // One lost answer says nothing of the broker's version.
            boolean mayBeOld = hasUnansweredConnect && !hasSpokenNewVersion;
            hasUnansweredConnect = true;
            return mayBeOld;
        });
        hasSpokenNewVersion |= !link.isOldVersion;
        isCutOff = false;
        return link;
    }

    private Delivery resume(Link link, Subscriptions subscriptions, Saver saver) {
        Session last = saver.session();
        if (last.connectedAt() > 0 && last.doubtedSince() == 0) {
            last = last.doubtedSince(Math.max(1, last.caughtUpAt()));
        }
        saver.store(last);
        String loss = " lost the session " + clientId + ", with any messages that were waiting in it";
        if (last.topics().isEmpty()) {
            saver.doubt(0);
        } else if (!link.hadSession()) {
            saver.tellOfLoss("The broker has" + loss);
        } else if (hasUnansweredConnect && !last.bookmark().showsLosses()) {
            saver.tellOfLoss("The broker may have" + loss);
        }
        hasUnansweredConnect = false;
        saver.tellOfAbsence();
        Bookmark bookmark = last.bookmark();
        if (!link.hadSession()) {
            bookmark = bookmark.inNewSessionAt(saver.savedAt());
        } else if (bookmark.equals(Bookmark.NONE)) {
            bookmark = bookmark.inUnknownSessionAt(saver.savedAt());
        }
        saver.store(saver.session()
                .with(link.hadSession() ? last.topics() : "", broker.digest())
                .with(bookmark));
        if (!link.hadSession()) {
            subscriptions.forget();
        } else if (last.topics().equals(topicsDigest)
                || (isInherited && !target.describe().schema().isTable())) {
            subscriptions.adopt();
        }
        subscriptions.begin(covered, last.bookmark().showsLosses() && last.losingSince() == 0);
        saver.store(saver.session().with(topicsDigest, broker.digest()));
        return new Delivery(link, saver);
    }

    private BrokerWitness witnessOn(Link link, Saver saver) {
        BrokerWitness.Line line = new BrokerWitness.Line() {
            @Override
            public CompletableFuture<Integer> ask() {
                return counted(link::askAboutBroker);
            }

            @Override
            public void askForId() {
                var unused = counted(link::askForId);
            }

            private CompletableFuture<Integer> counted(Supplier<CompletableFuture<Integer>> question) {
                unansweredAsks.incrementAndGet();
                return question.get().whenComplete((qos, failure) -> unansweredAsks.set(0));
            }

            @Override
            public void stopAsking() {
                link.stopAskingAboutBroker();
            }
        };
        boolean mayAsk = BrokerWitness.isApartFrom(topics) && unansweredAsks.get() < MOST_UNANSWERED_ASKS;
        BrokerWitness witness = new BrokerWitness(saver, mayAsk ? line : null);
        link.tell(witness);
        return witness;
    }

    private void read(Link link, Subscriptions subscriptions, ShareWitness witness, Delivery delivery, Saver saver) {
        BrokerWitness brokerWitness = witnessOn(link, saver);
        boolean isAnnounced = false;
        if (saver.statesProgress()) {
            link.keepProbing();
        }
        for (boolean isDrained = false; !isStopping; isDrained = delivery.step()) {
            if (delivery.hasSavedAll()) {
                link.takenThroughNanos().ifPresent(saver::onCaughtUpAt);
            }
            brokerWitness.advance(isDrained);
            boolean isChecked = witness.advance();
            if (!subscriptions.advance(link, isDrained) || !isChecked) {
                continue;
            }
            saver.onSubscribed();
            if (!isAnnounced) {
                isAnnounced = true;
                log.accept("Reading " + String.join(", ", topics) + " into " + target.rows().stream()
                        + ", as the client " + clientId + " of MQTT " + (link.isOldVersion ? "3.1.1" : "5"));
            }
        }
        delivery.stop();
    }
}
