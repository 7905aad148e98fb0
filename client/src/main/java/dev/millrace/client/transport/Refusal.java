package dev.millrace.client.transport;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.net.URI;
import java.util.Arrays;
import java.util.Map;

/** An error that a node reported, and whether the node says that trying again may help. */
public record Refusal(MillraceException error, boolean retryable) {
    /** Reads the value of an {@code error} field. */
    public static Refusal of(Map<?, ?> error) {
        boolean retryable = error.get("retryable") instanceof Boolean flag && flag;
        ErrorCode code = Arrays.stream(ErrorCode.values())
                .filter(known -> known.wireName().equals(error.get("code")))
                .findFirst()
                .orElse(retryable ? ErrorCode.UNAVAILABLE : ErrorCode.BAD_REQUEST);
        long retryAfterMs = error.get("retry_after_ms") instanceof Long ms ? ms : 0;
        return new Refusal(new MillraceException(code, String.valueOf(error.get("message")), retryAfterMs), retryable);
    }

    static Refusal of(Node node, int status, Bytes body) {
        return of(node.url(), status, body);
    }

    /** Reads a reply that is not a 200. It may have come from a proxy, in any form. */
    public static Refusal of(URI url, int status, Bytes body) {
        try {
            return of(Json.field(Json.parseObject(body), "error", Map.class));
        } catch (MillraceException notOurs) {
            ErrorCode code = status == 429
                    ? ErrorCode.OVERLOADED
                    : status >= 500 ? ErrorCode.UNAVAILABLE : ErrorCode.BAD_REQUEST;
            return new Refusal(new MillraceException(code, url + " replied " + status), code.retryable());
        }
    }

    /** Whether the node is well, applied nothing, and asks for a wait. */
    boolean isBackpressure() {
        return error.code().httpStatus() == 429;
    }
}
