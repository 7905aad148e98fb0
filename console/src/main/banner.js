// The top of every page: whether it is live, and whether the cluster is well.

import { STALE_AFTER_MS } from "./cluster.js";
import { byId, render } from "./dom.js";
import { clock, compact, duration } from "./format.js";
import { troubles } from "./verdict.js";

let leases = [];

export function drawBanner(cluster, alarms) {
  const { level, text } = judge(cluster, alarms);
  const since = cluster.overview ? `What you see is from ${clock(cluster.overview.time)}.` : "";
  byId("banner").dataset.level = level;
  render(byId("verdict"), text);
  render(byId("as-of"), cluster.overview && !cluster.isStale && `Live at ${clock(cluster.overview.time)}`);
  render(
    byId("stale-reason"),
    cluster.isStale
      ? `No news for ${duration(cluster.ageMs - (cluster.ageMs % 1000))}: ${reason(cluster)}. ${since}`
      : "This page is not being updated.",
  );
  byId("alarm-badge").hidden = alarms.count === 0 && !alarms.doubt;
  render(byId("alarm-badge"), alarms.doubt ? "?" : compact(alarms.count));
  document.title = `${{ stale: "STALE · ", trouble: "Trouble · " }[level] ?? ""}Millrace`;
  holdOffWarning(STALE_AFTER_MS - cluster.ageMs);
}

const reason = (cluster) => cluster.failure ?? `${location.host} does not answer`;

function judge(cluster, alarms) {
  if (cluster.isStale) {
    return { level: "stale", text: `Stale: ${reason(cluster)}` };
  }
  if (!cluster.overview) {
    return { level: "unknown", text: "Connecting" };
  }
  const found = troubles(cluster.overview, cluster.recentDelays);
  if (alarms.doubt) {
    found.push("Alarms are not up to date");
  }
  return found.length > 0
    ? { level: "trouble", text: found.join(" · ") }
    : { level: "good", text: "The cluster is healthy" };
}

/** The style sheet shows the warning. An animation hides it for as long as the news is good for, and ends by itself. */
function holdOffWarning(forMs) {
  leases.forEach((lease) => lease.cancel());
  leases = [...document.querySelectorAll(".when-stale")].map((warning) =>
    warning.animate({ opacity: [0, 0] }, Math.max(0, forMs)),
  );
}
