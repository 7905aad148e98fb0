package dev.millrace.engine.derived;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Holds each input's windows until every input has come as far. */
public final class Alignment {
    private final PriorityQueue<InputWindow> waiting =
            new PriorityQueue<>(Comparator.comparingLong(InputWindow::end).thenComparingInt(InputWindow::input));
    private final long[] reached;
    private long through;

    /** How many inputs have come no further. */
    private int slowest;

    public Alignment(int inputs, long through) {
        reached = new long[inputs];
        Arrays.fill(reached, through);
        this.through = through;
        slowest = inputs;
    }

    /** Each input's come in order. */
    public void add(InputWindow window) {
        waiting.add(window);
        reach(window.input(), window.end());
    }

    /** No later window of the input ends at or before this. */
    public void reach(int input, long time) {
        boolean wasSlowest = reached[input] == through && time > through;
        reached[input] = Math.max(reached[input], time);
        if (wasSlowest && --slowest == 0) {
            through = Arrays.stream(reached).min().orElseThrow();
            slowest =
                    (int) Arrays.stream(reached).filter(each -> each == through).count();
        }
    }

    /** Every window that ends at or before this has come. */
    public long through() {
        return through;
    }

    public boolean hasReady() {
        return !waiting.isEmpty() && waiting.element().end() <= through();
    }

    /** The windows that wait for no other, by their ends and then their inputs. */
    public List<InputWindow> takeReady() {
        List<InputWindow> ready = new ArrayList<>();
        while (hasReady()) {
            ready.add(waiting.remove());
        }
        return ready;
    }
}
