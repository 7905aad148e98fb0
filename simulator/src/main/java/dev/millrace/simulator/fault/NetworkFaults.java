package dev.millrace.simulator.fault;

import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.world.FakeNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Partitions, which add up, and links that lose, repeat, reorder or delay frames. */
final class NetworkFaults {
    private record Cut(List<String> senders, List<String> receivers, boolean bothWays) {}

    private final Fleet fleet;
    private final Dice dice;
    private final FakeNetwork network;
    private final Spells spells;
    private final List<Cut> cuts = new ArrayList<>();

    NetworkFaults(Fleet fleet, Spells spells) {
        this.fleet = fleet;
        this.spells = spells;
        dice = fleet.dice();
        network = fleet.world().network();
    }

    void partition(Host victim, boolean bothWays) {
        double share = dice.chance(0.5) ? 0 : 0.35;
        Map<Boolean, List<String>> sides = fleet.hosts().stream()
                .map(Host::address)
                .collect(Collectors.partitioningBy(address -> address.equals(victim.address()) || dice.chance(share)));
        boolean sender = dice.chance(0.5);
        cut(new Cut(Objects.requireNonNull(sides.get(sender)), Objects.requireNonNull(sides.get(!sender)), bothWays));
    }

    void cutLink(Host victim) {
        cut(new Cut(List.of(victim.address()), List.of(fleet.anyHost().address()), dice.chance(0.5)));
    }

    void spoil() {
        double loss = dice.anyScale(1, 300) / 1000.0;
        double repeats = dice.anyScale(1, 300) / 1000.0;
        double late = dice.anyScale(1, 300) / 1000.0;
        long lateMs = dice.anyScale(2, 1000);
        spells.cast(
                "bad network",
                "(lost " + loss + ", repeated " + repeats + ", late " + late + " by " + lateMs + " ms)",
                () -> setQuality(loss, repeats, late, lateMs),
                () -> setQuality(0, 0, 0, 0));
    }

    void slowDown(Host victim) {
        long extraMs = dice.anyScale(5, 800);
        String address = victim.address();
        spells.cast(
                "slow links",
                "of " + victim + " by " + extraMs + " ms",
                () -> network.setSlowLinks((from, to) -> from.equals(address) || to.equals(address), extraMs),
                () -> network.setSlowLinks((from, to) -> false, 0));
    }

    private void setQuality(double loss, double repeats, double late, long lateMs) {
        network.setLossRate(loss);
        network.setRepeatRate(repeats);
        network.setReordering(late, lateMs);
    }

    private void cut(Cut cut) {
        spells.cast(
                cut.toString(),
                "",
                () -> {
                    cuts.add(cut);
                    rewire();
                },
                () -> {
                    cuts.remove(cut);
                    rewire();
                });
    }

    private void rewire() {
        network.heal();
        for (Cut cut : cuts) {
            network.partitionOneWay(cut.senders(), cut.receivers());
            if (cut.bothWays()) {
                network.partitionOneWay(cut.receivers(), cut.senders());
            }
        }
    }
}
