package dev.millrace.mqtt;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a session has kept its shared subscriptions, which Mosquitto 2.0.11 drops when it restarts. Only the answer to an
 * UNSUBSCRIBE of MQTT 5 says so, and that would open a gap of its own. So the session has one more for each, to a topic that nobody publishes to.
 */
final class ShareWitness {
    private final Link link;
    private final List<String> witnesses;
    private final Runnable onMissing;

    /** Null if there is nothing more to do. */
    private @Nullable List<CompletableFuture<Boolean>> wereKept;

    /** @param earlier the topics that the session is known to have had */
    ShareWitness(Link link, List<String> topics, String clientId, List<String> earlier, Runnable onMissing) {
        this.onMissing = onMissing;
        this.link = link;
        witnesses = witnessesOf(topics, clientId);
        wereKept =
                witnessesOf(earlier, clientId).stream().map(link::unsubscribe).toList();
    }

    /** Call it between batches. Returns whether it is done. */
    boolean advance() {
        if (wereKept != null && wereKept.stream().allMatch(CompletableFuture::isDone)) {
            if (!wereKept.stream().allMatch(CompletableFuture::join)) {
                onMissing.run();
            }
            wereKept = null;
            for (String witness : witnesses) {
                var unused = link.subscribe(witness, false); // If it is refused, the next connection finds it missing.
            }
        }
        return wereKept == null;
    }

    private static List<String> witnessesOf(List<String> topics, String clientId) {
        return topics.stream()
                .filter(each -> each.startsWith("$share/"))
                .map(shared -> unusedLike(shared, "millrace" + Session.digestOf(clientId)))
                .distinct()
                .toList();
    }

    /** If it can, it lies within the user's own filter, which the broker allows. */
    private static String unusedLike(String shared, String word) {
        String filter = String.join("/", TopicFilter.of(shared).levels());
        String within = filter.replaceAll("[+#]", word);
        return "$share/" + word + "/" + (within.equals(filter) ? filter + "/" + word : within);
    }
}
