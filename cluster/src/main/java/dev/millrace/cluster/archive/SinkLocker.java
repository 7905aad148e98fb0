package dev.millrace.cluster.archive;

import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.plan.SinkTarget;
import java.util.Base64;
import java.util.Optional;

/**
 * Encrypts sinks' secrets with a key that is kept apart from the archive. A locked target is the one that a listing shows, with the whole
 * one's cipher text as its URL's fragment, which no sink can have otherwise.
 */
public interface SinkLocker {
    /** Empty if there is no key, and none can be made. */
    byte[] encrypt(byte[] plain);

    /** Empty unless it has the key. */
    Optional<byte[]> decrypt(byte[] cipherText);

    default SinkTarget lock(SinkTarget target) {
        SinkTarget shown = target.withoutSecrets();
        if (shown.equals(target)) {
            return target;
        }
        byte[] cipherText = encrypt(Codec.of(SinkTarget.class).encode(target).toArray());
        return new SinkTarget(
                shown.format(),
                shown.url() + "#" + Base64.getEncoder().encodeToString(cipherText),
                shown.authorization());
    }

    /** Empty if it was locked with another key. */
    default Optional<SinkTarget> unlock(SinkTarget target) {
        int mark = target.url().indexOf('#');
        return mark < 0
                ? Optional.of(target)
                : decrypt(Base64.getDecoder().decode(target.url().substring(mark + 1)))
                        .map(plain -> Codec.of(SinkTarget.class).decode(Bytes.of(plain)));
    }

    /** Without the key, it is one that waits for its secrets. */
    default SinkTarget unlockOrHide(SinkTarget target) {
        return unlock(target)
                .orElseGet(
                        () -> new SinkTarget(target.format(), target.url().split("#", 2)[0], target.authorization()));
    }
}
