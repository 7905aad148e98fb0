package dev.millrace.mqtt;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Subscribes on one connection. A broker that has a session may still lack its subscriptions, so every connection asks for them all.
 * In MQTT 3.1.1 that brings the retained messages again, so the stream remembers which subscriptions have had theirs. They can also fill
 * the broker's queue, so there a subscription is not asked for again if a live message shows that it exists, or the
 * packet id of a {@link BrokerWitness}'s answer shows that the session is the same.
 *
 * <pre>position of each subscription that the session has = stage " " outline of its filter
 * position of one that a wider one has replaced = "ENDED " its filter</pre>
 */
final class Subscriptions {
    private enum Stage {
        NONE,
        ASKED,
        GRANTED,

        /** Its retained messages are saved. */
        READ
    }

    private static final int OUTLINE_CHARS = 120;
    private static final String ENDED = "ENDED ";

    /** Other topics may keep the broker from ever being drained. */
    private static final long MOST_PROOF_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final class Entry {
        final Source source;
        TopicFilter filter;
        Stage stage = Stage.NONE;

        /** Null if only an earlier start asked for it. */
        @Nullable
        String text;

        /** The QoS, or a code of refusal. Null until it is asked for. */
        @Nullable
        CompletableFuture<Integer> answer;

        boolean hasHadRetained;
        boolean hasLiveMessage;

        Entry(Source source, TopicFilter filter) {
            this.source = source;
            this.filter = filter;
        }

        void storeEnded(String topic) {
            Attempts.await(source.move(Source.NO_ROWS, topic.length() <= OUTLINE_CHARS ? ENDED + topic : ""));
        }

        boolean wasGranted() {
            return stage == Stage.GRANTED || stage == Stage.READ;
        }

        boolean isRefused() {
            return answer != null && answer.getNow(1) > 1;
        }

        void store(Stage next) {
            Attempts.await(
                    source.move(Source.NO_ROWS, next == Stage.NONE ? "" : next + " " + filter.outline(OUTLINE_CHARS)));
            stage = next;
        }
    }

    private final String prefix;
    private final Map<String, Entry> bySource = new LinkedHashMap<>();

    /** A connection that ends before the answer to its subscription leaves one set of these, and the next brings another. */
    private final Set<Long> retained = new HashSet<>();

    /** A new table needs the retained messages even of an old session. A repeat does it no harm. */
    private final boolean isTable;

    /** The topics that wider ones replace, by source. Each connection ends them, since a broker may come back from an older save. */
    private final Map<String, String> ending = new LinkedHashMap<>();

    /** Null until they are asked to end. */
    private @Nullable List<CompletableFuture<Boolean>> ends;

    private long beganAtNanos;
    private boolean hasHadLoss;
    private boolean idsShowLosses;

    /** Whether the broker's next packet id has shown the session. If the broker has restarted too, its witness tells of a loss. */
    private boolean isSameSession;

    private final boolean hasWitness;

    /** Reads what the stream remembers. */
    Subscriptions(Target target, String clientId, List<String> topics) {
        Source.Destination stream = target.rows();
        isTable = target.describe().schema().isTable();
        hasWitness = BrokerWitness.isApartFrom(topics);
        prefix = "mqtt-topic:" + Session.digestOf(clientId) + ":";
        Map<String, Source> stored = new HashMap<>();
        for (String name = stream.sourceAfter(prefix); name.startsWith(prefix); name = stream.sourceAfter(name)) {
            Source source = new Source(stream, name);
            Attempts.await(source.load());
            if (source.position().matches("(?s)(ASKED|GRANTED|READ) .*")) {
                String[] parts = source.position().split(" ", 2);
                Entry entry = new Entry(source, TopicFilter.ofLevelsIn(parts[1]));
                entry.stage = Stage.valueOf(parts[0]);
                bySource.put(name, entry);
            } else if (source.position().startsWith(ENDED)) {
                stored.put(name, source);
                ending.put(name, source.position().substring(ENDED.length()));
            }
        }
        for (String topic : topics) {
            TopicFilter filter = TopicFilter.of(topic);
            Entry entry = bySource.computeIfAbsent(
                    prefix + Session.digestOf(topic),
                    name -> new Entry(stored.getOrDefault(name, new Source(stream, name)), filter));
            entry.filter = filter;
            entry.text = topic;
        }
        ending.keySet().removeAll(bySource.keySet());
    }

    /** Those that no other of them covers. */
    static List<String> widestOf(List<String> topics) {
        List<TopicFilter> filters = topics.stream().map(TopicFilter::of).toList();
        return IntStream.range(0, topics.size())
                .filter(at -> filters.stream()
                        .noneMatch(wider -> !wider.equals(filters.get(at)) && wider.covers(filters.get(at))))
                .mapToObj(topics::get)
                .toList();
    }

    /** A broker may send a message once for each subscription that it matches, and nothing tells the copies from new messages. */
    static void checkAreApart(List<String> topics, String clientId) {
        List<TopicFilter> filters = topics.stream().map(TopicFilter::of).toList();
        for (int one = 0; one < topics.size(); one++) {
            for (int other = 0; other < one; other++) {
                if (filters.get(one).overlaps(filters.get(other))) {
                    throw new ConnectorFailure("the topics " + topics.get(other) + " and " + topics.get(one)
                            + " overlap, so a message could count twice. Give topics that no message matches two of. If the session is already in use, add a topic that covers both, with --client-id "
                            + clientId);
                }
            }
        }
    }

    boolean wasGranted(String topic) {
        Entry entry = bySource.get(prefix + Session.digestOf(topic));
        return entry != null && entry.wasGranted();
    }

    /** A subscription may have been lost too, and the loss must end within its notice. */
    void onLoss() {
        hasHadLoss = true;
    }

    /** The broker has no session. */
    void forget() {
        bySource.values().stream().filter(entry -> entry.stage != Stage.NONE).forEach(entry -> entry.store(Stage.NONE));
        bySource.values().removeIf(entry -> entry.text == null);
    }

    /** The session has had just these topics, under release 0.4.0 or for an earlier stream. */
    void adopt() {
        bySource.values().stream()
                .filter(entry -> entry.stage == Stage.NONE)
                .forEach(entry -> entry.store(Stage.GRANTED));
    }

    /** Call it once, before the first message is saved, with the topics that wider ones replace. */
    void begin(List<String> covered, boolean idsShowLosses) {
        this.idsShowLosses = idsShowLosses;
        beganAtNanos = System.nanoTime();
        List<Entry> added = new ArrayList<>(bySource.values());
        added.removeIf(entry -> entry.stage != Stage.NONE);
        covered.forEach(topic -> ending.put(prefix + Session.digestOf(topic), topic));
        bySource.values().stream().filter(entry -> entry.text != null).forEach(this::checkIsApartFromEarlier);
        added.forEach(entry -> entry.store(Stage.ASKED));
        bySource.values().forEach(entry -> entry.hasHadRetained = entry.stage == Stage.READ);
    }

    /**
     * Call it between batches. It waits for no answer, since that may be behind a backlog.
     *
     * @param isDrained whether the broker has nothing left to send
     * @return whether the session is known to have just the subscriptions that it should
     */
    boolean advance(Link link, boolean isDrained) {
        boolean awaitsProof = !isDrained && !hasHadLoss && System.nanoTime() - beganAtNanos < MOST_PROOF_NANOS;
        boolean isKnown = true;
        boolean mayEnd = true;
        for (Entry entry : bySource.values()) {
            if (entry.stage == Stage.GRANTED && (isDrained || entry.hasLiveMessage)) {
                entry.store(Stage.READ);
            }
            // A second set of retained messages could not be told from the rest of the first.
            boolean mustWait = link.isOldVersion && entry.stage == Stage.GRANTED;
            if (entry.text == null || entry.answer != null || mustWait) {
                mayEnd &= !(mustWait && entry.text != null && entry.answer == null && replacesAny(entry));
                continue;
            }
            boolean isProven = entry.hasLiveMessage || (isSameSession && !hasHadLoss);
            if (link.isOldVersion && canBeProven(entry, entry.text) && (isProven || awaitsProof)) {
                isKnown &= isProven;
            } else {
                entry.hasHadRetained = entry.stage == Stage.READ;
                entry.answer = link.subscribe(entry.text, isTable && entry.stage == Stage.ASKED);
            }
        }
        if (ends == null && mayEnd) {
            // Right behind the wider ones, since a message that matched both would count twice.
            ends = ending.values().stream().map(link::unsubscribe).toList();
        }
        if (!noteAnswers() || ends == null || !ends.stream().allMatch(CompletableFuture::isDone)) {
            return false;
        }
        ending.forEach((name, topic) ->
                Optional.ofNullable(bySource.remove(name)).ifPresent(ended -> ended.storeEnded(topic)));
        return isKnown;
    }

    /** Subscribes again to the session's topics that were ended for one that the broker has refused, and returns them. */
    List<String> restoreUnreplaced(Link link) {
        List<String> restored = new ArrayList<>();
        ending.forEach((name, topic) -> {
            if (bySource.containsKey(name)
                    && bySource.values().stream()
                            .anyMatch(wider -> wider.isRefused() && wider.filter.covers(TopicFilter.of(topic)))) {
                var unused = link.subscribe(topic, false);
                restored.add(topic);
            }
        });
        return restored;
    }

    /** A waiting message may be of a narrower subscription, or of a shared one that the broker's restart has dropped. */
    private boolean canBeProven(Entry entry, String topic) {
        return entry.stage == Stage.READ && !topic.startsWith("$share/") && !replacesAny(entry);
    }

    private boolean replacesAny(Entry entry) {
        return ending.values().stream().map(TopicFilter::of).anyMatch(entry.filter::covers);
    }

    /** Returns whether all have come. Call it before a batch is saved, so that no retained message is saved ahead of its grant. */
    boolean noteAnswers() {
        boolean hasAll = true;
        for (Entry entry : bySource.values()) {
            if (entry.answer != null && entry.answer.isDone()) {
                onAnswer(entry, Attempts.await(entry.answer));
            } else {
                hasAll &= entry.answer == null;
            }
        }
        return hasAll;
    }

    /** Call it once for each message. Returns whether it is a retained one that has been read before, or the witness's. */
    boolean isNoRow(Message message) {
        if (hasWitness && BrokerWitness.isAnswer(message)) {
            isSameSession |= idsShowLosses && message.isKeptByBroker() && BrokerWitness.namesMosquitto(message);
            return true;
        }
        for (Entry entry : bySource.values()) {
            if (message.isRetained() && entry.hasHadRetained && entry.filter.matches(message.topic())) {
                return true;
            }
            entry.hasLiveMessage = entry.hasLiveMessage
                    || (entry.wasGranted()
                            && !message.isRetained()
                            && message.isKeptByBroker()
                            && entry.filter.matches(message.topic()));
        }
        return message.isRetained() && !retained.add(message.contentHash());
    }

    private void checkIsApartFromEarlier(Entry added) {
        for (Map.Entry<String, Entry> each : bySource.entrySet()) {
            Entry earlier = each.getValue();
            if (earlier.text == null && !ending.containsKey(each.getKey()) && earlier.filter.overlaps(added.filter)) {
                throw new ConnectorFailure(
                        "the topic " + added.text + " overlaps "
                                + earlier.filter.outline(OUTLINE_CHARS)
                                + ", which this session keeps, so a message could count"
                                + " twice. Add only topics that it lacks, or give the earlier topic too, and one that covers it");
            }
        }
    }

    private static void onAnswer(Entry entry, int qos) {
        if (entry.stage == Stage.ASKED) {
            entry.store(qos > 1 ? Stage.NONE : Stage.GRANTED);
        }
        if (qos != 1) {
            throw new ConnectorFailure(
                    qos == 0
                            ? "the broker gives " + entry.text + " only at QoS 0, which would lose messages"
                            : "the broker refused the subscription to " + entry.text + " with the code " + qos
                                    + "; see whether this user may read it");
        }
    }
}
