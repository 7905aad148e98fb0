package dev.millrace.cluster.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells a silent node from a busy one. An answer about partials travels behind them, so it is slowest just when a rerun would do most
 * harm. These calls overtake partials, and anything at all that comes from the node counts as its answer.
 */
public final class RollCall {
    private static final long CALL_GAP_MS = 20;

    /** A call that has not been repeated for this long may merely have been lost. */
    private static final long TELLING_FOR_MS = 1000;

    record AreYouThere() implements Urgent {}

    record IAmHere() implements Urgent {}

    private record Calls(long firstAtMs, long lastAtMs) {}

    private final Messenger messenger;
    private final Clock clock;
    private final Map<String, Calls> unanswered = new HashMap<>();

    public RollCall(Messenger messenger, Clock clock) {
        this.messenger = messenger;
        this.clock = clock;
        messenger.on(AreYouThere.class, (from, call) -> messenger.send(from, new IAmHere()));
        messenger.on(IAmHere.class, (from, answer) -> unanswered.remove(from));
    }

    /**
     * Whether the node has been called for this long, with nothing coming from it. Ask again and again while something is awaited, since
     * that makes the calls. The longer a node is silent, the fewer go out.
     */
    public boolean isSilent(String address, long forMs) {
        long nowMs = clock.steadyMs();
        long silentMs = silentMs(address);
        Calls calls = unanswered.get(address);
        long gapMs = Math.min(TELLING_FOR_MS / 4, Math.max(CALL_GAP_MS, silentMs / 4));
        if (!address.equals(messenger.address()) && (calls == null || nowMs - calls.lastAtMs() >= gapMs)) {
            unanswered.put(address, new Calls(nowMs - silentMs, nowMs));
            messenger.send(address, new AreYouThere());
        }
        return silentMs >= forMs;
    }

    private long silentMs(String address) {
        Calls calls = unanswered.get(address);
        if (calls == null) {
            return 0;
        }
        long nowMs = clock.steadyMs();
        if (messenger.silenceMs(address) < nowMs - calls.firstAtMs() || nowMs - calls.lastAtMs() > TELLING_FOR_MS) {
            unanswered.remove(address);
            return 0;
        }
        return nowMs - calls.firstAtMs();
    }
}
