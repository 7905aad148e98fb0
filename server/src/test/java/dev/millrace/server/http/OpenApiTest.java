package dev.millrace.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.millrace.cluster.view.Role;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** Holds {@code docs/openapi.yaml} to the server's table of routes. */
class OpenApiTest {
    private final JsonNode api = new YAMLMapper().readTree(new File("../docs/openapi.yaml"));

    OpenApiTest() throws IOException {}

    @Test
    void itListsExactlyTheServersRoutesWithTheirRoles() {
        List<String> described = new ArrayList<>();
        api.get("paths")
                .properties()
                .forEach(path -> path.getValue().properties().forEach(operation -> {
                    List<String> roles = operation
                            .getValue()
                            .path("x-roles")
                            .valueStream()
                            .map(JsonNode::asText)
                            .toList();
                    described.add(operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey() + " " + roles);
                }));
        assertThat(described)
                .containsExactlyInAnyOrderElementsOf(Endpoints.ROUTES.stream()
                        .map(route -> route.method() + " " + route.path() + " "
                                + route.roles().stream().map(Role::wireName).toList())
                        .toList());
    }

    @Test
    void eachOperationDescribesItsPathItsRepliesAndWhetherItNeedsAToken() {
        for (Route route : Endpoints.ROUTES) {
            JsonNode operation = api.get("paths")
                    .path(route.path())
                    .path(route.method().name().toLowerCase(Locale.ROOT));
            assertThat(operation.path("summary").asText()).as(route.path()).isNotEmpty();
            assertThat(operation.path("responses").has("default"))
                    .as(route.path())
                    .isTrue();
            assertThat(operation.has("security"))
                    .as(route.path())
                    .isEqualTo(route.roles().isEmpty());
            assertThat(operation
                            .path("parameters")
                            .valueStream()
                            .map(this::resolve)
                            .filter(parameter -> parameter.path("in").asText().equals("path"))
                            .map(parameter -> "{" + parameter.get("name").asText() + "}"))
                    .containsExactlyElementsOf(route.parts().stream()
                            .filter(part -> part.startsWith("{"))
                            .toList());
        }
    }

    @Test
    void everyReferenceLeadsSomewhere() {
        assertThat(api.findParents("$ref"))
                .isNotEmpty()
                .noneMatch(node -> resolve(node).isMissingNode());
    }

    private JsonNode resolve(JsonNode node) {
        return node.has("$ref") ? api.at(node.get("$ref").asText().substring(1)) : node;
    }
}
