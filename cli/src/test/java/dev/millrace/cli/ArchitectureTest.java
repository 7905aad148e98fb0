package dev.millrace.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules that keep the modules apart, and the core fit for the simulator. */
class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("dev.millrace");
    private static final List<String> LAYERS = List.of(
            "records",
            "sql",
            "engine",
            "cluster",
            "rivals",
            "server",
            "client",
            "connector",
            "registry",
            "kafka",
            "mqtt",
            "bench",
            "cli",
            "simulator");
    private static final List<String> CLUSTER_LAYERS = Stream.of(
                    "runtime storage view consensus ticks placement sequencer progress control",
                    "log admission coverage fold tables reduce reruns routing",
                    "results delivery derived shards alarms sinks definitions status overview backup archive access")
            .flatMap(line -> Stream.of(line.split(" ")))
            .map(name -> "cluster." + name)
            .toList();
    private static final String[] CORE = packagesOf(List.of("engine", "cluster"));

    @Test
    void eachModuleUsesOnlyThoseBeforeIt() {
        for (int index = 0; index < LAYERS.size() - 1; index++) {
            forbid(LAYERS.get(index), LAYERS.subList(index + 1, LAYERS.size()));
        }
    }

    @Test
    void eachPackageOfTheClusterUsesOnlyThoseBeforeIt() {
        for (int index = 0; index < CLUSTER_LAYERS.size() - 1; index++) {
            forbid(CLUSTER_LAYERS.get(index), CLUSTER_LAYERS.subList(index + 1, CLUSTER_LAYERS.size()));
        }
        String[] layers = packagesOf(CLUSTER_LAYERS);
        noClasses()
                .that()
                .resideInAnyPackage(layers)
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.millrace.cluster")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAPackage("dev.millrace.cluster.*..")
                .should()
                .resideOutsideOfPackages(layers)
                .check(PRODUCT);
    }

    @Test
    void theClientAndTheSerialReferenceShareNoCodeWithTheEngine() {
        forbid("client", List.of("sql", "engine", "cluster", "server"));
        Stream.of("connector", "registry", "kafka", "mqtt")
                .forEach(part -> forbid(part, List.of("sql", "engine", "cluster", "server")));
        forbid("bench", List.of("sql", "engine", "cluster", "server"));
    }

    @Test
    void theLeaderOnlyReadsTheVotersState() {
        String[] deciders = packagesOf(List.of("cluster.placement", "cluster.progress", "cluster.control"));
        noClasses()
                .that()
                .resideInAnyPackage(deciders)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(".*\\.(SequencerState|ProducerTable|Watermarks|Registry)")
                .check(PRODUCT);
        noClasses()
                .that()
                .resideInAnyPackage(deciders)
                .or()
                .haveNameMatching(".*\\.sequencer\\.(Sequencer|Followers|TableLoads|RepeatsRoom|clock\\..*)")
                .should()
                .accessTargetWhere(namesMatching(".*\\.(ClusterView|SequencerState)\\.(apply|restore)\\(.*"))
                .check(PRODUCT);
    }

    @Test
    void theCoreStartsNoThreads() {
        forbidInCore("java.lang.Thread.(<init>|sleep|start)\\(.*");
        forbidInCore("java.util.Timer\\..*|java.util.concurrent.(Executors|ForkJoinPool|\\w*ThreadPoolExecutor)\\..*");
        forbidInCore("java.*\\.parallel\\w*\\(.*");
        forbidInCore(
                "java.util.concurrent.CompletableFuture.(\\w+Async\\((?!.*Executor)|orTimeout|completeOnTimeout|delayedExecutor).*");
    }

    @Test
    void theCoreReadsNoRealClock() {
        forbidInCore("java.lang.System.(currentTimeMillis|nanoTime)\\(\\)|java.util.Date.<init>\\(\\)");
        forbidInCore("java.time.\\w+.now\\(\\)|java.time.Clock.system.*");
    }

    /** One that is slow would make punctual rows seem to be from the future. */
    @Test
    void connectorsGoByTheClustersClockAndNotTheirMachines() {
        noClasses()
                .that()
                .resideInAnyPackage(packagesOf(List.of("connector", "kafka", "mqtt")))
                .should()
                .callMethod(System.class, "currentTimeMillis")
                .check(PRODUCT);
    }

    @Test
    void theCoreDrawsNoUnseededRandomNumbers() {
        forbidInCore(
                "java.util.(Splittable)?Random.<init>\\(\\)|java.lang.(Strict)?Math.random\\(\\)|java.util.UUID.randomUUID\\(\\)");
        forbidInCore("java.util.Collections.shuffle\\(java.util.List\\)|.*\\.(ThreadLocalRandom|SecureRandom)\\..*");
    }

    @Test
    void theCoreTouchesNoRealFileOrSocket() {
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "(java.nio.file|java.nio.channels|java.net|io.netty)\\..*|java.io.(RandomAccess)?File.*")
                .check(PRODUCT);
    }

    /** The classes that are let off deal in whole levels. */
    @Test
    void olderRulesAreAskedForByName() {
        noClasses()
                .that()
                .resideOutsideOfPackage("dev.millrace.engine.time.rules")
                .and()
                .haveNameNotMatching(".*\\.(Edition|Build|Known|Change\\$RulesChanged)")
                .should()
                .accessTargetWhere(namesMatching(".*\\.Edition\\.(SECOND|THIRD|FOURTH|FIFTH|SIXTH|SEVENTH|EIGHTH)"))
                .check(PRODUCT);
    }

    /** A codec numbers the cases in order, and without the clause that order changes from one build to the next. */
    @Test
    void sealedTypesThatMayBeStoredListTheirCases() throws IOException {
        Pattern head = Pattern.compile("sealed interface [^{]*");
        for (String module : List.of(
                "records",
                "sql",
                "engine",
                "cluster/runtime",
                "cluster/consensus",
                "cluster/view",
                "cluster/leader",
                "cluster/log",
                "cluster/delivery",
                "cluster/dataflow",
                "cluster")) {
            try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    String code = Files.readString(file).replaceAll("(?m)^\\s*/?\\*.*", "");
                    assertThat(head.matcher(code).results().map(MatchResult::group))
                            .as("%s", file)
                            .allMatch(declaration -> declaration.contains("permits"));
                }
            }
        }
    }

    private static void forbid(String module, List<String> others) {
        noClasses()
                .that()
                .resideInAnyPackage(packagesOf(List.of(module)))
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(packagesOf(others))
                .check(PRODUCT);
    }

    private static void forbidInCore(String signatures) {
        noClasses()
                .that()
                .resideInAnyPackage(CORE)
                .should()
                .accessTargetWhere(namesMatching(signatures))
                .check(PRODUCT);
    }

    private static DescribedPredicate<JavaAccess<?>> namesMatching(String signatures) {
        Pattern pattern = Pattern.compile(signatures);
        return DescribedPredicate.describe(
                "it matches " + signatures.replace("%", "%%"),
                access -> pattern.matcher(access.getTarget().getFullName()).matches());
    }

    private static String[] packagesOf(List<String> modules) {
        return modules.stream().map(module -> "dev.millrace." + module + "..").toArray(String[]::new);
    }
}
