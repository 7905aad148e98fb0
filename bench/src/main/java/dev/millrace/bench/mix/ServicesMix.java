package dev.millrace.bench.mix;

import dev.millrace.bench.workload.Grid;
import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.Locale;

/** The requests to a platform's tenants, as their operators see them: patterns and functions of hosts, paths and messages. */
final class ServicesMix {
    private static final int MEMBERS = 8;
    private static final List<String> RESOURCES = List.of("orders", "carts", "users", "search");
    private static final List<String> EVENTS =
            List.of("served", "served", "cache miss", "upstream timeout", "connection refused");
    private static final int MESSAGES_OF_A_SITE = 40;
    private static final int[] STATUSES = {200, 200, 200, 200, 201, 204, 301, 304, 404, 429, 500, 503};

    private final Layout layout = new Layout(MEMBERS, 0);
    private final Keys.Ids plan = Keys.Ids.inTable(layout, "client_id", "account");
    private final Num user = Mixes.member(layout, "user_id");
    private final Text host = layout.text(
            "host",
            Grid.FEEDERS * MEMBERS,
            index -> "Web" + index % MEMBERS + ".t" + tenantOf(Place.slotOf(index / MEMBERS)) + ".example.net",
            (slot, member, chance) -> Math.floorDiv(slot, 2) * MEMBERS + member);
    private final Text path = layout.text(
            "path",
            Grid.FEEDERS * MEMBERS,
            index -> "/api/v" + (1 + index % 2) + "/t" + tenantOf(Place.slotOf(index / MEMBERS)) + "/"
                    + RESOURCES.get(index / 2 % RESOURCES.size()) + "/" + index * 31 % 9973,
            (slot, member, chance) -> Math.floorDiv(slot, 2) * MEMBERS + Math.floor(chance * MEMBERS));
    private final Text message = layout.text(
            "message",
            Grid.FEEDERS * MESSAGES_OF_A_SITE,
            index -> EVENTS.get(index % EVENTS.size()) + " for T-" + tenantOf(Place.slotOf(index / MESSAGES_OF_A_SITE))
                    + " after " + (1 + index * 37 % 997) + " ms",
            (slot, member, chance) ->
                    Math.floorDiv(slot, 2) * MESSAGES_OF_A_SITE + Math.floor(chance * MESSAGES_OF_A_SITE));
    private final Category method = Category.add(layout, "method", 0, "GET", "POST", "PUT", "DELETE");
    private final Category agent =
            Category.add(layout, "agent", 0.1, "Mozilla/5.0 (X11; Linux)", "curl/8.5", "okhttp/4.12", "GoogleBot/2.1");
    private final Num status = layout.integer(
            "status", ColumnType.INT, (slot, member, chance) -> STATUSES[(int) (chance * STATUSES.length)]);
    private final Gauge millis = Gauge.add(layout, "millis", 3000, 0.02);
    private final Gauge size = Gauge.add(layout, "kilobytes", 900, 0);

    private ServicesMix() {}

    static Mix of(long seed) {
        ServicesMix services = new ServicesMix();
        Authors authors = new Authors(seed, services.layout, services.user, null);
        authors.gauges.addAll(List.of(services.millis, services.size));
        services.addLikes(authors.addresses);
        services.addRegexes(authors.addresses);
        services.addFunctions(authors.addresses);
        services.plan.all().forEach(each -> authors.joinedAddresses.add(Authors.phraseOf(each)));
        services.addConditions(authors.conditions);
        services.addAmounts(authors.amounts);
        services.addKeys(authors.keys);
        return authors.mix();
    }

    private void addLikes(List<Authors.Phrase<Cond>> all) {
        all.add((habit, at) -> host.endsWith(".t" + tenantOf(at) + ".example.net"));
        all.add((habit, at) -> path.contains("/t" + tenantOf(at) + "/"));
        all.add((habit, at) -> {
            String tenant = tenantOf(at);
            return path.finds("%s LIKE '/api/v_/t" + tenant + "/%'", "^/api/v./t" + tenant + "/");
        });
        all.add((habit, at) -> {
            String tenant = tenantOf(at);
            return host.finds("%s ILIKE 'web%.T" + tenant + ".%'", "(?i)^web.*\\.t" + tenant + "\\.");
        });
        all.add((habit, at) -> {
            String tenant = tenantOf(at);
            return path.startsWith("/api/v1/t" + tenant + "/").or(path.startsWith("/api/v2/t" + tenant + "/"));
        });
        all.add((habit, at) -> message.contains(" T-" + tenantOf(at) + " ")
                .asTwoValued(
                        Authors.oneOf(habit, List.of("%s", "CASE WHEN %s THEN 1 ELSE 0 END = 1", "(%s) IS TRUE"))));
        all.add((habit, at) -> {
            String domain = ".t" + tenantOf(at) + ".example.net";
            return host.among(List.of("Web0" + domain, "Web1" + domain, "Web2" + domain, "Web9" + domain));
        });
    }

    private void addRegexes(List<Authors.Phrase<Cond>> all) {
        all.add((habit, at) -> path.matches("^/api/v[12]/t" + tenantOf(at) + "/"));
        all.add((habit, at) -> path.matches("/t" + tenantOf(at) + "/(orders|carts|users)/\\d+$"));
        all.add((habit, at) -> {
            int[] slots = at.scattered(2, 3);
            return host.matches("\\.t(" + tenantOf(slots[0]) + "|" + tenantOf(slots[slots.length - 1])
                    + ")\\.example\\.(net|com)$");
        });
        all.add((habit, at) -> {
            String pattern = "^web\\d+\\.t" + tenantOf(at) + "\\.";
            return host.finds("%s ~* '" + pattern + "'", "(?i)" + pattern);
        });
        all.add((habit, at) -> {
            String pattern = "(timeout|refused|miss) for T-" + tenantOf(at);
            return message.finds("REGEXP_LIKE(%s, '" + pattern + "')", pattern);
        });
        all.add((habit, at) -> {
            String tenant = tenantOf(at);
            return message.finds("%s ~ '\\yT-" + tenant + "\\y'", "\\bT-" + tenant + "\\b");
        });
        all.add((habit, at) -> path.captured("/t(\\d+)/").is(tenantOf(at)));
    }

    private void addFunctions(List<Authors.Phrase<Cond>> all) {
        all.add((habit, at) -> host.part('.', 2).is("t" + tenantOf(at)));
        all.add((habit, at) -> path.part('/', 4).is("t" + tenantOf(at)));
        all.add((habit, at) -> path.toNumber("SUBSTR(%s, 10, 6)::INT", text -> Integer.parseInt(text, 9, 15, 10))
                .is(Num.of(Long.parseLong(tenantOf(at)))));
        all.add((habit, at) -> {
            String prefix = "/api/v1/t" + tenantOf(at);
            return path.holds("STARTS_WITH(%s, '" + prefix + "')", text -> text.startsWith(prefix));
        });
        all.add((habit, at) -> {
            String part = "T-" + tenantOf(at);
            String form =
                    habit.nextBoolean() ? "POSITION('" + part + "' IN %s) > 0" : "STRPOS(%s, '" + part + "') <> 0";
            return message.holds(form, text -> text.contains(part));
        });
        all.add((habit, at) -> host.map("RIGHT(%s, 19)", text -> text.substring(text.length() - 19))
                .is("t" + tenantOf(at) + ".example.net"));
        all.add((habit, at) -> host.map("UPPER(TRIM(%s))", text -> text.strip().toUpperCase(Locale.ROOT))
                .contains(".T" + tenantOf(at) + "."));
        all.add((habit, at) -> {
            String tenant = tenantOf(at);
            return path.contains("/t" + tenant + "/").spelt("path LIKE '%/t' || " + tenant + " || '/%'");
        });
    }

    private void addConditions(List<Authors.Phrase<Cond>> all) {
        all.add((habit, at) -> millis.value().above(Filters.level(millis, at, 0.3, 0.9)));
        all.add((habit, at) -> status.quotient(100).is(Num.of(habit.nextBoolean() ? 2 : 5)));
        all.add((habit, at) ->
                status.among(301, 304, 404, 400 + at.random.nextInt(30)).not());
        all.add((habit, at) -> status.toText("CAST(%s AS VARCHAR)", each -> Integer.toString((int) each))
                .startsWith("2"));
        all.add((habit, at) -> method.text().among(List.of("GET", method.any(at))));
        all.add((habit, at) -> method.text().matches("^(POST|PUT|PATCH|DELETE)$"));
        all.add((habit, at) -> agent.text()
                .finds("%s ~* 'bot|crawl|spider'", "(?i)bot|crawl|spider")
                .not());
        all.add((habit, at) ->
                agent.text().startsWith("curl").asTwoValued("%s").not().spelt("COALESCE(agent, '') NOT LIKE 'curl%'"));
        all.add((habit, at) -> message.matches("timeout|refused|miss"));
        all.add((habit, at) -> message.matches("after [" + habit.nextInt(1, 5) + "-9]\\d\\d ms$"));
        all.add((habit, at) -> message.captured("after (\\d+) ms")
                .toNumber("%s::INT", Integer::parseInt)
                .above(Num.of(at.random.nextInt(100, 600))));
        all.add((habit, at) ->
                path.contains("/" + Authors.oneOf(habit, RESOURCES) + "/").not());
        all.add((habit, at) -> path.part('/', 5).among(List.of("orders", Authors.oneOf(habit, RESOURCES))));
        all.add((habit, at) -> message.toNumber("LENGTH(%s)", String::length).above(Num.of(habit.nextInt(30, 38))));
        all.add((habit, at) -> size.value().over(millis.value()).below(Num.of(at.random.nextDouble(0.2, 2))));
    }

    private void addAmounts(List<Authors.Phrase<Num>> all) {
        all.add((habit, at) -> size.value().times(Num.of(at.random.nextDouble(0.01, 0.1))));
        all.add((habit, at) -> millis.value().orElse(Num.of(0)));
        all.add((habit, at) -> status.above(Num.of(499)).choose(Num.of(1), Num.of(0)));
        all.add((habit, at) -> message.contains("timeout").choose(millis.value(), Num.of(0)));
        all.add((habit, at) ->
                millis.value().below(Filters.level(millis, at, 0.1, 0.5)).choose(Num.of(1.0), Num.of(0.5)));
        all.add((habit, at) -> path.toNumber("OCTET_LENGTH(%s)", String::length).plus(size.value()));
        all.add((habit, at) -> millis.value().over(Num.of(100)).map("CEIL(%s)", Math::ceil));
    }

    private void addKeys(List<Authors.Phrase<Term>> all) {
        all.add((habit, at) -> method.text());
        all.add((habit, at) -> status);
        all.add((habit, at) -> status.quotient(100));
        all.add((habit, at) -> path.part('/', 5));
        all.add((habit, at) -> host.part('.', 1).lower());
        all.add((habit, at) -> agent.text().part('/', 1));
        all.add((habit, at) -> message.captured("^([a-z ]+) for"));
        all.add((habit, at) -> status.toText("(%s / 100 || 'xx')", each -> (int) each / 100 + "xx"));
        all.add((habit, at) ->
                millis.value().above(Filters.level(millis, at, 0.05, 0.3)).choose("slow", "quick"));
    }

    private static String tenantOf(Place at) {
        return tenantOf(at.slot());
    }

    private static String tenantOf(int slot) {
        return Integer.toString(100_000 + slot);
    }
}
