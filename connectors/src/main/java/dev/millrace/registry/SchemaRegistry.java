package dev.millrace.registry;

import dev.millrace.client.transport.Json;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Outage;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads schemas over the HTTP API of Confluent's registry, which others offer too. It uses no proxy, and follows no redirect. */
public final class SchemaRegistry {
    private static final int ANSWER_WITHIN_MS = 10_000;
    private static final int MOST_REPLY_BYTES = 8 << 20;
    private static final int MOST_REFERENCES = 256;
    private static final Pattern NO_SUCH_SCHEMA = Pattern.compile("\"error_code\"\\s*:\\s*4040[123]");

    /**
     * A schema's text.
     *
     * @param type such as AVRO
     * @param references the texts that it needs, by name. Each comes after those that it needs itself
     */
    record Registered(String type, String text, Map<String, String> references) {}

    private record Reply(int status, Bytes body) {}

    private final List<URI> urls;
    private final @Nullable String authorization;
    private int turn;
    private @Nullable String pathOfAKnownSchema;

    /** The settings may have {@code basic.auth.user.info} or {@code bearer.auth.token}, as for Confluent's own client. */
    public SchemaRegistry(List<URI> urls, Properties settings) {
        for (URI url : urls) {
            if (!String.valueOf(url.getScheme()).matches("https?")
                    || url.getRawAuthority() == null
                    || url.getRawAuthority().contains("@")) {
                throw new ConnectorFailure(
                        "a schema registry's URL is http://host:port or https://host:port, perhaps with a path. Give a password as basic.auth.user.info in --settings");
            }
        }
        this.urls = List.copyOf(urls);
        String user = settings.getProperty("basic.auth.user.info");
        String token = settings.getProperty("bearer.auth.token");
        authorization = user != null
                ? "Basic " + Base64.getEncoder().encodeToString(user.getBytes(StandardCharsets.UTF_8))
                : token == null ? null : "Bearer " + token.strip();
    }

    /**
     * Null if the registry says that it has none with this id.
     *
     * @throws Outage if it does not answer. The next call goes to its next URL
     * @throws NoSuchElementException if it says that it lacks one that this refers to
     */
    @Nullable
    Registered find(int id) {
        String path = "/schemas/ids/" + id;
        Reply reply = lookFor(path);
        if (reply == null) {
            return null;
        }
        Map<String, String> references = new LinkedHashMap<>();
        Map<String, Object> schema = withReferences(path, reply, new HashSet<>(), references);
        return new Registered(
                String.valueOf(schema.getOrDefault("schemaType", "AVRO")),
                Json.field(schema, "schema", String.class),
                references);
    }

    /** Null only if every URL says that there is none. One of them may be behind the others. */
    private @Nullable Reply lookFor(String path) {
        Reply reply = ask(path);
        int first = turn;
        for (int other = 1; other < urls.size() && reply == null; other++) {
            turn = (first + other) % urls.size();
            reply = ask(path);
        }
        return reply;
    }

    private @Nullable Reply ask(String path) {
        Reply reply = get(path);
        if (reply.status != HttpURLConnection.HTTP_NOT_FOUND || !isTheRegistrysOwn(reply)) {
            return reply;
        }
        Reply again = get(path); // It may have come back just now.
        return again.status == HttpURLConnection.HTTP_NOT_FOUND ? null : again;
    }

    /** A wrong URL gets 404 too, and so may a proxy whose registry is down. Neither must have sound messages rejected. */
    private boolean isTheRegistrysOwn(Reply notFound) {
        if (NO_SUCH_SCHEMA
                .matcher(new String(notFound.body.toArray(), StandardCharsets.UTF_8))
                .find()) {
            return true;
        } else if (pathOfAKnownSchema != null && get(pathOfAKnownSchema).status != HttpURLConnection.HTTP_OK) {
            throw moveOn("it no longer gives a schema that it had");
        }
        return pathOfAKnownSchema != null;
    }

    private Outage moveOn(String cause) {
        URI failed = urls.get(turn);
        turn = (turn + 1) % urls.size();
        return new Outage("the schema registry at " + failed + " failed: " + cause);
    }

    private Map<String, Object> withReferences(String path, Reply reply, Set<String> asked, Map<String, String> texts) {
        Map<String, Object> schema = schemaIn(path, reply);
        pathOfAKnownSchema = path;
        for (Map<?, ?> reference : schema.get("references") == null
                ? List.<Map<?, ?>>of()
                : Json.<Map<?, ?>>objects(schema, "references", each -> each)) {
            String name = Json.field(reference, "name", String.class);
            if (asked.size() > MOST_REFERENCES) {
                throw new ConnectorFailure("a schema in the registry refers to over " + MOST_REFERENCES + " others");
            } else if (asked.add(name)) {
                String subject =
                        URLEncoder.encode(Json.field(reference, "subject", String.class), StandardCharsets.UTF_8);
                String next = "/subjects/" + subject.replace("+", "%20") + "/versions/"
                        + Json.field(reference, "version", Long.class) + "?deleted=true";
                Reply found = lookFor(next);
                if (found == null) {
                    throw new NoSuchElementException("the registry lacks " + name + ", which it refers to");
                }
                texts.put(name, Json.field(withReferences(next, found, asked, texts), "schema", String.class));
            }
        }
        return schema;
    }

    private static Map<String, Object> schemaIn(String path, Reply reply) {
        String advice = "; check its URL, and basic.auth.user.info or bearer.auth.token in --settings";
        if (reply.status != HttpURLConnection.HTTP_OK) {
            throw new ConnectorFailure("the schema registry answered " + reply.status + " for " + path + advice);
        }
        try {
            Map<String, Object> schema = Json.parseObject(reply.body);
            Json.field(schema, "schema", String.class);
            return schema;
        } catch (MillraceException malformed) {
            throw new ConnectorFailure("the schema registry's answer for " + path + " has no schema" + advice);
        }
    }

    private Reply get(String path) {
        URI url = urls.get(turn);
        try {
            HttpURLConnection call =
                    (HttpURLConnection) URI.create(url.toString().replaceAll("/+$", "") + path)
                            .toURL()
                            .openConnection(Proxy.NO_PROXY);
            call.setInstanceFollowRedirects(false);
            call.setConnectTimeout(ANSWER_WITHIN_MS);
            call.setReadTimeout(ANSWER_WITHIN_MS);
            call.setRequestProperty("Accept", "application/vnd.schemaregistry.v1+json, application/json");
            if (authorization != null) {
                call.setRequestProperty("Authorization", authorization);
            }
            int status = call.getResponseCode();
            try (InputStream body = status < 400 ? call.getInputStream() : call.getErrorStream()) {
                if (status >= 500 || status == 408 || status == 429) {
                    throw new IOException("it answered " + status);
                }
                byte[] bytes = body == null ? new byte[0] : body.readNBytes(MOST_REPLY_BYTES);
                if (bytes.length < Math.min(MOST_REPLY_BYTES, call.getContentLengthLong())) {
                    throw new IOException("its answer was cut short");
                }
                return new Reply(status, Bytes.of(bytes));
            }
        } catch (IOException failure) {
            throw moveOn(Outage.causeOf(failure));
        }
    }
}
