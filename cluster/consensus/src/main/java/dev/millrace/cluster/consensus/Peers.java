package dev.millrace.cluster.consensus;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's start id and those of the others. A start id is random, and new at each start and with each seat. */
final class Peers {
    /** A start that somebody has heard of. */
    record Start(String address, long id) {}

    /** Voters greet absent founders and members at least this often. */
    static final long GREETING_GAP_MS = 200;

    private static final long UNKNOWN = 0;
    private static final long LISTEN_STEP_MS = 50;
    private static final int LISTEN_STEPS = 10;

    private final Environment environment;
    private final Messenger messenger;
    private final Map<String, Long> starts = new HashMap<>();
    private long ownStart;
    private int stepsListened;

    Peers(Environment environment, Messenger messenger) {
        this.environment = environment;
        this.messenger = messenger;
        renewOwnStart();
        listen();
    }

    long ownStart() {
        return ownStart;
    }

    void renewOwnStart() {
        ownStart = environment.random().nextLong(1, Long.MAX_VALUE);
    }

    long startOf(String address) {
        return starts.getOrDefault(address, UNKNOWN);
    }

    /** A late message can bring back an earlier start. Its successor corrects that when it is next addressed. */
    void noteStart(String address, long start) {
        starts.put(address, start);
    }

    List<Start> knownStarts(Roster roster) {
        return roster.voterAddresses().stream()
                .filter(starts::containsKey)
                .map(address -> new Start(address, startOf(address)))
                .toList();
    }

    /** Whether this node has been up for long enough that a cluster which counts on it would have greeted it. */
    boolean hasListened() {
        return stepsListened == LISTEN_STEPS;
    }

    void greet(String address, boolean wantsReply, List<String> founders, @Nullable ClusterKnowledge standing) {
        if (!address.equals(messenger.address())) {
            messenger.send(
                    address,
                    new RaftGreeting(ownStart, startOf(address), wantsReply, hasListened(), founders, standing, false));
        }
    }

    /** Asks a node that this one was not told of. It withholds its start, so that the answer cannot pass for that of a listed node under another name. */
    void question(String address, boolean wantsReply, List<String> founders) {
        messenger.send(
                address, new RaftGreeting(UNKNOWN, startOf(address), wantsReply, hasListened(), founders, null, false));
    }

    static boolean isQuestion(RaftGreeting greeting) {
        return greeting.start() == UNKNOWN;
    }

    void turnAway(String address) {
        messenger.send(address, new RaftGreeting(ownStart, startOf(address), false, true, List.of(), null, true));
    }

    /** In steps, so that a stall does not pass for listening. */
    private void listen() {
        if (!hasListened()) {
            environment.loop().schedule(LISTEN_STEP_MS, () -> {
                stepsListened++;
                listen();
            });
        }
    }
}
