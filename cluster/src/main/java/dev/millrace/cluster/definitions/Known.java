package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.plan.ResultSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a request is compiled against. Make it on the loop; it may then be read on any thread. */
final class Known {
    private final Map<String, Schema> streams = new HashMap<>();
    private final Catalog catalog;
    private final long queryVersion;
    private boolean readStreams;
    private boolean readQueries;

    Known(Catalog catalog) {
        this.catalog = catalog;
        queryVersion = catalog.queryVersion();
        catalog.liveStreams().stream()
                .filter(stream -> !stream.schema().isDerived())
                .forEach(stream -> streams.put(stream.name().key(), stream.schema()));
    }

    @Nullable
    Schema stream(Name name) {
        readStreams = true;
        return streams.get(name.key());
    }

    /** There are too many queries to copy, so this sees later changes. The sequencer checks whatever was planned on it. */
    @Nullable
    ResultSchema results(Name name) {
        readQueries = true;
        List<QueryInfo> lives = catalog.lives(name);
        QueryInfo newest = lives.isEmpty() ? null : lives.get(lives.size() - 1);
        return newest == null || (newest.isDropped() && newest.ending() == QueryInfo.Ending.DROPPED)
                ? null
                : ResultSchema.of(newest.registration().wholePlan(), newest.columnNames());
    }

    boolean wasRead() {
        return readStreams || readQueries;
    }

    boolean isStillSo(Catalog now) {
        return new Known(now).streams.equals(streams)
                && (!readQueries || (now.equals(catalog) && now.queryVersion() == queryVersion));
    }
}
