package dev.millrace.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.log.Log;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CopiesTest {
    private static final Ack FIRST = new Ack(1, 5, 0, false);
    private static final Ack DUPLICATE = new Ack(1, 5, 0, true);
    private final MillraceException refusal = new MillraceException(ErrorCode.OVERLOADED, "busy", 100);
    private final MillraceException doubt = Log.inDoubt("the taker", true);

    private final CompletableFuture<Ack> reply = new CompletableFuture<>();
    private final Copies copies = new Copies(reply);

    @BeforeEach
    void race() {
        copies.addOne();
    }

    @Test
    void theCopyThatGotInIsTheReplyAtOnce() {
        copies.settle(FIRST, null);
        assertThat(reply).isCompletedWithValue(FIRST);
    }

    @Test
    void aRequestIsNotCalledADuplicateOfItsOwnCopy() {
        copies.settle(DUPLICATE, null);
        copies.settle(FIRST, null);
        assertThat(reply).isCompletedWithValue(FIRST);
    }

    @Test
    void aRealRepeatIsADuplicate() {
        copies.settle(DUPLICATE, null);
        copies.settle(null, refusal);
        assertThat(reply).isCompletedWithValue(DUPLICATE);
    }

    @Test
    void aRefusalWaitsForTheOtherCopy() {
        copies.settle(null, refusal);
        copies.settle(FIRST, null);
        assertThat(reply).isCompletedWithValue(FIRST);
    }

    @Test
    void andNeverHidesThatTheOtherMayHaveBeenApplied() {
        copies.settle(null, doubt);
        copies.settle(null, refusal);
        assertThat(reply.handle((ack, failure) -> failure).join()).isSameAs(doubt);
    }
}
