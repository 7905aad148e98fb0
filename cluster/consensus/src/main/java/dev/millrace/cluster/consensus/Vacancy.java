package dev.millrace.cluster.consensus;

import org.jspecify.annotations.Nullable;

/** What a voter knows of why the last leader's place fell empty. The winner logs it. */
final class Vacancy {
    private @Nullable String lastLeader;
    private boolean wasHandedOver;
    private boolean wasRefused;

    void onLeader(@Nullable String leader) {
        if (leader != null) {
            lastLeader = leader;
            wasHandedOver = false;
            wasRefused = false;
        }
    }

    void onHandover(String from) {
        lastLeader = from;
        wasHandedOver = true;
    }

    void onRefusal() {
        wasRefused = true;
    }

    String cause(String self, long silenceMs) {
        if (lastLeader == null) {
            return "this node knew of no leader";
        } else if (lastLeader.equals(self)) {
            return "no other voter took over from this one";
        } else if (wasHandedOver) {
            return lastLeader + " handed over";
        }
        return lastLeader + (wasRefused ? " refused connections" : " was silent for " + silenceMs + " ms");
    }
}
