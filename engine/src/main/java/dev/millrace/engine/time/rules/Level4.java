package dev.millrace.engine.time.rules;

import dev.millrace.engine.time.Edition;

/** The rules that came with release 0.3.0 with data format 4. */
public enum Level4 implements NewRule {
    COUNTDOWNS_FROM_EARLY_STAMPS_ARE_DOUBTED,
    FAULTS_IN_JOIN_KEYS_ARE_COUNTED,
    REACHES_ARE_KNOWN_AT_A_SPLIT,
    UNBELIEVED_STAMPS_ARE_LOGGED;

    @Override
    public Edition edition() {
        return Edition.FOURTH;
    }
}
