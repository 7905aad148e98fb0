package dev.millrace.server.security;

import java.security.SecureRandom;
import java.util.Base64;

/** Makes the secrets of tokens. */
public final class Secrets {
    /** Lets a person, or a scanner of leaked secrets, tell what one is. */
    private static final String PREFIX = "millrace_";

    private static final int RANDOM_BYTES = 32;

    private Secrets() {}

    public static String next() {
        byte[] bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
