package dev.millrace.cluster.routing;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.ServiceLoader;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The routing rules, by the names that {@code --router} takes. */
public final class Routers {
    public static final String DEFAULT = "default";

    /** Rules that exist only for comparison, and so come from another module. */
    public interface Rivals {
        @Nullable
        Function<Router.Context, Router> named(String name);

        /** For a message. */
        String names();
    }

    private Routers() {}

    /** Gives what makes the rule for a node. */
    public static Function<Router.Context, Router> named(String name) {
        if (name.equals(DEFAULT)) {
            return HomeRouter::new;
        }
        StringBuilder known = new StringBuilder(DEFAULT);
        for (Rivals rivals : ServiceLoader.load(Rivals.class, Routers.class.getClassLoader())) {
            Function<Router.Context, Router> maker = rivals.named(name);
            if (maker != null) {
                return maker;
            }
            known.append(", ").append(rivals.names());
        }
        throw new MillraceException(ErrorCode.BAD_REQUEST, "no router is named " + name + "; there are " + known);
    }
}
