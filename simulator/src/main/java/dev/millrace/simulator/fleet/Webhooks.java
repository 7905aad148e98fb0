package dev.millrace.simulator.fleet;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.millrace.cluster.sinks.Receivers;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.world.World;
import dev.millrace.sql.plan.SinkTarget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The servers that sinks post to. They keep all that arrives, whatever they answer. */
public final class Webhooks {
    public enum Answer {
        TAKES,
        REFUSES,
        /** It takes the post, and the node hears nothing until it gives up. */
        HANGS
    }

    /** The elements are those of the body's array. */
    public record Post(
            String node,
            SinkTarget target,
            String key,
            Bytes body,
            List<Map<String, @Nullable Object>> elements,
            Answer answer,
            long at) {}

    private static final int OK = 200;
    private static final long TIMEOUT_MS = 10_000;
    private static final JsonFactory JSON = new JsonFactory();

    private final World world;
    private final Map<String, List<Post>> postsByUrl = new HashMap<>();
    private BiFunction<String, String, Answer> answers = (node, url) -> Answer.TAKES;
    private Predicate<List<Map<String, @Nullable Object>>> refuses = elements -> false;

    private @Nullable Supplier<String> alerts;
    private @Nullable Supplier<String> status;
    private long listMs;
    private int listStatus = OK;
    private long answerMs = 3;

    Webhooks(World world) {
        this.world = world;
    }

    /** The rule is given the node's address and the URL. */
    public void answerWith(BiFunction<String, String, Answer> rule) {
        answers = rule;
    }

    /** It goes before that rule, and is given a body's elements. */
    public void refuseWhen(Predicate<List<Map<String, @Nullable Object>>> rule) {
        refuses = rule;
    }

    public void answerAfter(long ms) {
        answerMs = ms;
    }

    /** In order of arrival. The list grows. */
    public List<Post> postsTo(String url) {
        return postsByUrl.computeIfAbsent(url, unused -> new ArrayList<>());
    }

    /** They then answer as Alertmanager does when it is asked what fires. */
    public void listAlertsWith(Supplier<String> json, long afterMs) {
        listMs = afterMs;
        alerts = json;
    }

    /** With any status but 200, they give no list. */
    public void answerListsWith(int code) {
        listStatus = code;
    }

    /** And when it is asked for its status. */
    public void giveStatusWith(Supplier<String> json) {
        status = json;
    }

    Receivers from(String node) {
        return new Receivers() {
            @Override
            public CompletableFuture<Optional<String>> post(SinkTarget target, String key, Bytes body) {
                return take(node, target, key, body);
            }

            @Override
            public CompletableFuture<Integer> listAlerts(SinkTarget target, String filter, Consumer<byte[]> reader) {
                int code = alerts == null ? NOT_FOUND : listStatus;
                return answer(code == OK ? alerts : null, reader).thenApply(read -> code);
            }

            @Override
            public CompletableFuture<?> readStatus(SinkTarget target, Consumer<byte[]> reader) {
                return answer(status, reader);
            }
        };
    }

    private CompletableFuture<?> answer(@Nullable Supplier<String> json, Consumer<byte[]> reader) {
        if (json == null) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<byte[]> reply = new CompletableFuture<>();
        world.after(listMs, () -> reply.complete(json.get().getBytes(StandardCharsets.UTF_8)));
        return reply.thenAccept(reader).handle((read, refusal) -> true);
    }

    private CompletableFuture<Optional<String>> take(String node, SinkTarget target, String key, Bytes body) {
        CompletableFuture<Optional<String>> reply = new CompletableFuture<>();
        List<Map<String, @Nullable Object>> elements = elementsOf(body);
        Answer answer = refuses.test(elements) ? Answer.REFUSES : answers.apply(node, target.address());
        postsTo(target.address()).add(new Post(node, target, key, body, elements, answer, world.wallMs()));
        world.after(
                answer == Answer.HANGS ? TIMEOUT_MS : answerMs,
                () -> reply.complete(
                        answer == Answer.TAKES
                                ? Optional.empty()
                                : Optional.of("its receiver " + answer.name().toLowerCase(Locale.ROOT))));
        return reply;
    }

    /** The objects of an array that a body has. */
    @SuppressWarnings("unchecked")
    public static List<Map<String, @Nullable Object>> objectsIn(@Nullable Object array) {
        return (List<Map<String, @Nullable Object>>) Objects.requireNonNull(array);
    }

    private static List<Map<String, @Nullable Object>> elementsOf(Bytes body) {
        try (JsonParser in = JSON.createParser(body.toArray())) {
            in.nextToken();
            return objectsIn(read(in));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable Object read(JsonParser in) throws IOException {
        if (in.isExpectedStartArrayToken()) {
            List<@Nullable Object> array = new ArrayList<>();
            while (in.nextToken() != JsonToken.END_ARRAY) {
                array.add(read(in));
            }
            return array;
        } else if (in.isExpectedStartObjectToken()) {
            Map<String, @Nullable Object> object = new LinkedHashMap<>();
            for (String field = in.nextFieldName(); field != null; field = in.nextFieldName()) {
                in.nextToken();
                object.put(field, read(in));
            }
            return object;
        }
        return switch (in.currentToken()) {
            case VALUE_NUMBER_INT -> in.getLongValue();
            case VALUE_NUMBER_FLOAT -> in.getDoubleValue();
            case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
            default -> in.getValueAsString();
        };
    }
}
