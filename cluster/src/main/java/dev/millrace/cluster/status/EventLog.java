package dev.millrace.cluster.status;

import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.Token;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes to the node's log what an operator would want to find there afterwards: one line for each change, and none
 * while all is well. Only voters tell of the cluster as a whole, or a thousand nodes would each say the same.
 */
public final class EventLog implements Ticks.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(EventLog.class);
    private static final Pattern NUMBER = Pattern.compile("\\d[\\d,.]*");

    private final Ticks ticks;
    private Set<String> problemKinds = Set.of();
    private boolean ready;
    private boolean wasOverloaded;

    public EventLog(Ticks ticks) {
        this.ticks = ticks;
    }

    public void onHealth(NodeReport.Health health) {
        if (health.ready() && !ready) {
            LOG.info("This node is ready");
        } else if (ready && !health.ready()) {
            LOG.warn(
                    "This node is catching up. Its last tick came {} ms ago, and it is {} copies short",
                    ticks.silenceMs(),
                    health.copiesShort());
        }
        ready = health.ready();
        // A problem whose figures have moved is still the same problem.
        Set<String> kinds = new HashSet<>();
        for (String problem : health.problems()) {
            String kind = NUMBER.matcher(problem).replaceAll("#");
            if (kinds.add(kind) && !problemKinds.contains(kind)) {
                warn(problem);
            }
        }
        problemKinds = kinds;
    }

    /** The ticks from before this start of the node are old news. */
    @Override
    public void onTick(Tick tick) {
        Member self = tick.changes().isEmpty() ? null : ticks.self();
        if (self != null && ticks.view().voters().contains(self.address())) {
            tick.changes().forEach(this::tell);
        }
    }

    @Override
    public void onViewReplaced() {}

    private void tell(Change change) {
        if (change instanceof Change.MemberChanged changed) {
            tell(changed.member());
        } else if (change instanceof Change.VotersChanged changed) {
            LOG.info("The voters are {}", changed.addresses());
        } else if (change instanceof Change.SlowChanged changed) {
            LOG.info(
                    "The nodes that are much slower than the others are now {}",
                    changed.memberIds().stream()
                            .map(id -> ticks.view().member(id).address())
                            .toList());
        } else if (change instanceof Change.PaceChanged changed) {
            LOG.info("Ticks now come every {} ms while records flow", changed.periodMs());
        } else if (change instanceof Change.TimeSkipped skipped) {
            LOG.warn(
                    "There were no ticks for {} ms",
                    skipped.gap().to() - skipped.gap().from());
        } else if (change instanceof Change.ShardsLate) {
            tellOverload(ticks.view().isOverloaded());
        } else if (change instanceof Change.QueryStopped stopped
                && ticks.view().catalog().stop(stopped.queryId()) != null) {
            warn(StoppedQueries.sentence(stopped, ticks.view().catalog()));
        } else if (change instanceof Change.TokenChanged changed) {
            Token token = changed.token();
            LOG.info("The token {} of {} was {}", token.name(), token.user(), token.isLive() ? "made" : "revoked");
        }
    }

    /** A problem may quote a name, which must not be able to start a line of its own. */
    private static void warn(String problem) {
        LOG.warn("{}", problem.replaceAll("\\p{Cc}", "?"));
    }

    private static void tell(Member member) {
        if (member.isActive() && !member.up()) {
            LOG.warn("Node {} is down", member.address());
        } else {
            String state = member.isActive()
                    ? "up"
                    : member.standing().name().toLowerCase(Locale.ROOT).replace('_', ' ');
            LOG.info("Node {} is {}", member.address(), state);
        }
    }

    private void tellOverload(boolean overloaded) {
        if (overloaded && !wasOverloaded) {
            LOG.warn("The windows are behind, so all nodes refuse records");
        } else if (!overloaded && wasOverloaded) {
            LOG.info("The windows are catching up, and records are taken again");
        }
        wasOverloaded = overloaded;
    }
}
