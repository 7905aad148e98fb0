package dev.millrace.cluster.routing;

import dev.millrace.cluster.routing.rivals.CreditRouter;
import dev.millrace.cluster.routing.rivals.GreedyRouter;
import dev.millrace.cluster.routing.rivals.RoundRobinRouter;
import dev.millrace.cluster.routing.rivals.StaleSignals;
import dev.millrace.cluster.routing.rivals.StaticPlacement;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The routing rules, by the names that {@code --router} takes. Some take milliseconds too, as in {@code greedy:50}. */
public final class Routers {
    public static final String DEFAULT = "default";

    private static final Pattern NAME = Pattern.compile("([a-z-]+)(?::(\\d{1,4}))?");
    private static final String NAMES =
            "default, nearest, static, local, round-robin, credits, greedy[:MS], first-fit[:MS] and stale[:MS]";

    private Routers() {}

    /** Gives what makes the rule for a node. */
    public static Function<Router.Context, Router> named(String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            throw unknown(name);
        }
        Optional<Integer> ms = Optional.ofNullable(parts.group(2)).map(Integer::valueOf);
        return switch (parts.group(1)) {
            case "greedy" -> context -> new GreedyRouter(context, ms.orElse(200));
            case "first-fit" -> context -> new ExpectedDelayRouter(ms.orElse(20));
            case "stale" -> context -> new StaleSignals(named(DEFAULT).apply(context), context, ms.orElse(200));
            default -> withoutSetting(name);
        };
    }

    private static Function<Router.Context, Router> withoutSetting(String name) {
        return switch (name) {
            case DEFAULT -> CrewRouter::new;
            case "nearest" -> context -> new ExpectedDelayRouter(0);
            case "local" -> context -> (job, neighbours) -> Router.Choice.HERE;
            case "round-robin" -> context -> new RoundRobinRouter();
            case "static" -> StaticPlacement::new;
            case "credits" -> context -> new CreditRouter();
            default -> throw unknown(name);
        };
    }

    private static MillraceException unknown(String name) {
        return new MillraceException(ErrorCode.BAD_REQUEST, "no router is named " + name + "; there are " + NAMES);
    }
}
