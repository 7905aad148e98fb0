package dev.millrace.cluster.view;

import dev.millrace.engine.time.Edition;
import dev.millrace.engine.time.RuleChange;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** What the view knows of the log itself: where it is cut, its checksum, and where each edition of the rules begins. */
final class LogPart implements ViewPart {
    private static final Change.Cut UNCUT = new Change.Cut(0, 1);

    final Map<Edition, Long> editionStarts = new EnumMap<>(Edition.class);
    Change.Cut cut = UNCUT;
    long checksum;

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.Cut.class, newCut -> cut = newCut);
        changes.on(Change.Chained.class, chained -> checksum = chained.checksum());
        changes.on(Change.RulesChanged.class, this::begin);
        changes.on(Change.EditionBegun.class, this::begin);
        changes.ignore(Change.AuditFiled.class);
    }

    private void begin(Change.NewRules rules) {
        if (rules.time() != RuleChange.NOT_YET) {
            editionStarts.put(rules.edition(), rules.time());
        }
    }

    @Override
    public void snapshot(List<Change> changes) {
        changes.add(cut);
        editionStarts.forEach((edition, start) -> changes.add(new Change.EditionBegun(edition, start)));
        changes.add(new Change.Chained(checksum));
    }

    @Override
    public void clear() {
        editionStarts.clear();
        cut = UNCUT;
        checksum = 0;
    }
}
