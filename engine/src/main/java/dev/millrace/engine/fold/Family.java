package dev.millrace.engine.fold;

import dev.millrace.engine.match.MatchSink;
import dev.millrace.sql.plan.Expr;
import java.util.ArrayList;
import java.util.List;

/**
 * Folds of one template that have the same filter, and differ only in the bounds of their {@link Band}s. Only the first is in the index
 * and takes rows. The others hang from it as the looser rungs of a ladder do, and get their states when a partial is finished.
 */
final class Family {
    /** What its members have in common. */
    record Key(int template, Expr filter, List<Expr> evaluated) {}

    final Key key;

    /** Those that are matching, in the order of the rungs. */
    final List<SharedFold> members = new ArrayList<>(1);

    /** With those that are not matching. */
    int size;

    Family(Key key) {
        this.key = key;
    }

    /** Returns whether it is the first. */
    boolean join(SharedFold fold) {
        members.add(fold);
        relink(members.size() - 2);
        relink(members.size() - 1);
        fold.template.forgetPlan(members.get(0).slot);
        return members.size() == 1;
    }

    /** Returns whether it was the first. */
    boolean leave(SharedFold fold) {
        fold.template.forgetPlan(members.get(0).slot);
        int place = members.indexOf(fold);
        members.remove(place);
        relink(place - 1);
        return place == 0;
    }

    private void relink(int place) {
        if (place >= 0 && (members.size() > 1 || members.get(place).template.isOnLadder(members.get(place).slot))) {
            SharedFold fold = members.get(place);
            fold.template.putOnLadder(
                    fold.slot, place + 1 < members.size() ? members.get(place + 1).slot : MatchSink.NO_SLOT);
        }
    }
}
