package dev.millrace.cluster.progress;

import dev.millrace.cluster.view.Submission;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says in the leader's log what the signs of a stall were, since a mark does not. */
final class StallLog {
    private static final Logger LOG = LoggerFactory.getLogger(StallLog.class);
    private static final long LINE_GAP_MS = 3000;
    private static final int MOST_NAMED = 3;

    enum Cause {
        SILENT("fell silent"),
        OUT_OF_TOUCH("had rows and no ticks or receipts"),
        STOOD_STILL("stood still"),
        SLOW("answered late"),
        REFUSED("refused requests"),
        LANDED_LATE("had requests that may have lain unread");

        private final String words;

        Cause(String words) {
            this.words = words;
        }
    }

    private final Map<Cause, Set<String>> addresses = new EnumMap<>(Cause.class);
    private long longestStopMs;
    private long loggedAt;

    void onTicksStopped(long forMs) {
        longestStopMs = Math.max(longestStopMs, forMs);
    }

    void add(Cause cause, String address) {
        addresses.computeIfAbsent(cause, unused -> new LinkedHashSet<>()).add(address);
    }

    void onSign(Submission submission, String address) {
        if (submission instanceof Submission.Stalled stalled) {
            add(stalled.sign().retryAfterMs() > 0 ? Cause.REFUSED : Cause.SLOW, address);
        } else if (submission instanceof Submission.NodeHeldUp sign && sign.isStall()) {
            add(Cause.STOOD_STILL, address);
        } else if (submission instanceof Submission.LandingLate) {
            add(Cause.LANDED_LATE, address);
        }
    }

    /** For each proposal. */
    void review(long time) {
        if (time - loggedAt < LINE_GAP_MS || (longestStopMs == 0 && addresses.isEmpty())) {
            return;
        }
        List<String> parts = new ArrayList<>();
        if (longestStopMs > 0) {
            parts.add("the ticks stopped for " + longestStopMs + " ms");
        }
        addresses.forEach((cause, nodes) -> parts.add(nodes.size() + " " + cause.words + " "
                + nodes.stream().limit(MOST_NAMED).toList()));
        LOG.info("Signs of a stall: {}", String.join("; ", parts));
        loggedAt = time;
        longestStopMs = 0;
        addresses.clear();
    }
}
