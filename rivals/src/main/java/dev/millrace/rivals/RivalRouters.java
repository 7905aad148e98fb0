package dev.millrace.rivals;

import dev.millrace.cluster.routing.Router;
import dev.millrace.cluster.routing.Routers;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rivals by name. Some take milliseconds too, as in {@code greedy:50}. */
public final class RivalRouters implements Routers.Rivals {
    private static final Pattern AGED = Pattern.compile("(greedy|stale)(?::(\\d{1,4}))?");
    private static final int USUAL_AGE_MS = 200;

    @Override
    public @Nullable Function<Router.Context, Router> named(String name) {
        Matcher aged = AGED.matcher(name);
        if (aged.matches()) {
            int ageMs = aged.group(2) == null ? USUAL_AGE_MS : Integer.parseInt(aged.group(2));
            return aged.group(1).equals("greedy")
                    ? node -> new GreedyRouter(node, ageMs)
                    : node -> new StaleSignals(node, ageMs);
        }
        return switch (name) {
            case "static" -> StaticPlacement::new;
            case "local" -> node -> job -> null;
            case "round-robin" -> RoundRobinRouter::new;
            default -> null;
        };
    }

    @Override
    public String names() {
        return "static, local, round-robin, greedy[:MS] and stale[:MS]";
    }
}
