package dev.millrace.sql.plan;

import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A time zone's rules, as the node that planned a query knew them. They travel in the plan, because two Java runtimes
 * may have different zone data, and every node must cut the same days. Offsets are in seconds.
 *
 * @param shifts each change of offset that is listed, in order
 * @param yearlyShifts how the offset changes in each year after those
 */
public record ZoneHistory(String id, int firstOffset, List<Shift> shifts, List<YearlyShift> yearlyShifts) {
    /** No window that ends after 1970 began, or reaches for an edge, before this. */
    private static final Instant KEPT_FROM = Instant.parse("1969-01-01T00:00:00Z");

    /** Zones whose clocks have agreed since then are taken to keep one time. A plan may not depend on the day when it is made. */
    private static final Instant PRESENT_FROM = Instant.parse("2026-01-01T00:00:00Z");

    public record Shift(long epochSecond, int offsetAfter) {}

    /** The parts of a {@link ZoneOffsetTransitionRule}. */
    public record YearlyShift(
            Month month,
            int dayOfMonth,
            @Nullable DayOfWeek dayOfWeek,
            int secondOfDay,
            boolean endOfDay,
            ZoneOffsetTransitionRule.TimeDefinition definition,
            int standardOffset,
            int offsetBefore,
            int offsetAfter) {
        static YearlyShift of(ZoneOffsetTransitionRule rule) {
            return new YearlyShift(
                    rule.getMonth(),
                    rule.getDayOfMonthIndicator(),
                    rule.getDayOfWeek(),
                    rule.getLocalTime().toSecondOfDay(),
                    rule.isMidnightEndOfDay(),
                    rule.getTimeDefinition(),
                    rule.getStandardOffset().getTotalSeconds(),
                    rule.getOffsetBefore().getTotalSeconds(),
                    rule.getOffsetAfter().getTotalSeconds());
        }

        /** At the same instant, though its second may then lie outside the day. */
        private YearlyShift less(int offset) {
            return new YearlyShift(
                    month,
                    dayOfMonth,
                    dayOfWeek,
                    definition == ZoneOffsetTransitionRule.TimeDefinition.UTC ? secondOfDay : secondOfDay - offset,
                    endOfDay,
                    definition,
                    standardOffset - offset,
                    offsetBefore - offset,
                    offsetAfter - offset);
        }

        ZoneOffsetTransitionRule toRule() {
            return ZoneOffsetTransitionRule.of(
                    month,
                    dayOfMonth,
                    dayOfWeek,
                    LocalTime.ofSecondOfDay(secondOfDay),
                    endOfDay,
                    definition,
                    ZoneOffset.ofTotalSeconds(standardOffset),
                    ZoneOffset.ofTotalSeconds(offsetBefore),
                    ZoneOffset.ofTotalSeconds(offsetAfter));
        }
    }

    public static ZoneHistory of(ZoneId zone) {
        ZoneRules rules = zone.getRules();
        return new ZoneHistory(
                zone.getId(),
                rules.getOffset(KEPT_FROM).getTotalSeconds(),
                rules.getTransitions().stream()
                        .filter(shift -> shift.getInstant().isAfter(KEPT_FROM))
                        .map(shift -> new Shift(
                                shift.toEpochSecond(), shift.getOffsetAfter().getTotalSeconds()))
                        .toList(),
                rules.getTransitionRules().stream().map(YearlyShift::of).toList());
    }

    /** Without its name and its past, so that it equals that of any zone which keeps the same time. */
    ZoneHistory present() {
        return new ZoneHistory(
                "",
                toRules().getOffset(PRESENT_FROM).getTotalSeconds(),
                shifts.stream()
                        .filter(shift -> shift.epochSecond > PRESENT_FROM.getEpochSecond())
                        .toList(),
                yearlyShifts);
    }

    /** With every offset less its first. It is only for comparing with another such, whose clocks then shift alike. */
    ZoneHistory fromZero() {
        return new ZoneHistory(
                id,
                0,
                shifts.stream()
                        .map(shift -> new Shift(shift.epochSecond, shift.offsetAfter - firstOffset))
                        .toList(),
                yearlyShifts.stream().map(shift -> shift.less(firstOffset)).toList());
    }

    boolean isFixed() {
        return shifts.isEmpty() && yearlyShifts.isEmpty();
    }

    /** The form in which an expression holds it. */
    public String toText() {
        return Base64.getEncoder()
                .encodeToString(Codec.of(ZoneHistory.class).encode(this).toArray());
    }

    public static ZoneHistory fromText(String text) {
        return Codec.of(ZoneHistory.class).decode(Bytes.of(Base64.getDecoder().decode(text)));
    }

    /** Built from this record alone. */
    public ZoneRules toRules() {
        ZoneOffset first = ZoneOffset.ofTotalSeconds(firstOffset);
        List<ZoneOffsetTransition> transitions = new ArrayList<>();
        ZoneOffset before = first;
        for (Shift shift : shifts) {
            ZoneOffset after = ZoneOffset.ofTotalSeconds(shift.offsetAfter);
            transitions.add(
                    ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(shift.epochSecond, 0, before), before, after));
            before = after;
        }
        return ZoneRules.of(
                first,
                first,
                List.of(),
                transitions,
                yearlyShifts.stream().map(YearlyShift::toRule).toList());
    }

    /** Every offset, and the time of day of every shift, is a sum of these numbers of seconds. */
    public LongStream secondsInUse() {
        return Stream.of(
                        LongStream.of(firstOffset),
                        shifts.stream().flatMapToLong(shift -> LongStream.of(shift.epochSecond, shift.offsetAfter)),
                        yearlyShifts.stream()
                                .flatMapToLong(shift -> LongStream.of(
                                        shift.secondOfDay,
                                        shift.standardOffset,
                                        shift.offsetBefore,
                                        shift.offsetAfter)))
                .flatMapToLong(seconds -> seconds);
    }
}
