package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Owners;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Sink;
import dev.millrace.records.ErrorCode;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.Statement;
import dev.millrace.sql.syntax.Rule;
import dev.millrace.sql.syntax.RuleSet;
import dev.millrace.sql.syntax.Splice;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/** The statements that bring what is deployed to what the rules say. It runs off the loop, and throws {@link MillraceException} if there are none. */
final class Difference {
    record Request(Splice statements, ApplyPlan plan) {}

    private final RuleSet rules;
    private final Deployed deployed;
    private final Caller caller;
    private final StreamDifference streams;
    private final QueryDifference queries;

    Difference(RuleSet rules, Deployed deployed, Caller caller) {
        this.rules = rules;
        this.deployed = deployed;
        this.caller = caller;
        streams = new StreamDifference(rules, deployed);
        queries = new QueryDifference(rules, deployed, streams, caller);
    }

    /** Those whose texts {@link #given} needs. */
    List<Inquiry.Subject> subjects() {
        return queries.subjects();
    }

    Request given(List<String> texts) {
        Edits edits = new Edits();
        edits.add("APPLY", null);
        addTeams(edits);
        streams.addTo(edits);
        queries.addTo(edits, texts);
        addSinks(edits);
        return new Request(
                edits.statements, new ApplyPlan(deployed.time, rules.isDryRun(), edits.items, edits.unchanged));
    }

    /** Users leave their teams before any joins another. */
    private void addTeams(Edits edits) {
        Owners owners = deployed.inventory.owners();
        List<Rule> joining = new ArrayList<>();
        Set<String> subjects = new HashSet<>();
        forEach(rules.of(Rule.Kind.TEAM), (rule, statement) -> {
            String subject =
                    statement instanceof Statement.ChangeTeam change ? "the user " + change.user() : "max_queries";
            if (!subjects.add(rule.name().written() + " " + subject)) {
                throw rule.refusal(
                        ErrorCode.BAD_SQL,
                        "an earlier statement about " + rule.name().written() + " has " + subject + "; keep only one");
            } else if (statement instanceof Statement.ChangeTeam change
                    && change.joins()
                            != change.team().equals(owners.teamsByUser().get(change.user()))) {
                edits.report(ApplyPlan.Action.CHANGED, rule, change.user() + (change.joins() ? " joins" : " leaves"));
                if (change.joins()) {
                    joining.add(rule);
                } else {
                    edits.add(rule);
                }
            } else if (statement instanceof Statement.LimitQueries limit
                    && !Objects.equals(limit.most(), owners.limits().get(limit.owner()))) {
                edits.report(
                        ApplyPlan.Action.CHANGED,
                        rule,
                        limit.most() == null ? "no max_queries" : "max_queries is " + limit.most());
                edits.add(rule);
            }
        });
        joining.forEach(edits::add);
    }

    private void addSinks(Edits edits) {
        Set<String> defined = new HashSet<>();
        forEach(rules.of(Rule.Kind.SINK, Rule.Kind.SINK_ORDER), (rule, statement) -> {
            // Otherwise the answer would tell anyone whether a guess at the secret is right. A path can as well be
            // tried on its server.
            if (statement instanceof Statement.CreateSink create
                    && !create.target().equals(create.target().withOnlyPath())) {
                caller.require(Role.ADMIN);
            }
            Sink live = deployed.sink(rule.name());
            // The sequencer checks only a sink that is new to its query.
            if (statement instanceof Statement.CreateSink create
                    && live != null
                    && live.sendsTheSameAs(create)
                    && !live.followsMany()
                    && !queries.suitsSink(live.query(), live.givesAlerts())) {
                throw rule.refusal(
                        ErrorCode.BAD_SQL,
                        "sink " + rule.name().written() + " follows "
                                + live.query().written() + ", but no "
                                + (live.givesAlerts() ? "alarm" : "query that gives results")
                                + " would have that name; keep one, or drop the sink and take it out of the rules");
            }
            if (statement instanceof Statement.OrderSink order) {
                boolean pauses = order.verb() == Statement.OrderSink.Verb.PAUSE;
                if (live == null
                        || live.paused() != pauses
                        || defined.contains(rule.name().key())) {
                    edits.add(rule);
                }
                if (live != null && live.paused() != pauses) {
                    edits.report(ApplyPlan.Action.CHANGED, rule, pauses ? "pauses" : "resumes");
                }
            } else if (live != null && live.isRepeatedBy((Statement.CreateSink) statement)) {
                edits.unchanged++;
            } else {
                defined.add(rule.name().key());
                rule.addTo(edits.statements, live != null);
                edits.report(live == null ? ApplyPlan.Action.CREATED : ApplyPlan.Action.CHANGED, rule, null);
            }
        });
    }

    private static void forEach(List<Rule> rules, BiConsumer<Rule, Statement> action) {
        Iterator<Statement> meanings = Edits.meaningOf(rules, name -> null).iterator();
        rules.forEach(rule -> action.accept(rule, meanings.next()));
    }
}
