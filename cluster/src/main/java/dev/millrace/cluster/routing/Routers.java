package dev.millrace.cluster.routing;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;

/** The routing rules, by the names that {@code --router} takes. */
public final class Routers {
    public static final String DEFAULT = "default";

    private Routers() {}

    public static Router named(String name) {
        return switch (name) {
            case DEFAULT -> new ExpectedDelayRouter();
            case "local" -> (job, neighbours) -> Router.Choice.HERE;
            default ->
                throw new MillraceException(
                        ErrorCode.BAD_REQUEST, "no router is named " + name + "; there are default and local");
        };
    }
}
