package dev.millrace.simulator.fault;

import dev.millrace.cluster.status.ClusterStatus;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.history.History;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Draws which faults a run has and how often, and aims them. */
public final class Nemesis {
    private final Fleet fleet;
    private final Dice dice;
    private final Operator operator;
    private final Spells spells;
    private final MachineFaults machines;
    private final NetworkFaults network;
    private final Losses losses;
    private final LoneFaults loneFaults;
    private final SplitFaults splits;
    private final List<Fault> kinds;
    private final long meanGapMs;
    private final boolean onlyLoneFaults;
    private @Nullable Host lastVictim;
    private boolean stopped;

    public Nemesis(Fleet fleet, Operator operator, History history) {
        this.fleet = fleet;
        this.operator = operator;
        dice = fleet.dice();
        spells = new Spells(fleet);
        machines = new MachineFaults(fleet, spells, history);
        network = new NetworkFaults(fleet, spells);
        losses = new Losses(fleet, spells, operator, history);
        splits = new SplitFaults(
                fleet, victim -> strike(dice.oneOf(List.of(Fault.CRASH, Fault.POWER_CUT, Fault.PAUSE)), victim));
        kinds = dice.someOf(List.of(Fault.values()), dice.anyScale(15, 90) / 100.0);
        meanGapMs = dice.anyScale(600, 5000);
        loneFaults = new LoneFaults(fleet, operator, history, this::chooseVictim);
        onlyLoneFaults = fleet.hosts().size() >= ClusterView.COPIES && dice.chance(0.1);
        if (onlyLoneFaults) {
            loneFaults.strikeWhenSettled();
        } else {
            fleet.note("about every " + meanGapMs + " ms, one of " + kinds);
            fleet.world().after(dice.chance(0.15) ? 0 : dice.between(2000, 4000), this::strikeAgainAndAgain);
        }
    }

    /** Ends every fault that can be ended. */
    public void heal() {
        if (!onlyLoneFaults) {
            strikeLastBlow();
        }
        stopped = true;
        losses.stop();
        splits.stop();
        loneFaults.stop();
        spells.endAll();
        fleet.note("all faults end");
    }

    /** Whether the cluster has got over its last damaged disk or lost node. */
    public boolean isMended() {
        return losses.isMended();
    }

    /** See {@link Losses#declareSwitchedOffLost}. */
    public Supplier<List<String>> declareSwitchedOffLost() {
        return losses.declareSwitchedOffLost();
    }

    /** Whatever state the other faults have left, it must survive the loss of any one disk and of all memory. */
    private void strikeLastBlow() {
        if (dice.chance(0.5)) {
            strike(dice.chance(0.8) ? Fault.EMPTY_DISK : Fault.DEATH, chooseVictim());
        }
        if (dice.chance(0.3)) {
            strike(Fault.POWER_CUT_EVERYWHERE, chooseVictim());
        }
    }

    /** Some gaps are short, so that a second fault lands while the cluster is recovering from the first. */
    private void strikeAgainAndAgain() {
        if (!stopped) {
            strike(dice.oneOf(kinds), chooseVictim());
            long gapMs = dice.chance(0.3) ? dice.anyScale(5, 600) : dice.between(0, (int) (2 * meanGapMs));
            fleet.world().after(gapMs, this::strikeAgainAndAgain);
        }
    }

    private Host chooseVictim() {
        ClusterStatus status = operator.status();
        String wanted = dice.chance(0.35) && status != null
                ? status.leader()
                : dice.chance(0.2) && lastVictim != null ? lastVictim.address() : "";
        Host victim = fleet.hosts().stream()
                .filter(host -> host.address().equals(wanted))
                .findAny()
                .orElseGet(fleet::anyHost);
        lastVictim = victim;
        return victim;
    }

    private void strike(Fault fault, Host victim) {
        switch (fault) {
            case CRASH -> machines.crash(victim);
            case POWER_CUT -> machines.cutPower(victim);
            case POWER_CUT_EVERYWHERE -> machines.cutPowerEverywhere();
            case PAUSE -> machines.pause(victim);
            case PARTITION -> network.partition(victim, true);
            case ONE_WAY_PARTITION -> network.partition(victim, false);
            case CUT_LINK -> network.cutLink(victim);
            case BAD_NETWORK -> network.spoil();
            case SLOW_LINKS -> network.slowDown(victim);
            case CLOCK_JUMP -> machines.jumpClock(victim);
            case CLOCK_JUMP_EVERYWHERE -> machines.jumpEveryClock();
            case NO_IDLE_TIME -> machines.starveForks();
            case SLOW_CPU -> machines.slowCpu(victim);
            case SLOW_DISK -> machines.slowDisk(victim);
            case FULL_DISK -> machines.fillDisk(victim);
            case SMALL_DISKS -> machines.shrinkEveryDisk();
            case FAILING_DISK -> machines.failDisk(victim);
            case CORRUPT_DISK -> losses.corruptDisk(victim);
            case EMPTY_DISK -> losses.emptyDisk(victim);
            case OLD_DISK -> losses.oldDisk(victim);
            case SOURCE_LOST_MID_COPY -> losses.emptyDiskMidCopy(victim);
            case CRASH_MID_SPLIT -> splits.strikeAtNextStep(victim);
            case JOIN -> losses.join();
            case DRAIN -> losses.drain(victim);
            case RESHAPE -> losses.reshape();
            case DEATH -> losses.kill(victim);
            case RETURN_FROM_LOST -> losses.loseForAWhile(victim);
            case CANCELLED_DRAIN -> losses.drainForAWhile(victim);
        }
    }
}
