package dev.millrace.kafka;

import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.records.Name;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * The topic that says how far each query has been written to another. It is compacted, so the newest cursor of each query
 * stays for good, where a consumer group's offsets would expire.
 *
 * <pre>
 * key                 value
 * "query:" name       its {@link Place}. None if it has been forgotten
 * "told:" name        what has been {@link Told} of it, if anything
 * "ended:" name       empty, while it has been written to its end and has no successor
 * "partition:" name   the partition that its rows go to, in decimal
 * "results"           the id of the topic of results. It is written first, so without it cursors have been lost
 * "ends"              the {@link ResultEnds}
 * "losses"            the {@link WrittenLosses}
 * "alive"             empty. It shows a copy that stands by that the writer is running
 * </pre>
 */
final class CursorTopic {
    private static final String SUFFIX = ".millrace-cursors";
    private static final String QUERY = "query:";
    private static final String TOLD = "told:";
    private static final String ENDED = "ended:";
    private static final String HOME = "partition:";
    private static final String RESULTS = "results";
    private static final String ENDS = "ends";
    private static final String LOSSES = "losses";

    /** On every entry since there has been a {@link #RESULTS}. Cursors without it are whole although that is missing. */
    private static final String ANCHORED = "anchored";

    private static final long PAUSE_MS = 100;
    private static final Map<String, String> COMPACTED = Map.of(
            TopicConfig.CLEANUP_POLICY_CONFIG,
            TopicConfig.CLEANUP_POLICY_COMPACT,
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(8 << 20));
    private static final Map<String, String> NOT_COMPACTED =
            Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE);

    private final Admin admin;
    private final String resultsTopic;
    private final TopicPartition partition;
    private final Uuid resultsId;
    private final Uuid id;
    private final WrittenEnds writtenEnds = new WrittenEnds();
    private ResultEnds ends = new ResultEnds();
    private Map<TopicPartition, Long> settled = Map.of();
    private Map<TopicPartition, Long> settledLosses = Map.of();
    private @Nullable WrittenLosses losses;
    private @Nullable String storedLosses;

    /** By the keys of their entries. */
    private final Map<String, Integer> homes = new HashMap<>();

    /** As it is stored, by {@link #keyOf}. */
    private final Map<String, Told> told = new HashMap<>();

    /** The keys of those entries. */
    private final Set<String> ended = new HashSet<>();

    private final List<ProducerRecord<byte[], byte[]>> newHomes = new ArrayList<>();

    /** Creates either topic that is missing. */
    CursorTopic(Admin admin, String resultsTopic) {
        this.admin = admin;
        this.resultsTopic = resultsTopic;
        partition = new TopicPartition(resultsTopic + SUFFIX, 0);
        createMissing();
        resultsId = Topics.describe(admin, resultsTopic).topicId();
        id = Topics.describe(admin, partition.topic()).topicId();
        check();
    }

    /** A cluster takes a query's name in any case, so a cursor must too. */
    static String keyOf(String query) {
        return QUERY + Name.unquoted(query).key();
    }

    /** Throws if Kafka would delete results or cursors by their keys or age, or if either topic has been replaced. */
    void check() {
        if (!Topics.describe(admin, resultsTopic).topicId().equals(resultsId)
                || !Topics.describe(admin, partition.topic()).topicId().equals(id)) {
            throw new KafkaException(resultsTopic + " or its cursors' topic has been replaced");
        }
        String ofResults = Topics.cleanupPolicy(admin, resultsTopic);
        if (ofResults.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
            throw new ConnectorFailure(resultsTopic + " has cleanup.policy=" + ofResults
                    + ", under which Kafka would keep only each query's last row. Set it to delete");
        }
        String ofCursors = Topics.cleanupPolicy(admin, partition.topic());
        if (!ofCursors.equals(TopicConfig.CLEANUP_POLICY_COMPACT)) {
            throw new ConnectorFailure(partition.topic() + " has cleanup.policy=" + ofCursors
                    + ", under which Kafka would delete the cursors. Set it to compact");
        }
    }

    /**
     * Fencing off the earlier writer should end its last transaction, but a broker can fail to write that in some partitions.
     * The next commit there would then decide the old rows too.
     */
    void awaitEarlierTransactions(long mostMs) {
        Map<TopicPartition, Long> open = new HashMap<>(checkEnds());
        settled = new HashMap<>(open);
        settled.keySet().removeIf(each -> !each.topic().equals(resultsTopic));
        settledLosses = new HashMap<>(open);
        settledLosses.keySet().removeIf(each -> !each.topic().equals(nameOfLosses()));
        for (long waitedMs = 0; ; waitedMs += PAUSE_MS) {
            Map<TopicPartition, Long> stable = Topics.endOffsets(admin, open.keySet(), IsolationLevel.READ_COMMITTED);
            open.entrySet().removeIf(end -> stable.getOrDefault(end.getKey(), -1L) >= end.getValue());
            if (open.isEmpty()) {
                return;
            }
            if (waitedMs >= mostMs) {
                TopicPartition stuck = open.keySet().iterator().next();
                throw new ConnectorFailure(
                        "Kafka has left a transaction hanging at offset " + stable.get(stuck) + " of " + stuck
                                + ", so what has been written is unknown. Find it in each topic with kafka-transactions.sh find-hanging, abort it, and start again");
            }
            Attempts.sleep(PAUSE_MS);
        }
    }

    /**
     * By {@link #keyOf}. Call it after {@link #awaitEarlierTransactions}.
     *
     * @param fromStart whether a query that has no cursor would be written from its start
     */
    Map<String, Place> read(KafkaConsumer<byte[], byte[]> consumer, boolean fromStart) {
        Map<String, Place> cursors = new HashMap<>();
        // Asked first, since a rival may write its first cursors and results while this reads.
        boolean wasBegun = hasResults();
        String anchor = null;
        boolean predatesAnchors = false;
        long end = endOffset();
        long startedAtNanos = System.nanoTime();
        consumer.assign(List.of(partition));
        consumer.seekToBeginning(List.of(partition));
        while (consumer.position(partition) < end) {
            for (ConsumerRecord<byte[], byte[]> entry : Topics.readOn(consumer, startedAtNanos)) {
                String key = new String(entry.key(), StandardCharsets.UTF_8);
                if (key.startsWith(QUERY)) {
                    cursors.compute(key, (name, old) -> entry.value() == null ? null : valueIn(entry, Place::parse));
                } else if (key.startsWith(TOLD)) {
                    told.put(
                            QUERY + key.substring(TOLD.length()),
                            entry.value() == null ? Told.NOTHING : valueIn(entry, Told::parse));
                } else if (key.startsWith(ENDED) && entry.value() != null) {
                    ended.add(key);
                } else if (key.startsWith(ENDED)) {
                    ended.remove(key);
                } else if (key.startsWith(HOME) && entry.value() != null) {
                    homes.put(key, valueIn(entry, Integer::valueOf));
                } else if (key.equals(ENDS) && entry.value() != null) {
                    ends = ResultEnds.parse(new String(entry.value(), StandardCharsets.UTF_8));
                } else if (key.equals(LOSSES)) {
                    storedLosses = entry.value() == null ? null : new String(entry.value(), StandardCharsets.UTF_8);
                } else if (key.equals(RESULTS) && entry.value() != null) {
                    anchor = new String(entry.value(), StandardCharsets.UTF_8);
                }
                predatesAnchors |= entry.headers().lastHeader(ANCHORED) == null;
            }
        }
        boolean areLost = anchor == null && !predatesAnchors && wasBegun;
        if (areLost && mayHaveHadRows(consumer)) {
            throw lost(resultsTopic + " has had messages, but " + partition.topic()
                    + " does not say which. If it was deleted, going on would skip or repeat results");
        }
        if (areLost && !fromStart) {
            throw lost(
                    "an export to " + resultsTopic + " has been started before, but " + partition.topic()
                            + " does not say where it began. If it was deleted, beginning now would skip the results since then");
        }
        if (anchor != null && !anchor.equals(resultsId.toString())) {
            throw lost(resultsTopic + " was deleted and created again, so it lacks the results up to the cursors");
        }
        cursors.replaceAll((key, place) -> place.with(told.getOrDefault(key, Told.NOTHING)));
        return cursors;
    }

    /** The committed rows that lie after those cursors. Call it after {@link #read}, and store {@link #endsAfter} only with their own. */
    Collection<UncountedRows> readUncounted(KafkaConsumer<byte[], byte[]> consumer, Map<String, Place> cursors) {
        cutPartition().ifPresent(cut -> {
            throw lostEndOf(cut);
        });
        if (!settledLosses.isEmpty()) {
            currentLosses().readOn(consumer, settledLosses, cursors);
        }
        Map<String, UncountedRows> byKey = new LinkedHashMap<>();
        ends.readOn(consumer, settled, row -> {
            String query = row.key() == null ? "" : new String(row.key(), StandardCharsets.UTF_8);
            Place cursor = cursors.get(keyOf(query));
            if (cursor != null) {
                byKey.computeIfAbsent(keyOf(query), key -> new UncountedRows(query, cursor))
                        .add(row);
            }
        });
        return byKey.values();
    }

    /** Gives the ends of all three topics. Throws if one has gone back. */
    Map<TopicPartition, Long> checkEnds() {
        List<TopicPartition> all = new ArrayList<>(resultPartitions());
        all.add(partition);
        if (hasLossTopic()) {
            all.addAll(partitionsOf(nameOfLosses()));
        }
        Map<TopicPartition, Long> listed = Topics.endOffsets(admin, all, IsolationLevel.READ_UNCOMMITTED);
        writtenEnds.onListed(listed);
        return listed;
    }

    Transaction begin(Producer<byte[], byte[]> producer) {
        return new Transaction(producer, writtenEnds);
    }

    private Optional<TopicPartition> cutPartition() {
        return Topics.endOffsets(admin, resultPartitions(), IsolationLevel.READ_UNCOMMITTED).entrySet().stream()
                .filter(end -> ends.reaches(end.getKey().partition(), end.getValue()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Whether no message has ever been written among the results, even in a transaction that was aborted. */
    boolean lacksProofOfStart() {
        return !hasResults();
    }

    /** To be aborted. The offset that it takes shows for good that an export has begun, and so that there should be cursors. */
    ProducerRecord<byte[], byte[]> proofOfStart() {
        return new ProducerRecord<>(
                resultsTopic, 0, null, utf8("{\"aborted\":\"read with isolation.level=read_committed\"}"));
    }

    /** Names the topic that tells of lost results, and creates it if need be. Consumers of results expect only rows. */
    String lossTopic() {
        String topic = nameOfLosses();
        if (!hasLossTopic()) {
            copies(copiesOfResults()).create(admin, topic, Optional.of(1), NOT_COMPACTED);
        }
        currentLosses();
        return topic;
    }

    /** Whether this is a loss that was committed without its cursor. */
    boolean isWritten(WindowMessages window) {
        return window.isLoss() && losses != null && losses.has(window);
    }

    /** Says where the losses end, if that has changed once these windows have been written. */
    Stream<ProducerRecord<byte[], byte[]>> lossesAfter(List<WindowMessages> windows, List<RecordMetadata> written) {
        List<RecordMetadata> lines = written.stream()
                .filter(line -> !line.topic().equals(resultsTopic))
                .toList();
        String text = losses == null ? null : losses.textAfter(windows, lines);
        if (text == null || text.equals(storedLosses)) {
            return Stream.empty();
        }
        storedLosses = text;
        return Stream.of(record(LOSSES, text));
    }

    ProducerRecord<byte[], byte[]> forgetLosses() {
        return record(LOSSES, null);
    }

    private WrittenLosses currentLosses() {
        Uuid lossesId = Topics.describe(admin, nameOfLosses()).topicId();
        if (losses == null || !losses.isOf(lossesId)) {
            losses = new WrittenLosses(lossesId, storedLosses);
        }
        return losses;
    }

    private boolean hasLossTopic() {
        return Brokers.await(admin.listTopics().names()).contains(nameOfLosses());
    }

    private String nameOfLosses() {
        return resultsTopic + ".millrace-losses";
    }

    /** It counts open transactions too. */
    long endOffset() {
        return Objects.requireNonNull(Topics.endOffsets(admin, List.of(partition), IsolationLevel.READ_UNCOMMITTED)
                .get(partition));
    }

    Stream<ProducerRecord<byte[], byte[]>> entries(Map<String, Place> places) {
        List<ProducerRecord<byte[], byte[]>> entries = new ArrayList<>();
        places.forEach((query, place) -> {
            entries.add(record(keyOf(query), place.text()));
            Told stored = Objects.requireNonNullElse(told.put(keyOf(query), place.told()), Told.NOTHING);
            if (!stored.equals(place.told())) {
                entries.add(record(toldKeyOf(query), place.told().text()));
            }
        });
        return entries.stream();
    }

    Stream<ProducerRecord<byte[], byte[]>> forget(String query) {
        return Stream.of(record(keyOf(query), null), record(toldKeyOf(query), null), record(endedKeyOf(query), null));
    }

    /** Whether the query was written to its end. Call it after {@link #read}. */
    boolean hasEnded(String query) {
        return ended.contains(endedKeyOf(query));
    }

    /** The entry that says whether it has, if that is news. */
    Stream<ProducerRecord<byte[], byte[]>> noteEnd(String query, boolean hasEnded) {
        String key = endedKeyOf(query);
        return (hasEnded ? ended.add(key) : ended.remove(key))
                ? Stream.of(record(key, hasEnded ? "" : null))
                : Stream.empty();
    }

    static boolean existsFor(Admin admin, String resultsTopic) {
        return Brokers.await(admin.listTopics().names()).contains(resultsTopic + SUFFIX);
    }

    private static String endedKeyOf(String query) {
        return ENDED + Name.unquoted(query).key();
    }

    private static String toldKeyOf(String query) {
        return TOLD + Name.unquoted(query).key();
    }

    /**
     * The partition for a query's rows, which have this key. It stays the same when partitions are added, so that they stay in order.
     * Commit {@link #takeNewHomes} with them.
     */
    int homeOf(String query, byte[] key) {
        String entry = HOME + Name.unquoted(query).key();
        Integer home = homes.get(entry);
        // A topic that was created again may have fewer.
        if (home == null || home >= settled.size()) {
            home = Utils.toPositive(Utils.murmur2(key)) % settled.size();
            homes.put(entry, home);
            newHomes.add(record(entry, home.toString()));
        }
        return home;
    }

    List<ProducerRecord<byte[], byte[]>> takeNewHomes() {
        List<ProducerRecord<byte[], byte[]>> taken = List.copyOf(newHomes);
        newHomes.clear();
        return taken;
    }

    /** Says that the cursors are whole, and which topic they are for. */
    ProducerRecord<byte[], byte[]> anchor() {
        return record(RESULTS, resultsId.toString());
    }

    /** Says where the results end, once these rows have been written. */
    ProducerRecord<byte[], byte[]> endsAfter(List<RecordMetadata> written) {
        ends.beginAt(settled);
        written.stream()
                .filter(row -> row.topic().equals(resultsTopic))
                .forEach(row -> ends.note(row.partition(), row.offset()));
        return record(ENDS, ends.text());
    }

    ProducerRecord<byte[], byte[]> signOfLife() {
        return record("alive", "");
    }

    private ProducerRecord<byte[], byte[]> record(String key, @Nullable String value) {
        ProducerRecord<byte[], byte[]> record =
                new ProducerRecord<>(partition.topic(), 0, utf8(key), value == null ? null : utf8(value));
        record.headers().add(ANCHORED, new byte[0]);
        return record;
    }

    static ConnectorFailure lost(String cause) {
        return new ConnectorFailure(cause + ". Run once with --forget and all its queries. Then start with"
                + " --from-start to write all that the cluster has kept, or without to begin now");
    }

    static ConnectorFailure lostEndOf(TopicPartition cut) {
        return lost(
                "Kafka has lost the end of " + cut + ", with rows that the cursors count, so going on would skip them");
    }

    private boolean hasResults() {
        return Topics.endOffsets(admin, resultPartitions(), IsolationLevel.READ_UNCOMMITTED).values().stream()
                .anyMatch(end -> end > 0);
    }

    /** Messages that have expired may have been rows. */
    private boolean mayHaveHadRows(KafkaConsumer<byte[], byte[]> consumer) {
        if (consumer.beginningOffsets(settled.keySet()).values().stream().anyMatch(first -> first > 0)) {
            return true;
        }
        consumer.assign(settled.keySet());
        consumer.seekToBeginning(settled.keySet());
        long startedAtNanos = System.nanoTime();
        while (settled.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
            if (!Topics.readOn(consumer, startedAtNanos).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private List<TopicPartition> resultPartitions() {
        return partitionsOf(resultsTopic);
    }

    private List<TopicPartition> partitionsOf(String topic) {
        return Topics.describe(admin, topic).partitions().stream()
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
    }

    private void createMissing() {
        Set<String> existing = Brokers.await(admin.listTopics().names());
        boolean resultsExist = existing.contains(resultsTopic);
        if (!resultsExist) {
            copies(1).create(admin, resultsTopic, Optional.empty(), NOT_COMPACTED);
        }
        if (!existing.contains(partition.topic())) {
            copies(resultsExist ? copiesOfResults() : 1).create(admin, partition.topic(), Optional.of(1), COMPACTED);
        }
    }

    private <T> T valueIn(ConsumerRecord<byte[], byte[]> entry, Function<String, T> parser) {
        try {
            return parser.apply(new String(entry.value(), StandardCharsets.UTF_8));
        } catch (IllegalArgumentException e) {
            throw new ConnectorFailure("offset " + entry.offset() + " of " + partition.topic() + " is not a cursor");
        }
    }

    private Copies copies(int atLeast) {
        return Copies.forNewTopic(Copies.brokerCount(admin), atLeast);
    }

    private int copiesOfResults() {
        return Topics.describe(admin, resultsTopic)
                .partitions()
                .get(0)
                .replicas()
                .size();
    }

    private static byte[] utf8(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }
}
