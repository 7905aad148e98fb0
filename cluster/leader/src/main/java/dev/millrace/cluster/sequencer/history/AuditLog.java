package dev.millrace.cluster.sequencer.history;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.rules.Level6;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Who changed what, as part of the voters' replicated state. When that is full, the commonest action of one user gives up its oldest entry,
 * so rare deeds stay for good. No entry leaves before it has been {@linkplain FiledPages filed} in the log, where only time removes it.
 */
public final class AuditLog {
    private static final int PAGE_CHARS = 256 << 10;

    /**
     * Where the entries from some number on begin.
     *
     * @param filedInTick if it is not 0, they are in that tick
     */
    public record Page(List<AuditEntry> entries, long filedInTick) {}

    /** One that is internal is only a means to another, of the same request. */
    private record Deed(String action, String subject, boolean isInternal) {
        Deed(String action, String subject) {
            this(action, subject, false);
        }

        Deed(String action, Name subject) {
            this(action, subject.written(), subject.isInternal());
        }
    }

    private static final class Share {
        final ArrayDeque<AuditEntry> entries = new ArrayDeque<>();
        long chars;
    }

    private final NavigableMap<Long, AuditEntry> entries = new TreeMap<>();
    private final Map<String, Share> shares = new TreeMap<>();
    private final FiledPages filed = new FiledPages();
    private long chars;

    /** The view must have taken the changes. */
    public void add(Caller caller, List<Change> changes, ClusterView view) {
        if (!caller.isNamed()) {
            return;
        }
        Map<String, Set<String>> subjectsByAction = new LinkedHashMap<>();
        for (Change change : changes) {
            // These come only with the statement or order that causes them, which has its own entry.
            if (change instanceof Change.TableChanged
                    || change instanceof Change.QueryHandedOver
                    || change instanceof Change.StreamDerived
                    || change instanceof Change.DerivedMoved
                    || change instanceof Change.DeclaredLost
                    || change instanceof Change.LossAcceptedAt
                    || change instanceof Change.WatermarkMoved) {
                continue;
            }
            Deed deed = describe(change, view);
            // Earlier editions gave these numbers, which a replay must give again.
            if (deed.isInternal() && view.follows(Level6.THE_AUDIT_OMITS_INTERNAL_NAMES)) {
                continue;
            }
            subjectsByAction
                    .computeIfAbsent(deed.action(), action -> new LinkedHashSet<>())
                    .add(deed.subject());
        }
        subjectsByAction.forEach((action, subjects) -> append(new AuditEntry(
                nextNumber(), view.time(), caller.user(), caller.token(), action, List.copyOf(subjects))));
    }

    public void add(Submission.Unconfirmed word, long time) {
        Caller caller = word.caller();
        append(new AuditEntry(
                nextNumber(), time, caller.user(), caller.token(), word.action(), List.of(word.subject())));
    }

    /** The lost ticks may have given out numbers, though fewer than there are milliseconds. */
    public void addLostEnd(long since, long time) {
        List<String> subjects = List.of("since " + Instant.ofEpochMilli(since));
        append(new AuditEntry(Math.max(nextNumber(), time), time, "", "", "end_of_log_lost", subjects));
    }

    /** Some of the entries from this number on, or the tick that has them. There is neither only at the end. */
    public Page page(long from) {
        FiledPages.Place place = filed.firstReaching(from);
        List<AuditEntry> before =
                pageOf(entries.subMap(from, Math.max(from, place == null ? Long.MAX_VALUE : place.first()))
                        .values());
        return new Page(before, place == null || !before.isEmpty() ? 0 : place.tickIndex());
    }

    /** Some of the entries from this number on, of those that the tick filed. */
    public static List<AuditEntry> pageIn(Tick tick, long from) {
        return pageOf(FiledPages.entriesIn(tick).stream()
                .filter(entry -> entry.number() >= from)
                .toList());
    }

    /** Call it once in each tick. A large tick holds up every node, so it files one page at most unless the record is far too full. */
    public void makeRoom(ClusterView view, Consumer<Change> make) {
        if (chars <= Limits.AUDIT_CHARS || !view.follows(Level7.AUDIT_ENTRIES_ARE_FILED)) {
            return;
        }
        List<AuditEntry> filing = new ArrayList<>();
        long unfiledFrom = filed.unfiledFrom();
        for (Share share = fullestShare(); share != null; share = fullestShare()) {
            if (share.entries.element().number() < unfiledFrom) {
                forgetOldestOf(share);
            } else if (filing.isEmpty() || chars > 2L * Limits.AUDIT_CHARS) {
                filing.addAll(pageOf(entries.tailMap(unfiledFrom).values()));
                unfiledFrom = filing.get(filing.size() - 1).number() + 1;
            } else {
                break;
            }
        }
        if (!filing.isEmpty()) {
            make.accept(filed.file(filing, view));
        }
    }

    public FiledPages filed() {
        return filed;
    }

    public List<AuditEntry> snapshot() {
        return List.copyOf(entries.values());
    }

    public void restore(List<AuditEntry> saved, List<FiledPages.Place> places) {
        entries.clear();
        shares.clear();
        chars = 0;
        saved.forEach(this::append);
        filed.restore(places);
    }

    private long nextNumber() {
        return entries.isEmpty() ? 0 : entries.lastKey() + 1;
    }

    /** Null if there is room. The newest entry stays, since the numbers go on from it. */
    private @Nullable Share fullestShare() {
        AuditEntry newest = entries.lastEntry().getValue();
        return chars - newest.chars() <= Limits.AUDIT_CHARS
                ? null
                : shares.values().stream()
                        .filter(share -> share.entries.element().number() < newest.number())
                        .max(Comparator.comparingLong(share -> share.chars))
                        .orElseThrow();
    }

    private static List<AuditEntry> pageOf(Collection<AuditEntry> candidates) {
        List<AuditEntry> page = new ArrayList<>();
        long pageChars = 0;
        for (AuditEntry entry : candidates) {
            if (pageChars >= PAGE_CHARS) {
                break;
            }
            page.add(entry);
            pageChars += entry.chars();
        }
        return page;
    }

    private void append(AuditEntry entry) {
        Share share = shares.computeIfAbsent(shareOf(entry), key -> new Share());
        share.entries.add(entry);
        share.chars += entry.chars();
        entries.put(entry.number(), entry);
        chars += entry.chars();
    }

    private void forgetOldestOf(Share share) {
        AuditEntry oldest = share.entries.remove();
        share.chars -= oldest.chars();
        entries.remove(oldest.number());
        chars -= oldest.chars();
        if (share.entries.isEmpty()) {
            shares.remove(shareOf(oldest));
        }
    }

    private static String shareOf(AuditEntry entry) {
        return entry.action() + " " + entry.user();
    }

    private static Deed describe(Change change, ClusterView view) {
        if (change instanceof Change.StreamCreated created) {
            return new Deed("create_stream", created.stream().name());
        } else if (change instanceof Change.StreamAltered altered) {
            return new Deed(
                    "alter_stream", view.catalog().stream(altered.streamId()).name());
        } else if (change instanceof Change.RetentionChanged changed) {
            return new Deed(
                    "alter_stream", view.catalog().stream(changed.streamId()).name());
        } else if (change instanceof Change.StreamDropped dropped) {
            return new Deed(
                    "drop_stream", view.catalog().stream(dropped.streamId()).name());
        } else if (change instanceof Change.RowsReplaced replaced) {
            return new Deed(
                    "replace_rows", view.catalog().stream(replaced.tableId()).name());
        } else if (change instanceof Change.RowsWritten written) {
            return new Deed(
                    "write_rows", view.catalog().stream(written.tableId()).name());
        } else if (change instanceof Change.QueryCreated created) {
            return new Deed(
                    created.query().isUnderstudy() ? "replace_query" : "create_query",
                    created.query().name());
        } else if (change instanceof Change.QueryDropped dropped) {
            QueryInfo query = Objects.requireNonNull(view.catalog().query(dropped.queryId()));
            return new Deed(query.isUnderstudy() ? "replace_query" : "drop_query", query.name());
        } else if (change instanceof Change.RuleReplaced rule) {
            return new Deed(
                    "replace_query",
                    Objects.requireNonNull(view.catalog().query(rule.queryId())).name());
        } else if (change instanceof Change.AlarmHandled handled) {
            return new Deed(handled.action().kind().name().toLowerCase(Locale.ROOT) + "_alarm", handled.statement());
        } else if (change instanceof Change.ResultsPurged purged) {
            return new Deed(
                    "purge_query",
                    Objects.requireNonNull(view.catalog().query(purged.queryId()))
                            .name());
        } else if (change instanceof Change.SinkDefined defined) {
            return new Deed("create_sink", defined.sink().name());
        } else if (change instanceof Change.SinkPaused paused) {
            return new Deed(paused.paused() ? "pause_sink" : "resume_sink", paused.sink());
        } else if (change instanceof Change.SinkDropped dropped) {
            return new Deed("drop_sink", dropped.sink());
        } else if (change instanceof Change.OwnerChanged gift
                && gift.owner() != null
                && gift.owner().wasGiven()) {
            return new Deed(
                    "change_owner",
                    gift.queryKeys().get(0) + " to " + gift.owner().name());
        } else if (change instanceof Change.TeamChanged team) {
            return new Deed("change_team", team.user() + (team.joins() ? " joins " : " leaves ") + team.team());
        } else if (change instanceof Change.QueriesLimited limit) {
            return new Deed("limit_queries", limit.owner() + " to " + Objects.toString(limit.most(), "any number"));
        } else if (change instanceof Change.TokenChanged changed) {
            return new Deed(
                    changed.token().isLive() ? "create_token" : "revoke_token",
                    changed.token().name());
        } else if (change instanceof Change.MemberChanged changed) {
            return new Deed(
                    actionOf(changed.member().standing()), changed.member().address());
        } else if (change instanceof Change.EditionBegun begun) {
            return new Deed("finalize_upgrade", "level " + begun.edition().level());
        } else if (change instanceof Change.LossAccepted accepted) {
            return new Deed("accept_loss", "through tick " + accepted.throughTick());
        }
        return new Deed("other", change.getClass().getSimpleName(), true);
    }

    private static String actionOf(Member.Standing standing) {
        return switch (standing) {
            case ACTIVE -> "activate_node";
            case DRAINING -> "drain_node";
            case LOST, LOST_WHILE_DRAINING -> "declare_node_lost";
            case RESERVE -> "reserve_node";
        };
    }
}
