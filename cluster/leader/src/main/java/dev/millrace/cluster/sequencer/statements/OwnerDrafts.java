package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.sql.Statement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Owners and teams as they would be after a {@link Draft}'s statements so far. Whether the caller may is for {@link Rights}. */
final class OwnerDrafts {
    private final ClusterView view;
    private final QueryDrafts queries;
    private final Consumer<Draft.Step> steps;
    private final Map<String, String> given = new HashMap<>();
    private final Set<String> takers = new HashSet<>();
    private final Map<String, String> teamsByUser;
    private final Map<String, Integer> limits;

    OwnerDrafts(ClusterView view, QueryDrafts queries, Consumer<Draft.Step> steps) {
        this.view = view;
        this.queries = queries;
        this.steps = steps;
        teamsByUser = new HashMap<>(view.owners().teamsByUser());
        limits = new HashMap<>(view.owners().limits());
    }

    /** Whether it is a token's user, or a team with a member. */
    static boolean isKnown(String owner, ClusterView view) {
        return view.owners().teamsByUser().containsValue(owner)
                || view.tokens().all().stream()
                        .anyMatch(token -> token.isLive() && token.user().equals(owner));
    }

    StatementResult add(Statement.Ownership statement) {
        if (statement instanceof Statement.ChangeOwner change) {
            return give(change);
        }
        String name = statement instanceof Statement.ChangeTeam change
                ? change(change)
                : limit((Statement.LimitQueries) statement);
        if (Math.max(teamsByUser.size(), limits.size()) > Limits.TOKENS) {
            throw Draft.refusal(
                    ErrorCode.LIMIT_EXCEEDED,
                    statement.line(),
                    "past the limit of " + Limits.TOKENS + " users in teams, or owners with limits");
        }
        return new StatementResult(name, null, null);
    }

    private StatementResult give(Statement.ChangeOwner change) {
        QueryInfo query = queries.live(change.name());
        if (query == null || query.name().isInternal()) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_QUERY,
                    change.line(),
                    "no such query: " + change.name().written());
        }
        String key = query.name().key();
        String before = given.put(key, change.owner());
        if (!change.owner().equals(before != null ? before : view.owners().of(key))) {
            make(new Change.OwnerChanged(new Owners.Owner(change.owner(), true), List.of(key)));
        }
        boolean isStranger = takers.add(change.owner())
                && !teamsByUser.containsValue(change.owner())
                && !isKnown(change.owner(), view);
        return new StatementResult(query.name().written(), null, null)
                .withNotice(isStranger ? "there is no user or team named " + change.owner() + " yet" : null);
    }

    private String change(Statement.ChangeTeam change) {
        String before = teamsByUser.get(change.user());
        if (change.joins() && before != null && !before.equals(change.team())) {
            throw Draft.refusal(
                    ErrorCode.NAME_IN_USE,
                    change.line(),
                    change.user() + " is in the team " + before + ", and can be in only one");
        } else if (change.joins() != change.team().equals(before)) {
            teamsByUser.compute(change.user(), (user, team) -> change.joins() ? change.team() : null);
            make(new Change.TeamChanged(change.team(), change.user(), change.joins()));
        }
        return change.team();
    }

    private String limit(Statement.LimitQueries limit) {
        if (!Objects.equals(limits.get(limit.owner()), limit.most())) {
            limits.compute(limit.owner(), (owner, before) -> limit.most());
            make(new Change.QueriesLimited(limit.owner(), limit.most()));
        }
        return limit.owner();
    }

    private void make(Change change) {
        steps.accept(new Draft.Step(change, ""));
    }
}
