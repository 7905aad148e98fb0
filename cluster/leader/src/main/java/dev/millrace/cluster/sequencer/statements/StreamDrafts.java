package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.statements.Draft.Step;
import dev.millrace.cluster.sequencer.statements.Draft.Written;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Retentions;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import dev.millrace.sql.Statement;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The streams as they would be after a {@link Draft}'s statements so far. */
final class StreamDrafts {
    private final Catalog catalog;
    private final Retentions retentions;
    private final Registry registry;
    private final long time;
    private final Consumer<Step> steps;

    /** Empty for one that the draft drops. */
    private final Map<String, Optional<Written<StreamInfo>>> touched = new HashMap<>();

    private final IdentityHashMap<Schema, Integer> checksums = new IdentityHashMap<>();
    private final int mostEver;
    private int nextId;
    private final Quota declared;
    private final Quota derived;

    StreamDrafts(ClusterView view, Registry registry, long time, Consumer<Step> steps) {
        catalog = view.catalog();
        retentions = view.retentions();
        this.registry = registry;
        this.time = time;
        this.steps = steps;
        nextId = catalog.nextStreamId();
        // Since the third edition, dropped streams count only by their memory, until they are forgotten.
        mostEver = view.follows(Level3.DROPPED_STREAMS_ARE_FORGOTTEN) ? Integer.MAX_VALUE - 1 : Limits.STREAMS_EVER;
        int liveDerived = view.derived().all().size();
        declared = new Quota(
                "streams", Limits.STREAMS, catalog.liveStreams().size() - liveDerived, nextId - catalog.derivedEver());
        derived = new Quota("derived streams", Limits.DERIVED_STREAMS, liveDerived, catalog.derivedEver());
    }

    StreamInfo create(Statement.CreateStream create) {
        Written<StreamInfo> existing = find(create.name());
        if (existing != null) {
            return existing.repeatedBy(
                    create.text(), create.line(), "stream " + create.name().written());
        }
        checkCompanion(create);
        quotaOf(create.schema()).take(create.line(), mostEver);
        StreamInfo stream =
                new StreamInfo(nextId++, create.name(), create.schema(), time, create.retentionMs(), create.priority());
        touched.put(create.name().key(), Optional.of(new Written<>(stream, create.text())));
        steps.accept(new Step(new Change.StreamCreated(stream), create.text()));
        return stream;
    }

    StreamInfo alter(Statement.AlterStream alter) {
        StreamInfo stream = asPlanned(alter.name(), Definition.checksumOf(alter.before()), alter.line());
        if (!alter.after().equals(alter.before())) {
            String text = Objects.requireNonNull(find(alter.name())).text();
            touched.put(alter.name().key(), Optional.of(new Written<>(stream.withSchema(alter.after()), text)));
            steps.accept(new Step(new Change.StreamAltered(stream.id(), alter.after()), ""));
        }
        return stream;
    }

    StreamInfo setRetention(Statement.SetRetention set) {
        StreamInfo stream = live(set.name(), set.line());
        if (stream.schema().isDerived() || stream.schema().isTable()) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_STREAM,
                    set.line(),
                    "no such stream: " + set.name().written());
        }
        if (set.retentionMs() != stream.retentionMs()) {
            String text = Objects.requireNonNull(find(set.name())).text();
            touched.put(set.name().key(), Optional.of(new Written<>(stream.withRetention(set.retentionMs()), text)));
            long outlived = stream.id() < catalog.nextStreamId() ? retentions.outlivedThrough(stream.id()) : 0;
            steps.accept(new Step(new Change.RetentionChanged(stream.id(), set.retentionMs(), outlived), ""));
        }
        return stream;
    }

    void drop(StreamInfo stream) {
        quotaOf(stream.schema()).live--;
        touched.put(stream.name().key(), Optional.empty());
        steps.accept(new Step(new Change.StreamDropped(stream.id()), ""));
    }

    boolean has(Name name) {
        return find(name) != null;
    }

    /** Whether the name's last stream has been dropped. */
    boolean isDropped(Name name) {
        return find(name) == null && (touched.containsKey(name.key()) || catalog.hasDroppedStream(name));
    }

    StreamInfo live(Name name, int line) {
        Written<StreamInfo> stream = find(name);
        if (stream == null) {
            throw Draft.refusal(ErrorCode.UNKNOWN_STREAM, line, "no such stream: " + name.written());
        }
        return stream.definition();
    }

    /** The stream, which must still have the schema that a statement was planned on. If not, it can be planned again. */
    StreamInfo asPlanned(Name name, int schemaChecksum, int line) {
        StreamInfo stream = live(name, line);
        if (checksums.computeIfAbsent(stream.schema(), Definition::checksumOf) != schemaChecksum) {
            throw Draft.refusal(
                    ErrorCode.UNAVAILABLE, line, name.written() + " changed meanwhile; nothing was applied");
        }
        return stream;
    }

    private Quota quotaOf(Schema schema) {
        return schema.isDerived() ? derived : declared;
    }

    private void checkCompanion(Statement.CreateStream create) {
        Name companion = Watermark.companionOf(create.name());
        if (create.schema().watermark() != null && find(companion) != null) {
            throw Draft.refusal(
                    ErrorCode.NAME_IN_USE,
                    create.line(),
                    "this stream's late rows would be read as " + companion.written() + ", which already exists");
        }
        Name owner = Watermark.ownerOf(create.name());
        Written<StreamInfo> owning = owner == null ? null : find(owner);
        if (owning != null && owning.definition().schema().watermark() != null) {
            throw Draft.refusal(
                    ErrorCode.NAME_IN_USE,
                    create.line(),
                    create.name().written() + " stands for the late rows of "
                            + owning.definition().name().written());
        }
    }

    private @Nullable Written<StreamInfo> find(Name name) {
        Optional<Written<StreamInfo>> drafted = touched.get(name.key());
        if (drafted != null) {
            return drafted.orElse(null);
        }
        StreamInfo stream = catalog.stream(name);
        return stream == null ? null : new Written<>(stream, registry.streamText(stream.id()));
    }

    private static final class Quota {
        final String kind;
        final int mostLive;
        int live;
        int ever;

        Quota(String kind, int mostLive, int live, int ever) {
            this.kind = kind;
            this.mostLive = mostLive;
            this.live = live;
            this.ever = ever;
        }

        void take(int line, int mostEver) {
            if (++live > mostLive) {
                throw Draft.refusal(ErrorCode.LIMIT_EXCEEDED, line, "past the limit of " + mostLive + " " + kind);
            }
            if (++ever > mostEver) {
                throw Draft.refusal(
                        ErrorCode.LIMIT_EXCEEDED, line, "past the limit of " + mostEver + " " + kind + " ever created");
            }
        }
    }
}
