package dev.millrace.client.transport;

import dev.millrace.records.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** One of a {@link Call}'s tries at one node. One that loses a race is left a moment to finish, which saves its connection and shows when its node is back. */
final class Attempt extends Exchange {
    final long sentAtMs = Dispatcher.nowMs();

    /** While it is its call's newest, no hedge is sent before then. */
    long hedgeAtMs;

    private final Call call;

    /** The predecessor's attempt that it follows. It is let go at the end, or each attempt would keep all the earlier bodies. */
    private @Nullable Attempt lead;

    /** It is then sent even if another node has answered, or this one would hold its follower back to wait for it. */
    private boolean isFollowed;

    private boolean isOutOfOrder;

    Attempt(Call call, Node node, Request sent, @Nullable Attempt lead) {
        super(node, sent);
        this.call = call;
        this.lead = lead;
        if (lead != null && lead.node == node) {
            lead.isFollowed = true;
        }
    }

    boolean follows(Attempt other) {
        return lead == other;
    }

    /** It was refused for that, or follows one that was. */
    boolean isOutOfOrder() {
        return isOutOfOrder;
    }

    boolean followsOneOutOfOrder() {
        return lead != null && lead.isOutOfOrder;
    }

    void noteOutOfOrder() {
        isOutOfOrder = true;
    }

    @Override
    public boolean stillWaiting() {
        return super.stillWaiting() && (isFollowed || !call.isOver());
    }

    @Override
    public @Nullable Connection shared() {
        return lead == null || lead.node != node ? null : lead.roomBehind();
    }

    @Override
    void onReply(int httpStatus, Bytes replyBody) {
        Attempt followed = lead;
        close();
        if (httpStatus == 200) {
            call.onServed(this, replyBody);
        } else if (!call.isOver()) {
            call.onRefused(this, Refusal.of(node, httpStatus, replyBody), followed);
        }
    }

    @Override
    void onNoReply(String reason, boolean mayHaveArrived) {
        close();
        if (!call.isOver()) {
            node.onSilent();
            call.onNoReply(reason, mayHaveArrived);
        }
    }

    private void close() {
        call.open().remove(this);
        lead = null;
    }
}
