package dev.millrace.testkit;

import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * For tests of real nodes, which may stand still for seconds on a crowded machine. A node then tells its readers, and asks its callers to try
 * again. The simulator checks that it does so only when it must, so other tests pass over just that.
 */
public final class Stalls {
    private static final long PAUSE_MS = 100;

    private static final String NOTICE_AS_JSON =
            "\\{\"(stream|query)\":\"[^\"]*\",\"short\":\\{\"cause\":\"delayed\"[^}]*}(,\"queries\":\\[[^]]*])?}(,|\n)?";
    private static final String NOTICE_IN_WORDS = "^(?!\\{).*(rows were held up|'cause': 'delayed').*\n?";
    private static final String NOTE_OF_A_COMMAND = "^-- (STALE: |LIVE again|Sending to ).*\n";
    private static final Pattern TOLD =
            Pattern.compile(String.join("|", NOTICE_AS_JSON, NOTICE_IN_WORDS, NOTE_OF_A_COMMAND), Pattern.MULTILINE);

    private static final Pattern NOT_YET =
            Pattern.compile("\"retryable\":true|\"ready\":false|^NOT READY|no node replied");

    private Stalls() {}

    /** The text, less its {@code delayed} notices and what a command says while it waits. Marks and all other notices stay. */
    public static String leftOutOf(String text) {
        return TOLD.matcher(text).replaceAll("");
    }

    /** Asks again for as long as the reply says that the node is not ready, or the client says that none came. */
    public static <T> T outlast(Callable<T> request) throws Exception {
        return outlast(request, reply -> NOT_YET.matcher(reply.toString()).find());
    }

    /** The same, for a reply whose text does not show that. */
    public static <T> T outlast(Callable<T> request, Predicate<T> asksForARetry) throws Exception {
        T reply = request.call();
        while (asksForARetry.test(reply)) {
            if (reply instanceof AutoCloseable open) {
                open.close();
            }
            Thread.sleep(PAUSE_MS);
            reply = request.call();
        }
        return reply;
    }
}
