package dev.millrace.cluster.definitions;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.sequencer.DefinitionTexts;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Tick;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.Inquiry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names the running queries whose texts would now be refused, or get another plan. No running query's plan can change, so each keeps its old
 * rule until it is created again.
 *
 * <p>A <em>survey</em> finds them off the loop, and plans a text again only once for each plan and set of inputs. The leader surveys by itself
 * when the queries change, so that {@code status} only reads the last list. Use it on the loop.
 */
public final class Outdated implements Ticks.Listener {
    private static final long REST_MS = 2000;
    private static final int PAGE = 256;
    private static final int MOST_WAITING = 8;
    private static final int MOST_PROBLEMS = 10;

    public record Query(String name, String reason) {}

    private record Verdict(long basis, @Nullable String reason) {}

    private record Asker(Consumer<List<Query>> then, Consumer<MillraceException> otherwise) {}

    private record Finding(long id, Query query) {}

    private final TickLink ticks;
    private final DefinitionTexts texts;
    private final WorkQueue work;
    private final Clock clock;
    private final String address;

    /** By the id of each suspect. Only the queue uses it. */
    private Map<Long, Verdict> verdicts = Map.of();

    private List<Finding> findings = List.of();
    private @Nullable Catalog surveyed;
    private long surveyedVersion;
    private long restsUntilMs = Long.MIN_VALUE;
    private boolean isSurveying;
    private int unjudgedCount;

    /** Once it is false, only the replacement of an input can bring another. */
    private boolean mayHaveSuspects = true;

    /** They asked too late for the survey that is under way. */
    private List<Asker> waiting = new ArrayList<>();

    public Outdated(Environment environment, TickLink ticks, DefinitionTexts texts) {
        this.ticks = ticks;
        this.texts = texts;
        work = environment.newBackgroundQueue();
        clock = environment.clock();
        address = environment.address();
    }

    /** Gives those of the present view, by name. */
    public void find(Consumer<List<Query>> then, Consumer<MillraceException> otherwise) {
        if (waiting.size() >= MOST_WAITING) {
            otherwise.accept(
                    new MillraceException(ErrorCode.UNAVAILABLE, "this node is busy with other such requests"));
        } else {
            waiting.add(new Asker(then, otherwise));
            begin();
        }
    }

    /** For the leader's status. It may be a few seconds behind the queries, but names none that has been dropped. */
    public List<String> problems() {
        ClusterView view = ticks.view();
        String advice = view.follows(Edition.newest())
                ? ". It keeps running. Drop and create it."
                : ". It keeps running. Drop and create it once the upgrade is finalized.";
        List<String> problems = new ArrayList<>();
        findings.stream()
                .filter(finding ->
                        Stream.ofNullable(view.catalog().query(finding.id)).anyMatch(query -> !query.isDropped()))
                .limit(MOST_PROBLEMS)
                .forEach(finding -> problems.add(
                        "Query " + finding.query.name + " is outdated, since " + finding.query.reason + advice));
        if (problems.size() == MOST_PROBLEMS && findings.size() > MOST_PROBLEMS) {
            problems.add("Further queries are outdated: " + (findings.size() - MOST_PROBLEMS)
                    + ". 'millrace upgrade status' names them all.");
        }
        if (unjudgedCount > PAGE) {
            problems.add("Older queries that have yet to be checked for outdated plans: " + unjudgedCount + ".");
        }
        return problems;
    }

    /** The next tick finds that the catalog is another. */
    @Override
    public void onViewReplaced() {}

    @Override
    public void onTick(Tick tick) {
        if (!isCurrent() && clock.steadyMs() >= restsUntilMs && address.equals(ticks.leader())) {
            begin();
        }
    }

    private boolean isCurrent() {
        Catalog catalog = ticks.view().catalog();
        return catalog.equals(surveyed) && catalog.queryVersion() == surveyedVersion;
    }

    private void begin() {
        if (isSurveying) {
            return;
        }
        ClusterView view = ticks.view();
        mayHaveSuspects |= !view.catalog().equals(surveyed);
        Survey survey = new Survey(view);
        if (isCurrent()) {
            survey.finish(findings, mayHaveSuspects);
        } else if (view.catalog().liveQueryCount() == 0 || (!mayHaveSuspects && !hasReplacedInput(view))) {
            survey.finish(List.of(), false);
        } else {
            survey.start(new Replanning(view));
        }
    }

    private static boolean hasReplacedInput(ClusterView view) {
        return view.derived().all().stream()
                .flatMap(stream -> stream.plan().inputs().stream())
                .flatMap(input -> view.catalog().lives(input.query()).stream())
                .anyMatch(life -> life.registration().takesOver());
    }

    private final class Survey {
        private final Catalog catalog;
        private final long version;
        private final boolean isAtNewestLevel;
        private final List<Asker> askers = waiting;
        private List<Replanning.Suspect> suspects = List.of();

        Survey(ClusterView view) {
            catalog = view.catalog();
            version = catalog.queryVersion();
            isAtNewestLevel = view.follows(Edition.newest());
            waiting = new ArrayList<>();
            isSurveying = true;
        }

        void start(Replanning replanning) {
            Contained.run(work, () -> unjudged(replanning), left -> judge(replanning, left), this::fail);
        }

        /** On the queue. It keeps only the verdicts that still hold. */
        private List<Replanning.Suspect> unjudged(Replanning replanning) {
            suspects = replanning.suspects();
            Map<Long, Verdict> kept = new HashMap<>();
            List<Replanning.Suspect> left = new ArrayList<>();
            for (Replanning.Suspect suspect : suspects) {
                Verdict verdict = verdicts.get(suspect.query().id());
                if (verdict != null && verdict.basis == suspect.basis()) {
                    kept.put(suspect.query().id(), verdict);
                } else {
                    left.add(suspect);
                }
            }
            verdicts = kept;
            return left;
        }

        private void judge(Replanning replanning, List<Replanning.Suspect> left) {
            unjudgedCount = left.size();
            if (left.isEmpty()) {
                Contained.run(work, this::conclusion, Runnable::run, this::fail);
                return;
            }
            List<Replanning.Suspect> page = left.subList(0, Math.min(PAGE, left.size()));
            texts.read(
                    page.stream()
                            .map(suspect -> new Inquiry.Subject(
                                    Inquiry.Kind.QUERY, suspect.query().name()))
                            .toList(),
                    read -> Contained.run(
                            work,
                            () -> {
                                judgePage(replanning, page, read);
                                return left.subList(page.size(), left.size());
                            },
                            rest -> judge(replanning, rest),
                            this::fail),
                    this::fail);
        }

        /** On the queue. A query that has been dropped meanwhile has no text. */
        private void judgePage(Replanning replanning, List<Replanning.Suspect> page, List<String> read) {
            for (int at = 0; at < page.size(); at++) {
                Replanning.Suspect suspect = page.get(at);
                String reason = read.get(at).isEmpty() ? null : replanning.reasonFor(suspect.query(), read.get(at));
                verdicts.put(suspect.query().id(), new Verdict(suspect.basis(), reason));
            }
        }

        /** On the queue. Gives what is left to do on the loop. */
        private Runnable conclusion() {
            List<Finding> found = suspects.stream()
                    .map(Replanning.Suspect::query)
                    .flatMap(query -> Stream.ofNullable(verdicts.get(query.id()))
                            .flatMap(verdict -> Stream.ofNullable(verdict.reason))
                            .map(reason -> new Finding(
                                    query.id(), new Query(query.name().written(), reason))))
                    .sorted(Comparator.comparing(finding -> finding.query.name))
                    .toList();
            boolean hasAny = !suspects.isEmpty();
            return () -> finish(found, hasAny);
        }

        void finish(List<Finding> found, boolean hasSuspects) {
            findings = found;
            surveyed = catalog;
            surveyedVersion = version;
            mayHaveSuspects = hasSuspects || !isAtNewestLevel;
            askers.forEach(asker ->
                    asker.then.accept(found.stream().map(Finding::query).toList()));
            end();
        }

        private void fail(MillraceException error) {
            askers.forEach(asker -> asker.otherwise.accept(error));
            end();
        }

        private void end() {
            isSurveying = false;
            unjudgedCount = 0;
            restsUntilMs = clock.steadyMs() + REST_MS;
            if (!waiting.isEmpty()) {
                begin();
            }
        }
    }
}
