package dev.millrace.server.postgres.wire;

import java.util.LinkedHashMap;
import java.util.Map;

/** What a client sends before it is admitted. */
public sealed interface Opening {
    /** Stands where a startup message has its major version. */
    int REQUEST_MARK = 1234;

    record Cancel(int processId, int secret) implements Opening {}

    /** Asks for TLS, or else for GSSAPI. */
    record Encrypt(boolean tls) implements Opening {}

    record Startup(int minorVersion, Map<String, String> parameters) implements Opening {}

    record Password(String secret) implements Opening {}

    static Opening parse(Framer.Frame frame) {
        Fields in = new Fields(frame.body());
        if (frame.type() == 'p') {
            return in.ended(new Password(in.text()));
        } else if (frame.type() != Framer.Frame.OPENING) {
            throw SqlState.PROTOCOL_VIOLATION.because("expected a password");
        }
        int major = in.int16();
        int minor = in.int16();
        if (major == REQUEST_MARK && minor == 5678) {
            return in.ended(new Cancel(in.int32(), in.int32()));
        } else if (major == REQUEST_MARK && (minor == 5679 || minor == 5680)) {
            return in.ended(new Encrypt(minor == 5679));
        } else if (major != 3) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because("this node speaks protocol 3.0, not " + major + "." + minor);
        }
        Map<String, String> parameters = new LinkedHashMap<>();
        for (String name = in.text(); !name.isEmpty(); name = in.text()) {
            parameters.put(name, in.text());
        }
        return in.ended(new Startup(minor, parameters));
    }
}
