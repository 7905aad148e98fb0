package dev.millrace.cluster.view;

import dev.millrace.records.ColumnType;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Name;
import dev.millrace.records.wire.Bytes;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an APPLY has found to do. Ordinary statements follow it and do that, provided that what it found is still so.
 *
 * @param readAt the time of the tick whose catalog it was compared with
 */
public record ApplyPlan(long readAt, boolean isDryRun, List<Item> items, int unchanged) {
    /** A dry run is judged as any request is. If it passes, it ends with this. From the eighth edition, a short one gives its results instead. */
    public static final Outcome.Refused DRY_RUN_PASSED =
            new Outcome.Refused(ErrorCode.BAD_REQUEST, "this was a dry run");

    public static final Outcome.Refused OUTDATED =
            new Outcome.Refused(ErrorCode.UNAVAILABLE, "others are changing the same definitions; nothing was applied");

    /** Stored by position, so new ones go last. */
    public enum Action {
        CREATED,
        CHANGED,
        DROPPED;

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Only one about a query or an alarm says what was found. */
    public record Item(
            Action action,
            String kind,
            Name name,
            @Nullable String note,
            @Nullable Found found) {}

    /** What a query's name stood for. */
    public record Found(
            long startsAt, int textChecksum, @Nullable String owner) {
        public static final Found NOTHING = new Found(0, 0, null);

        public static Found of(QueryInfo newest, String text, Owners owners) {
            int checksum = Bytes.of(text.getBytes(StandardCharsets.UTF_8)).checksum();
            return new Found(
                    newest.startsAt(), checksum, owners.of(newest.name().key()));
        }
    }

    /** A row for each item, and their counts as its notice. */
    public StatementResult report() {
        Listing.Builder listing = new Listing.Builder().columns(ColumnType.VARCHAR, "action", "kind", "name", "note");
        items.forEach(item -> listing.add(item.action.word(), item.kind, item.name.written(), item.note));
        String counts = Stream.of(Action.values())
                .map(action ->
                        items.stream().filter(item -> item.action == action).count() + " " + action.word())
                .collect(Collectors.joining(", "));
        return StatementResult.of(listing.build())
                .withNotice(counts + ", " + unchanged + " the same"
                        + (isDryRun ? " (a dry run: nothing was applied)" : ""));
    }
}
