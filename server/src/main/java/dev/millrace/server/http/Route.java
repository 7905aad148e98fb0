package dev.millrace.server.http;

import dev.millrace.cluster.view.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One row of the server's table of endpoints.
 *
 * @param path as in the OpenAPI file, where a part in braces stands for any one name
 * @param roles any one of them will do. With none, no token is needed, and the handler gets no session
 * @param handler checks all that the head allows, so that a bad request is refused before its body is read
 */
record Route(HttpMethod method, String path, List<String> parts, List<Role> roles, Function<Request, Call> handler) {
    static Route get(String path, Function<Request, Call> handler, Role... roles) {
        return of(HttpMethod.GET, path, handler, roles);
    }

    static Route post(String path, Function<Request, Call> handler, Role... roles) {
        return of(HttpMethod.POST, path, handler, roles);
    }

    static Route of(HttpMethod method, String path, Function<Request, Call> handler, Role... roles) {
        return new Route(method, path, List.of(split(path)), List.of(roles), handler);
    }

    static String[] split(String path) {
        return path.split("/", -1);
    }

    /** The names that stand in the braces, or null if the request is for another route. */
    @Nullable
    List<String> match(HttpMethod requested, String[] rawParts) {
        if (!method.equals(requested) || rawParts.length != parts.size()) {
            return null;
        }
        List<String> names = new ArrayList<>(1);
        for (int index = 0; index < rawParts.length; index++) {
            if (parts.get(index).startsWith("{") && !rawParts[index].isEmpty()) {
                names.add(rawParts[index]);
            } else if (!parts.get(index).equals(rawParts[index])) {
                return null;
            }
        }
        names.replaceAll(Requests::pathPart);
        return names;
    }
}
