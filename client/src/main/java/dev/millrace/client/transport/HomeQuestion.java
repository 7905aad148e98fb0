package dev.millrace.client.transport;

import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks a node where a new producer or subscription had best begin. That is only advice, so a reply that makes no sense names none. */
final class HomeQuestion extends Exchange {
    private static final String PATH = "/v1/home";

    private final Consumer<@Nullable String> then;

    private HomeQuestion(Node asked, String path, Consumer<@Nullable String> then) {
        super(asked, Request.get(path));
        this.then = then;
    }

    static HomeQuestion ofProducer(Node asked, Consumer<@Nullable String> then) {
        return new HomeQuestion(asked, PATH, then);
    }

    /** @param sentOn how many nodes have named another already */
    static HomeQuestion ofSubscriber(Node asked, int sentOn, Consumer<@Nullable String> then) {
        return new HomeQuestion(asked, PATH + "?subscriber=" + sentOn, then);
    }

    @Override
    void onReply(int httpStatus, Bytes replyBody) {
        then.accept(httpStatus == 200 ? addressIn(replyBody) : null);
    }

    @Override
    void onNoReply(String reason, boolean mayHaveArrived) {
        then.accept(null);
    }

    private static @Nullable String addressIn(Bytes reply) {
        try {
            return Json.field(Json.parseObject(reply), "node", String.class);
        } catch (MillraceException malformed) {
            return null;
        }
    }
}
