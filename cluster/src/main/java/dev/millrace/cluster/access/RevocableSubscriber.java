package dev.millrace.cluster.access;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Ends a subscription whose token has been revoked. Progress comes every 100 ms, so that needs no timer of its own. */
final class RevocableSubscriber implements Subscriber {
    private final Pass pass;
    private final Subscriber subscriber;
    private volatile @Nullable Subscription subscription;
    private boolean ended;

    RevocableSubscriber(Pass pass, Subscriber subscriber) {
        this.pass = pass;
        this.subscriber = subscriber;
    }

    Subscription attach(Subscription opened) {
        subscription = opened;
        return opened;
    }

    @Override
    public boolean holdsLinesUp() {
        return subscriber.holdsLinesUp();
    }

    @Override
    public boolean isInDoubt() {
        try {
            pass.checkNotRevoked();
            pass.checkCurrent();
            return false;
        } catch (MillraceException refusal) {
            return refusal.code() == ErrorCode.UNAVAILABLE;
        }
    }

    @Override
    public void deliver(List<ResultLine> lines, Runnable sent) {
        if (ended) {
            return;
        }
        try {
            pass.checkNotRevoked();
        } catch (MillraceException revoked) {
            ended = true;
            Objects.requireNonNull(subscription).cancel();
            subscriber.deliver(List.of(new ResultLine.Failed(revoked)), sent);
            return;
        }
        subscriber.deliver(lines, sent);
    }
}
