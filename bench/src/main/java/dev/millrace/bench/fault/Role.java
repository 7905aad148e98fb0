package dev.millrace.bench.fault;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** What a fault's victim should be doing. */
public enum Role {
    LEADER,
    OWNER,
    /** The node through which the most records have entered. */
    ENTRY,
    /** Every node holds copies, so this picks among those with the fewest other roles. */
    HOLDER,
    RELAY,
    ANY;

    /** The addresses of the nodes that are up and have this role, given the reply to {@code GET /v1/status}. */
    List<String> candidates(String statusJson) {
        List<JsonNode> up = elements(parse(statusJson).path("nodes"))
                .filter(node -> node.path("state").asText().equals("up"))
                .toList();
        Stream<JsonNode> chosen = switch (this) {
            case LEADER, OWNER, RELAY -> up.stream().filter(this::isListed);
            case ENTRY -> withHighest(up, node -> node.path("records_entered").asLong());
            case HOLDER -> withHighest(up, node -> -node.path("roles").size());
            case ANY -> up.stream();
        };
        return chosen.map(node -> node.path("address").asText()).toList();
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static JsonNode parse(String json) {
        try {
            return new ObjectMapper().readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private boolean isListed(JsonNode node) {
        return elements(node.path("roles")).anyMatch(role -> role.asText().equals(label()));
    }

    private static Stream<JsonNode> withHighest(List<JsonNode> nodes, ToLongFunction<JsonNode> score) {
        long highest = nodes.stream().mapToLong(score).max().orElse(0);
        return nodes.stream().filter(node -> score.applyAsLong(node) == highest);
    }

    private static Stream<JsonNode> elements(JsonNode array) {
        return StreamSupport.stream(array.spliterator(), false);
    }
}
