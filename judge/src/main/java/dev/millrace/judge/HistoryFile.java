package dev.millrace.judge;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reads the NDJSON that judge/README.md describes. A history that is not whole is refused, since it could pass for a sound run. */
public final class HistoryFile {
    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    private final List<StreamRule> streams = new ArrayList<>();
    private final Map<String, Query> queries = new HashMap<>();
    private final List<Request> requests = new ArrayList<>();
    private final List<Fault> faults = new ArrayList<>();

    /** By subscriber and query. */
    private final Map<String, Map<String, Feed>> feeds = new LinkedHashMap<>();

    private long ordinaryMs;

    private HistoryFile() {}

    public static Recording read(Reader text) throws IOException {
        HistoryFile file = new HistoryFile();
        try (MappingIterator<ObjectNode> entries =
                JSON.readerFor(ObjectNode.class).readValues(text)) {
            while (entries.hasNextValue()) {
                file.take(entries.nextValue());
            }
        }
        List<Feed> feeds = file.feeds.values().stream()
                .flatMap(byQuery -> byQuery.values().stream())
                .toList();
        if (file.ordinaryMs == 0 || feeds.isEmpty()) {
            throw new IOException("a history needs a run and a subscriber");
        }
        return new Recording(file.ordinaryMs, file.streams, file.requests, file.faults, feeds);
    }

    private void take(ObjectNode entry) throws IOException {
        String kind = entry.required("kind").asText();
        entry.remove("kind");
        switch (kind) {
            case "run" -> ordinaryMs = number(entry, "ordinary_ms");
            case "stream" -> streams.add(JSON.treeToValue(entry, StreamRule.class));
            case "query" -> addQuery(JSON.treeToValue(entry, Query.class));
            case "request" -> requests.add(JSON.treeToValue(entry, Request.class));
            case "fault" -> faults.add(JSON.treeToValue(entry, Fault.class));
            case "subscriber" -> addSubscriber(entry);
            case "line" -> addLine(find(feeds, entry.required("subscriber")), entry.required("line"));
            default -> throw new IOException("no entry is of the kind " + kind);
        }
    }

    private void addQuery(Query query) throws IOException {
        if (streams.stream().noneMatch(stream -> stream.name().equals(query.stream()))) {
            throw new IOException("no earlier entry describes " + query.stream());
        }
        queries.put(query.name(), query);
    }

    private void addSubscriber(JsonNode entry) throws IOException {
        String name = entry.required("name").asText();
        Map<String, Feed> byQuery = new LinkedHashMap<>();
        for (JsonNode query : entry.required("queries")) {
            byQuery.put(query.asText(), new Feed(name, find(queries, query), number(entry, "after")));
        }
        feeds.put(name, byQuery);
    }

    private static void addLine(Map<String, Feed> byQuery, JsonNode line) throws IOException {
        if (line.has("progress")) {
            long time = number(line, "progress");
            byQuery.values()
                    .forEach(feed ->
                            feed.addProgress(time, line.path("log_progress").asLong(time)));
        } else if (line.has("short")) {
            JsonNode notice = line.required("short");
            for (Feed feed : concerned(byQuery, line)) {
                feed.addNotice(notice.required("cause").asText(), number(notice, "from"), number(notice, "to"));
            }
        } else if (line.has("lost")) {
            JsonNode lost = line.required("lost");
            find(byQuery, line.required("query")).addLoss(number(lost, "from"), number(lost, "to"));
        } else if (line.has("rows")) {
            addRows(find(byQuery, line.required("query")), line);
        } else if (line.has("query")) {
            throw new IOException("a query has ended, which the judge cannot follow: " + line);
        }
    }

    private static List<Feed> concerned(Map<String, Feed> byQuery, JsonNode notice) throws IOException {
        if (notice.has("query")) {
            return List.of(find(byQuery, notice.required("query")));
        }
        List<Feed> named = new ArrayList<>();
        for (JsonNode query : notice.path("queries")) {
            named.add(find(byQuery, query));
        }
        return named.isEmpty() ? List.copyOf(byQuery.values()) : named;
    }

    private static void addRows(Feed feed, JsonNode line) {
        boolean gap = line.path("gap").asBoolean();
        Map<String, Long> counts = new HashMap<>();
        for (JsonNode row : line.required("rows")) {
            if (feed.query.counts()) {
                counts.put(row.required("request").asText(), number(row, "n"));
            } else if (feed.query.form() == Query.Form.SILENCE
                    && row.required("alarm").asText().equals("raised")) {
                feed.addRaise(
                        row.required("sender").asText(),
                        number(row, "at"),
                        gap || row.path("gap").asBoolean());
            }
        }
        feed.addWindow(number(line, "window_end"), gap, counts);
    }

    private static long number(JsonNode entry, String field) {
        return entry.required(field).asLong();
    }

    private static <T> T find(Map<String, T> known, JsonNode name) throws IOException {
        T found = known.get(name.asText());
        if (found == null) {
            throw new IOException("no earlier entry describes " + name);
        }
        return found;
    }
}
