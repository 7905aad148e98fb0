package dev.millrace.simulator.workload;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.JoinSpec;
import dev.millrace.simulator.history.PatternRun;
import dev.millrace.simulator.history.StreamSpec;
import dev.millrace.simulator.patterns.PatternMaker;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Creates queries with MATCH_RECOGNIZE, alone or in crowds that read the same rows, and follows them. */
final class PatternSeeker {
    private static final int MOST_PATTERNS = 12;

    private final Fleet fleet;
    private final Dice dice;
    private final History history;
    private final Definer definer;
    private final List<Follower> followers = new ArrayList<>();
    private int made;

    PatternSeeker(Fleet fleet, History history, Definer definer) {
        this.fleet = fleet;
        this.history = history;
        this.definer = definer;
        dice = fleet.dice();
    }

    List<Follower> followers() {
        return followers;
    }

    void addSome(boolean hasTable) {
        if (made >= MOST_PATTERNS) {
            return;
        }
        StreamSpec stream = dice.oneOf(history.streams);
        int leastK = dice.between(0, 1);
        JoinSpec join = hasTable && dice.chance(0.3) ? dice.oneOf(List.of(JoinSpec.values())) : JoinSpec.NONE;
        List<PatternRun> runs = Stream.generate(() -> new PatternRun(
                        "pattern" + made++, PatternMaker.draw(dice), stream, leastK, join, 0, new History()))
                .limit(dice.anyScale(1, MOST_PATTERNS))
                .toList();
        String sql = runs.stream().map(PatternRun::sql).collect(Collectors.joining(";\n"));
        definer.define(
                runs.get(0).name(),
                sql,
                reply -> runs.forEach(run -> follow(run.startingAt(Objects.requireNonNull(reply.startsAt())))));
    }

    /** The others that read its rows must go on as before. */
    void dropOne() {
        List<String> live = history.patterns.stream()
                .map(PatternRun::name)
                .filter(name -> !definer.isBusyWith(name) && !history.patternEnds.containsKey(name))
                .toList();
        if (!live.isEmpty()) {
            String name = dice.oneOf(live);
            definer.define(
                    name,
                    "DROP QUERY " + name,
                    reply -> history.patternEnds.put(name, Objects.requireNonNull(reply.endsAt())));
        }
    }

    private void follow(PatternRun run) {
        history.patterns.add(run);
        followers.add(new Follower(
                fleet, run.heard(), List.of(run.name()), new Follower.Habits(false, false, dice.chance(0.5), null)));
    }
}
