package dev.millrace.mqtt;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;

/**
 * As a broker sent it. Until it is acknowledged, the broker sends it again on each new connection, unless its QoS is 0.
 *
 * @param packetId from 1, or less at QoS 0
 * @param isResent whether the broker says that it may have sent it before
 * @param isRetained whether it is an older one, which a subscription has brought
 */
@SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
record Message(String topic, byte[] payload, int packetId, boolean isResent, boolean isRetained) {
    static final int MOST_ID = 0xFFFF;
    private static final int BYTES_EACH = 200;

    static int idIn(long fingerprint) {
        return (int) (fingerprint & MOST_ID);
    }

    static long contentIn(long fingerprint) {
        return fingerprint >>> Short.SIZE;
    }

    static long[] fingerprintsOf(List<Message> messages) {
        return messages.stream().mapToLong(Message::fingerprint).toArray();
    }

    /** Whether the other way round is shorter. */
    static boolean isBackwards(int steps) {
        return steps > MOST_ID / 2;
    }

    /** How many ids a broker that counts upwards gives out after one, until it has given the other. */
    static int stepsBetween(int id, int laterId) {
        return Math.floorMod(laterId - id - 1, MOST_ID) + 1;
    }

    boolean isKeptByBroker() {
        return packetId > 0;
    }

    int bytes() {
        return BYTES_EACH + topic.length() + payload.length;
    }

    long contentHash() {
        return Hashing.xxh3_64().hashBytesToLong(payload)
                + 31 * Hashing.xxh3_64().hashCharsToLong(topic);
    }

    /** Its packet id, and a hash of its topic and payload. It is the same when the message is resent. */
    long fingerprint() {
        return contentHash() << Short.SIZE | packetId;
    }
}
