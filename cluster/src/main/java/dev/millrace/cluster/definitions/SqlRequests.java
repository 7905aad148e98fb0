package dev.millrace.cluster.definitions;

import dev.millrace.cluster.log.history.TickHistory;
import dev.millrace.cluster.runtime.Bugs;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.sequencer.DefinitionTexts;
import dev.millrace.cluster.sequencer.statements.Instalments;
import dev.millrace.cluster.sequencer.statements.Pieces;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Relief;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.table.Table;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.Inquiry;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Notices;
import dev.millrace.sql.syntax.RuleSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compiles SQL on the node that received it, so that it is parsed once, and has the sequencer apply it. */
public final class SqlRequests {
    /** Longer requests wait in a queue of their own, so that a burst does not hold up a single statement. */
    private static final int SHORT_REQUEST_CHARS = 16 << 10;

    private static final long MOST_WAITING_CHARS = 2L * Limits.SQL_REQUEST_BYTES;
    private static final long RETRY_AFTER_MS = 500;

    /** @param asked what the client sent. For an APPLY, {@code text} is what that came down to */
    private record Request(
            Caller caller,
            String asked,
            String text,
            @Nullable ApplyPlan plan,
            @Nullable ProducerNumber number,
            CompletableFuture<List<StatementResult>> reply,
            int attempt) {
        /** Whether to judge it again, since others have changed its premise. An APPLY is first compared with the catalog again. */
        boolean goesOnAfter(Outcome outcome) {
            return plan == null && attempt < Applications.MOST_ATTEMPTS && outcome.equals(ApplyPlan.OUTDATED);
        }

        Request again() {
            return new Request(caller, asked, text, plan, number, reply, attempt + 1);
        }
    }

    private final Ticks ticks;
    private final TickHistory history;
    private final IdleOrders.Alarms alarms;
    private final MemoryAccount.Share tables;
    private final Function<Name, @Nullable Table> held;
    private final Inquiries inquiries;
    private final Applications applications;
    private final CatalogMeter meter;
    private final WorkQueue shortRequests;
    private final WorkQueue longRequests;
    private final String address;
    private final Clock clock;
    private final Loop loop;
    private long waitingChars;
    private Outcome.@Nullable Refused diskFull;
    private Relief leastRefused = Relief.ADDS;
    private long diskFullUntilMs = Long.MIN_VALUE;
    private long compilations;

    public SqlRequests(
            Environment environment,
            Ticks ticks,
            TickHistory history,
            DefinitionTexts texts,
            IdleOrders.Alarms alarms,
            Function<Name, @Nullable Table> held) {
        this.held = held;
        this.alarms = alarms;
        this.history = history;
        this.ticks = ticks;
        clock = environment.clock();
        loop = environment.loop();
        address = environment.address();
        tables = environment.memory().share(MemoryUse.TABLES);
        inquiries = new Inquiries(environment, ticks, texts);
        meter = new CatalogMeter(ticks.view(), environment.memory().share(MemoryUse.CATALOG));
        ticks.addListener(meter);
        shortRequests = environment.newCpuQueue();
        longRequests = environment.newCpuQueue();
        applications = new Applications(environment, ticks, texts, longRequests);
    }

    public void run(
            Caller caller,
            String text,
            @Nullable ProducerNumber number,
            CompletableFuture<List<StatementResult>> reply) {
        if (waitingChars + text.length() > MOST_WAITING_CHARS) {
            reply.completeExceptionally(
                    new MillraceException(ErrorCode.OVERLOADED, "too much SQL is waiting", RETRY_AFTER_MS));
        } else if (RuleSet.isIn(text)) {
            waitingChars += text.length();
            applications.run(
                    caller,
                    text,
                    (statements, plan, outcome) ->
                            compile(new Request(caller, text, statements, plan, number, outcome, 1), true),
                    () -> waitingChars -= text.length(),
                    reply);
        } else {
            compile(new Request(caller, text, text, null, number, reply, 1), false);
        }
    }

    private void compile(Request request, boolean viewIsFresh) {
        long id = compilations++;
        Known known = new Known(ticks.view(), address + " " + ticks.view().time() + " " + id);
        waitingChars += request.text().length();
        queueOf(request).submit(() -> tryToCompile(request, id, known, viewIsFresh), rest -> {
            waitingChars -= request.text().length();
            if (known.gaveCohorts() && !viewIsFresh) {
                ticks.answerAfterFreshTick(
                        () -> goOnUnlessChanged(request, known, rest), request.reply()::completeExceptionally);
            } else {
                loop.contain(rest, request.reply()::completeExceptionally);
            }
        });
    }

    private void goOnUnlessChanged(Request request, Known known, Runnable rest) {
        if (known.isStillSo(ticks.view())) {
            rest.run();
        } else {
            compile(request, true);
        }
    }

    private Runnable tryToCompile(Request request, long id, Known known, boolean viewIsFresh) {
        try {
            return compileNow(request, id, known, viewIsFresh);
        } catch (RuntimeException | StackOverflowError thrown) {
            MillraceException failure = Bugs.failureOf(thrown);
            return () -> request.reply().completeExceptionally(failure);
        }
    }

    /** Safe on any thread. Gives what is left to do on the loop. */
    private Runnable compileNow(Request request, long id, Known known, boolean viewIsFresh) {
        List<Statement> statements;
        Definitions defined = new Definitions(request.plan(), known.level());
        try {
            statements = SqlCompiler.compile(
                    request.text(), known::stream, known::results, known, whileThereIsRoom(request, defined));
            if (!(statements.get(0) instanceof Statement.Ask)) {
                request.caller().require(Role.DEFINE);
            }
            if (statements.stream()
                    .anyMatch(each -> each instanceof Statement.WriteRows || WrittenRows.replacementIn(each) != null)) {
                request.caller().require(Role.INGEST);
            }
            if (statements.stream()
                    .anyMatch(each -> each instanceof Statement.CreateSink || each instanceof Statement.OrderSink)) {
                request.caller().require(Role.ADMIN);
            }
        } catch (MillraceException error) {
            if (request.number() != null && known.wasRead() && request.caller().has(Role.DEFINE)) {
                return () -> refuseForGood(request, error, viewIsFresh);
            }
            return viewIsFresh
                    ? () -> request.reply().completeExceptionally(error)
                    : () -> refuseUnlessChanged(request, known, error);
        }
        if (statements.get(0) instanceof Statement.Ask) {
            List<Inquiry> asked = statements.stream()
                    .map(ask -> ((Statement.Ask) ask).inquiry())
                    .toList();
            return () -> inquiries.answer(asked, request.reply());
        }
        if (!viewIsFresh
                && (statements.get(0) instanceof Statement.CountedCommit
                        || defined.all().stream().anyMatch(Definition.OfRepeat.class::isInstance))) {
            // An old view may lack staged rows. And unless it is a repeat, the sequencer gives its error, which may be
            // due only to this view's age.
            return () ->
                    ticks.answerAfterFreshTick(() -> compile(request, true), request.reply()::completeExceptionally);
        }
        List<Definition> definitions = defined.all();
        long bytes = meter.bytesOf(definitions);
        List<NewQuery> newQueries = newQueriesIn(statements);
        WrittenRows rows = WrittenRows.of(statements);
        IdleOrders orders = new IdleOrders(definitions);
        AlarmsAbove alarmsAbove = new AlarmsAbove(statements, known);
        Function<List<Definition>, Runnable> prepare = all -> {
            Submission.Definitions submission =
                    asSubmission(request, Instalments.of(alarmsAbove.withPremise(orders.markIn(all))));
            List<Submission.Definitions> pieces = Pieces.of(submission, id, all.size());
            return () -> submit(
                    request,
                    ticks.view().follows(Level7.LONG_REQUESTS_COME_IN_PIECES) ? pieces : List.of(submission),
                    bytes,
                    rows,
                    outcome -> {
                        if (request.goesOnAfter(outcome)) {
                            compile(request.again(), true);
                        } else if (!viewIsFresh
                                && outcome instanceof Outcome.Refused refused
                                && refused.code().retryable()) {
                            compile(request, true);
                        } else {
                            reply(request, outcome, newQueries);
                        }
                    });
        };
        Consumer<MillraceException> fail = request.reply()::completeExceptionally;
        Runnable prepareAgain = () -> queueOf(request).submit(() -> prepare.apply(definitions), Runnable::run);
        Runnable submit = defined.backfills().isEmpty()
                ? alarmsAbove.needsPremise() ? prepareAgain : prepare.apply(definitions)
                : new BackfillStarts(
                        ticks,
                        history,
                        defined.backfills(),
                        starts ->
                                queueOf(request).submit(() -> prepare.apply(defined.startingAt(starts)), Runnable::run),
                        fail)::find;
        Runnable submitMarked = defined.backfills().isEmpty() ? prepareAgain : submit;
        Runnable goOn = new ClosedWindows(ticks, statements, fail)
                .before(() -> orders.find(
                        loop, ticks.view(), alarms, () -> loop.contain(orders.any() ? submitMarked : submit, fail)));
        return alarmsAbove.before(
                () -> loop.contain(goOn, fail),
                ticks,
                viewIsFresh || known.gaveCohorts(),
                queueOf(request),
                refusal -> refuseForGood(request, refusal, true),
                () -> compile(request, true),
                fail);
    }

    private WorkQueue queueOf(Request request) {
        return request.text().length() <= SHORT_REQUEST_CHARS ? shortRequests : longRequests;
    }

    private Consumer<Statement> whileThereIsRoom(Request request, Definitions defined) {
        Consumer<List<Definition>> tally = meter.newTally(request.text().length());
        return statement -> tally.accept(statement instanceof Statement.Ask ? List.of() : defined.take(statement));
    }

    /** A copy that is held up elsewhere might compile later, and one may have been applied already. The sequencer knows. */
    private void refuseForGood(Request request, MillraceException error, boolean viewIsFresh) {
        if (viewIsFresh) {
            Definition refusal = new Definition.OfRefusal(new Outcome.Refused(error.code(), error.getMessage()));
            propose(asSubmission(request, List.of(refusal)), outcome -> reply(request, outcome, List.of()));
        } else {
            ticks.answerAfterFreshTick(() -> compile(request, true), request.reply()::completeExceptionally);
        }
    }

    private void submit(
            Request request,
            List<Submission.Definitions> pieces,
            long bytes,
            WrittenRows rows,
            Consumer<Outcome> then) {
        MillraceException refusal = rows.refusal(ticks.view(), tables, held);
        if (refusal != null) {
            refuseForGood(request, refusal, true);
            return;
        }
        MillraceException noRoom = meter.reserve(bytes);
        if (noRoom != null) {
            refuseForGood(request, noRoom, true);
            return;
        }
        proposeInTurn(pieces.iterator(), outcome -> {
            meter.release(bytes);
            then.accept(outcome);
        });
    }

    private void proposeInTurn(Iterator<Submission.Definitions> pieces, Consumer<Outcome> then) {
        propose(pieces.next(), outcome -> {
            if (!pieces.hasNext() || outcome instanceof Outcome.Refused) {
                then.accept(outcome);
            } else if (outcome instanceof Outcome.Done) {
                proposeInTurn(pieces, then);
            } else {
                then.accept(new Outcome.Refused(
                        ErrorCode.UNAVAILABLE, "the leader did not answer in time; nothing was applied"));
            }
        });
    }

    /** Even a refusal takes room in the log. So after one for full disks, this node refuses the like by itself for a moment. */
    private void propose(Submission.Definitions submission, Consumer<Outcome> then) {
        if (diskFull != null
                && clock.steadyMs() < diskFullUntilMs
                && Relief.of(submission.statements(), ticks.view()).compareTo(leastRefused) >= 0) {
            then.accept(diskFull);
            return;
        }
        ticks.submit(submission, outcome -> {
            Relief relief = outcome instanceof Outcome.Refused refused && refused.code() == ErrorCode.DISK_FULL
                    ? Relief.of(submission.statements(), ticks.view())
                    : Relief.FREES;
            if (relief != Relief.FREES) {
                diskFull = (Outcome.Refused) outcome;
                leastRefused = clock.steadyMs() < diskFullUntilMs && leastRefused == Relief.NONE ? Relief.NONE : relief;
                diskFullUntilMs = clock.steadyMs() + diskFull.toException().retryAfterMs();
            }
            then.accept(outcome);
        });
    }

    /** A statement may be bad only because this node has yet to hear of a new stream, column or query. */
    private void refuseUnlessChanged(Request request, Known known, MillraceException error) {
        ticks.answerAfterFreshTick(
                () -> goOnUnlessChanged(request, known, () -> request.reply().completeExceptionally(error)),
                noTick -> request.reply().completeExceptionally(known.wasRead() ? noTick : error));
    }

    private static Submission.Definitions asSubmission(Request request, List<Definition> definitions) {
        Bytes text = Bytes.of(request.asked().getBytes(StandardCharsets.UTF_8));
        long digest = ~((long) text.checksum() << Integer.SIZE | text.length());
        return new Submission.Definitions(request.caller(), definitions, request.number(), digest);
    }

    /** A notice follows from the text alone, so it need not go through the log. */
    private record NewQuery(
            int position, Name name, @Nullable String notice) {
        /** A repeated APPLY gets the results of its first try, whose statements may have been others. */
        OptionalInt placeIn(List<StatementResult> results, Map<String, Integer> started) {
            if (position < results.size()
                    && results.get(position).name().equalsIgnoreCase(name.written())
                    && results.get(position).startsAt() != null) {
                return OptionalInt.of(position);
            }
            Integer place = started.get(name.written());
            return place == null ? OptionalInt.empty() : OptionalInt.of(place);
        }
    }

    private static List<NewQuery> newQueriesIn(List<Statement> statements) {
        List<NewQuery> newQueries = new ArrayList<>();
        for (int position = 0; position < statements.size(); position++) {
            Statement statement = statements.get(position);
            if ((statement instanceof Statement.Guarded guarded ? guarded.statement() : statement)
                    instanceof Statement.CreateQuery query) {
                newQueries.add(new NewQuery(position, query.name(), Notices.about(query)));
            }
        }
        return newQueries;
    }

    private List<StatementResult> annotated(List<StatementResult> plain, List<NewQuery> newQueries) {
        List<StatementResult> results = new ArrayList<>(plain);
        Map<String, Integer> started = new HashMap<>();
        for (int place = 0; place < plain.size(); place++) {
            if (plain.get(place).startsAt() != null) {
                started.put(plain.get(place).name(), place);
            }
        }
        for (NewQuery query : newQueries) {
            query.placeIn(plain, started).ifPresent(place -> {
                StatementResult result = plain.get(place).withNotice(query.notice());
                boolean isShadowed = ticks.view().catalog().isShadowed(query.name());
                results.set(place, isShadowed ? result.withName(query.name().key()) : result);
            });
        }
        return results;
    }

    private void reply(Request request, Outcome outcome, List<NewQuery> newQueries) {
        if (outcome instanceof Outcome.Defined defined) {
            loop.contain(
                    () -> request.reply().complete(annotated(defined.results(), newQueries)),
                    bug -> request.reply()
                            .completeExceptionally(
                                    new MillraceException(
                                            ErrorCode.OUTCOME_UNKNOWN,
                                            "the statements were applied, but a bug kept this node from answering; its log has the details")));
        } else if (outcome instanceof Outcome.Refused refused) {
            request.reply().completeExceptionally(refused.toException());
        } else {
            ErrorCode code = request.number() != null ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN;
            request.reply()
                    .completeExceptionally(new MillraceException(
                            code,
                            "the leader did not answer in time; the statements may or may not have been applied"));
        }
    }
}
