package dev.millrace.simulator.fleet;

import java.util.List;
import java.util.random.RandomGenerator;

/** The draws that the simulator's choices are made of. */
public final class Dice {
    private final RandomGenerator random;

    public Dice(RandomGenerator random) {
        this.random = random;
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends are included. */
    public int between(int least, int most) {
        return random.nextInt(least, most + 1);
    }

    /** Each order of magnitude is equally likely, since bugs hide at every scale. */
    public long anyScale(long least, long most) {
        return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** At least one. */
    public <T> List<T> someOf(List<T> choices, double share) {
        List<T> chosen = choices.stream().filter(choice -> chance(share)).toList();
        return chosen.isEmpty() ? List.of(oneOf(choices)) : chosen;
    }
}
