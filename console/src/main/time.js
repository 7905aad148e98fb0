// Waiting, and measuring how long ago something was.

export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

/** Reads both clocks, since the steady one stops while a computer sleeps, and the other can be set back. */
export function stopwatch() {
  const steady = performance.now();
  const wall = Date.now();
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}
