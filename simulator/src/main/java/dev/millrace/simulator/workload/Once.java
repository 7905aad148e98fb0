package dev.millrace.simulator.workload;

/** A step that several events may set off, of which only the first counts. */
final class Once implements Runnable {
    private final Runnable step;
    private boolean done;

    Once(Runnable step) {
        this.step = step;
    }

    @Override
    public void run() {
        if (!done) {
            done = true;
            step.run();
        }
    }
}
