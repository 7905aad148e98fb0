package dev.millrace.records;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** What makes a request safe to send again. Only records may have a condition. */
public record ProducerNumber(
        String producerId, long sequence, @Nullable Condition condition) {
    /** No user's name holds it, so no id of one user's can equal an id of another's. */
    private static final char AFTER_USER = '\n';

    private static final String OF_POINTS = " (line protocol)";

    public ProducerNumber(String producerId, long sequence) {
        this(producerId, sequence, null);
    }

    /** The same number, among a user's own ids. */
    public ProducerNumber ofUser(String user) {
        return new ProducerNumber(user + AFTER_USER + producerId, sequence, condition);
    }

    /**
     * For one stream's part of a body of line protocol that has this number. Each part is a request, so each stream has an id of its own. Before
     * level 10, such a number is ignored.
     */
    public ProducerNumber forPoints(Name stream, Condition.SeriesPoints points, long bodyDigest) {
        return new ProducerNumber(
                producerId + " to " + stream.key() + OF_POINTS, sequence, points.withBodyDigest(bodyDigest));
    }

    /** Null unless this is such a number. */
    public Condition.@Nullable SeriesPoints numberedPoints() {
        Condition bare = condition instanceof Condition.StampedPoints stamped ? stamped.points() : condition;
        return bare instanceof Condition.SeriesPoints points && producerId.endsWith(OF_POINTS) ? points : null;
    }

    /** Whether a repeat is known by its sequence number. Otherwise its condition decides, and the id may be no client's. */
    public boolean goesByNumber() {
        return condition == null
                || condition instanceof Condition.Move
                || condition instanceof Condition.After
                || (condition instanceof Condition.Stated stated && stated.isNumbered());
    }

    /** The number that its request must follow into the log. */
    public OptionalLong after() {
        return condition instanceof Condition.After after ? OptionalLong.of(after.sequence()) : OptionalLong.empty();
    }

    /** Only for a number that has an {@link #after}. */
    public MillraceException outOfOrder() {
        return new MillraceException(
                ErrorCode.OUT_OF_ORDER,
                "Producer-Seq " + sequence + " of producer " + givenId() + " follows " + after().orElseThrow()
                        + ", which is not known to be in the log; nothing was applied");
    }

    /** Whether its request only asks or states something. */
    public boolean bringsNoRows() {
        return condition instanceof Condition.Ask
                || condition instanceof Condition.AskNext
                || condition instanceof Condition.Lost
                || (condition instanceof Condition.Stated stated && !stated.isNumbered());
    }

    /** Whether its request says that the producer has sent all its rows. */
    public boolean statesEnd() {
        Condition rest = condition instanceof Condition.After after ? after.rest() : condition;
        return rest instanceof Condition.Stated stated && stated.through().isEnd();
    }

    /** Null unless its request is a piece of a derived stream. */
    public Condition.@Nullable Derived piece() {
        if (condition instanceof Condition.WeaklyMarked marked) {
            return marked.piece();
        }
        return condition instanceof Condition.Derived piece ? piece : null;
    }

    /** Stands for an id, or a client's address, where many are kept. */
    public static long hashOf(String name) {
        return Hashing.xxh3_64().hashCharsToLong(name);
    }

    /** The id as its client wrote it. */
    public String givenId() {
        return producerId.substring(producerId.indexOf(AFTER_USER) + 1);
    }

    /** Empty if the id is no user's. */
    public static String userOf(String producerId) {
        return producerId.substring(0, Math.max(0, producerId.indexOf(AFTER_USER)));
    }
}
