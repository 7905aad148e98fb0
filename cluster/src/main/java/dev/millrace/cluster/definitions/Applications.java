package dev.millrace.cluster.definitions;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.GatheredReply;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.sequencer.DefinitionTexts;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.syntax.RuleSet;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Carries out APPLY: compares its rules with the catalog, off the loop, and sends on an ordinary request for the {@link Difference}. */
final class Applications {
    /** Each further one follows somebody else's change to the same definitions. */
    static final int MOST_ATTEMPTS = 4;

    /** Runs the statements of a difference, as the request that asked for it. */
    interface Sender {
        void send(String statements, ApplyPlan plan, CompletableFuture<List<StatementResult>> reply);
    }

    private final Environment environment;
    private final Ticks ticks;
    private final DefinitionTexts texts;
    private final WorkQueue work;

    /** The first is under way. Two at once would only outdate each other. */
    private final ArrayDeque<Application> waiting = new ArrayDeque<>();

    Applications(Environment environment, Ticks ticks, DefinitionTexts texts, WorkQueue work) {
        this.environment = environment;
        this.ticks = ticks;
        this.texts = texts;
        this.work = work;
    }

    void run(
            Caller caller, String text, Sender sender, Runnable onEnd, CompletableFuture<List<StatementResult>> reply) {
        waiting.add(new Application(caller, text, sender, onEnd, reply));
        if (waiting.size() == 1) {
            waiting.element().begin();
        }
    }

    private final class Application {
        private final Caller caller;
        private final String text;
        private final Sender sender;
        private final Runnable onEnd;
        private final CompletableFuture<List<StatementResult>> reply;
        private final GatheredReply held = new GatheredReply(environment.memory());
        private int attempts;

        Application(
                Caller caller,
                String text,
                Sender sender,
                Runnable onEnd,
                CompletableFuture<List<StatementResult>> reply) {
            this.caller = caller;
            this.text = text;
            this.sender = sender;
            this.onEnd = onEnd;
            this.reply = reply;
        }

        void begin() {
            Contained.run(
                    work,
                    () -> {
                        caller.require(Role.DEFINE);
                        return RuleSet.read(text);
                    },
                    this::attempt,
                    this::fail);
        }

        private void attempt(RuleSet rules) {
            attempts++;
            ticks.answerAfterFreshTick(
                    () -> {
                        Deployed deployed = new Deployed(ticks.view());
                        Contained.run(
                                work,
                                () -> new Difference(rules, deployed, caller),
                                difference -> compare(rules, difference),
                                this::fail);
                    },
                    this::fail);
        }

        private void compare(RuleSet rules, Difference difference) {
            texts.read(
                    difference.subjects(),
                    read -> {
                        held.release();
                        if (held.tryAdd(text.length()
                                + read.stream().mapToLong(String::length).sum())) {
                            Contained.run(work, () -> difference.given(read), edits -> send(rules, edits), this::fail);
                        } else {
                            fail(GatheredReply.noRoom());
                        }
                    },
                    this::fail);
        }

        private void send(RuleSet rules, Difference.Request request) {
            CompletableFuture<List<StatementResult>> outcome = new CompletableFuture<>();
            environment
                    .loop()
                    .whenDone(
                            outcome,
                            (results, thrown) -> environment
                                    .loop()
                                    .contain(() -> conclude(rules, request, results, thrown), this::fail));
            sender.send(request.statements().text(), request.plan(), outcome);
        }

        private void conclude(
                RuleSet rules, Difference.Request request, List<StatementResult> results, @Nullable Throwable thrown) {
            if (!(thrown instanceof MillraceException refusal)) {
                Set<String> created = results.stream()
                        .filter(result -> result.startsAt() != null)
                        .map(StatementResult::name)
                        .collect(Collectors.toSet());
                // A sink does not wait for a query that starts afresh.
                succeed(results.stream()
                        .filter(result -> result.notice() != null)
                        .filter(result -> result.endsAt() == null || !created.contains(result.name()))
                        .toList());
            } else if (ApplyPlan.DRY_RUN_PASSED.message().equals(refusal.getMessage())) {
                Contained.run(work, () -> List.of(request.plan().report()), this::succeed, this::fail);
            } else if (ApplyPlan.OUTDATED.message().equals(refusal.getMessage()) && attempts < MOST_ATTEMPTS) {
                attempt(rules);
            } else {
                fail(request.statements().traced(refusal));
            }
        }

        private void succeed(List<StatementResult> results) {
            end();
            reply.complete(results);
        }

        private void fail(MillraceException error) {
            end();
            reply.completeExceptionally(error);
        }

        private void end() {
            held.release();
            onEnd.run();
            waiting.remove();
            Optional.ofNullable(waiting.peek()).ifPresent(Application::begin);
        }
    }
}
