// Connects the console's parts, and draws the page that is showing.

import { AlarmActions } from "./alarm-actions.js";
import { AlarmsPage } from "./alarms-page.js";
import { Alarms } from "./alarms.js";
import { drawBanner } from "./banner.js";
import { Cluster } from "./cluster.js";
import { byId } from "./dom.js";
import { setUpEditor } from "./editor.js";
import { OverviewPage } from "./overview-page.js";
import { QueryPanel } from "./query-panel.js";
import { currentRoute, showPage } from "./routes.js";
import { Search } from "./search.js";
import { askForToken, drawSession, setUpSignIn } from "./sign-in.js";
import { Sinks } from "./sinks.js";

const DRAW_MS = 500;

const cluster = new Cluster();
const alarms = new Alarms(cluster);
const sinks = new Sinks();
const overview = new OverviewPage(cluster, alarms, sinks);
const search = new Search();
const panel = new QueryPanel(cluster, alarms, sinks);
const alarmsPage = new AlarmsPage(alarms);
const actions = new AlarmActions(alarms);
const signedIn = new AbortController();

const PAGES = {
  overview: () => overview.draw(),
  alarms: () => alarmsPage.draw(),
  queries: () => {
    search.follow(cluster.overview?.query_version);
    panel.draw();
  },
};

/** The banner comes last, so that a page that fails to draw goes stale. */
function draw() {
  if (!document.hidden) {
    PAGES[currentRoute().page]?.();
  }
  actions.draw();
  drawSession(cluster.session);
  drawBanner(cluster, alarms);
}

/** Connections are few, so a tab that is out of sight gives up its subscriptions. */
function follow() {
  const { page, query } = currentRoute();
  panel.open(page === "queries" && !document.hidden ? query : null);
  if (document.hidden) {
    alarms.close();
  } else if (cluster.overview) {
    alarms.update();
  }
  draw();
}

function navigate() {
  const { page, query } = currentRoute();
  const isArriving = byId(page).hidden;
  showPage(page);
  follow();
  search.mark(query);
  if (page === "queries" && isArriving) {
    search.refresh();
  }
  if (page === "queries") {
    byId(query === null ? "search" : "query-name").focus();
  }
}

function searchOnSlash(event) {
  if (event.key === "/" && !event.target.matches("input, textarea, select")) {
    event.preventDefault();
    if (currentRoute().page !== "queries") {
      location.hash = "#/queries";
      navigate();
    }
    byId("search").select();
  }
}

setUpSignIn();
setUpEditor();
const { signal } = signedIn;
addEventListener("hashchange", navigate, { signal });
addEventListener("keydown", searchOnSlash, { signal });
document.addEventListener("visibilitychange", follow, { signal });
const timer = setInterval(draw, DRAW_MS);
navigate();

const refusal = await cluster.watch(follow);
clearInterval(timer);
signedIn.abort();
panel.open(null);
actions.close();
alarms.close();
askForToken(refusal);
