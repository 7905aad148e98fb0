// Numbers and times as people read them. Times are in the browser's zone.

const GROUPED = new Intl.NumberFormat("en-US");
const COMPACT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const EXACT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 7 });
const SHORT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 6 });
const CLOCK = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" };
const SECONDS = new Intl.DateTimeFormat("en-GB", CLOCK);
const MILLISECONDS = new Intl.DateTimeFormat("en-GB", { ...CLOCK, fractionalSecondDigits: 3 });
const DAY = new Intl.DateTimeFormat("sv-SE", { year: "numeric", month: "2-digit", day: "2-digit" });
const LAST_DATE_MS = 8.64e15;

export const UNKNOWN = "–";

export const whole = (number) => GROUPED.format(Math.round(number));

/** For an axis: whole if that fits, and otherwise rounded. */
export const tick = (number) => (Math.abs(number) < 1e6 ? EXACT : SHORT).format(number);

export const compact = (number) => COMPACT.format(number);

export const counted = (count, one, many = `${one}s`) => `${whole(count)} ${count === 1 ? one : many}`;

export function duration(ms) {
  const units = [
    [86_400_000, "d"],
    [3_600_000, "h"],
    [60_000, "min"],
    [1000, "s"],
  ];
  const [size, name] = units.find(([unitMs]) => ms >= unitMs) ?? [1, "ms"];
  return `${Number((ms / size).toFixed(size > 1 && ms < 10 * size ? 1 : 0))} ${name}`;
}

export const clock = (ms) => SECONDS.format(ms);

export const day = (ms) => DAY.format(ms);

/** With its date, unless that is today. */
export function instant(ms) {
  if (Math.abs(Number(ms)) > LAST_DATE_MS) {
    return String(ms);
  }
  return day(ms) === day(Date.now()) ? MILLISECONDS.format(ms) : `${day(ms)} ${MILLISECONDS.format(ms)}`;
}
