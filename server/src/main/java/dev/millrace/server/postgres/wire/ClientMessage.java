package dev.millrace.server.postgres.wire;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client sends once it is admitted. The empty name is that of the unnamed statement or portal. */
public sealed interface ClientMessage {
    record Query(String script) implements ClientMessage {}

    /** A type is an OID, or 0 to leave it open. */
    record Parse(String name, String text, List<Integer> types) implements ClientMessage {}

    record Bind(String portal, String statement, Formats formats, List<@Nullable ByteBuffer> values, Formats results)
            implements ClientMessage {}

    record Describe(boolean isPortal, String name) implements ClientMessage {}

    /** A limit of 0 is none. */
    record Execute(String portal, int mostRows) implements ClientMessage {}

    record Close(boolean isPortal, String name) implements ClientMessage {}

    enum Signal implements ClientMessage {
        FLUSH,
        SYNC,
        TERMINATE
    }

    /** Which values are binary. None means that all are text, and one stands for all. */
    record Formats(List<Boolean> binary) {
        public static final Formats TEXT = new Formats(List.of());

        public boolean isBinary(int index) {
            return !binary.isEmpty() && binary.get(binary.size() == 1 ? 0 : index);
        }

        public void checkFits(int values) {
            if (binary.size() > 1 && binary.size() != values) {
                throw SqlState.PROTOCOL_VIOLATION.because(
                        binary.size() + " formats were given for " + values + " values");
            }
        }
    }

    static ClientMessage parse(Framer.Frame frame) {
        Fields in = new Fields(frame.body());
        return in.ended(
                switch (frame.type()) {
                    case 'Q' -> new Query(in.text());
                    case 'P' -> new Parse(in.text(), in.text(), in.list(in::int32));
                    case 'B' -> new Bind(in.text(), in.text(), formats(in), in.list(in::value), formats(in));
                    case 'D' -> new Describe(either(in.int8(), 'P', 'S'), in.text());
                    case 'E' -> new Execute(in.text(), in.int32());
                    case 'C' -> new Close(either(in.int8(), 'P', 'S'), in.text());
                    case 'H' -> Signal.FLUSH;
                    case 'S' -> Signal.SYNC;
                    case 'X' -> Signal.TERMINATE;
                    case 'F' -> throw SqlState.FEATURE_NOT_SUPPORTED.because("function calls are not supported");
                    default -> throw SqlState.PROTOCOL_VIOLATION.because("unknown message type " + (int) frame.type());
                });
    }

    private static Formats formats(Fields in) {
        return new Formats(in.list(() -> either(in.int16(), 1, 0)));
    }

    private static boolean either(int code, int yes, int no) {
        if (code != yes && code != no) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message has the unknown code " + code);
        }
        return code == yes;
    }
}
