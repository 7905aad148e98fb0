// The part of the address after `#`: a page, and on the page of queries perhaps a query and how it is shown.

import { html } from "./dom.js";

const PAGES = ["overview", "alarms", "queries", "sql"];

export function currentRoute() {
  const [page, rest] = location.hash.slice(2).split("?");
  const parameters = new URLSearchParams(rest);
  return { page: PAGES.includes(page) ? page : PAGES[0], query: parameters.get("name"), parameters };
}

/** Gives each named parameter its list of values, with no new step in the browser's history. */
export function setParameters(changed) {
  const { page, parameters } = currentRoute();
  for (const [name, values] of Object.entries(changed)) {
    parameters.delete(name);
    values.forEach((value) => parameters.append(name, value));
  }
  history.replaceState(null, "", `#/${page}?${parameters}`);
}

export function queryLink(name, ...more) {
  return html("a", { href: `#/queries?${new URLSearchParams({ name })}`, title: name }, html("bdi", {}, name), more);
}

export function showPage(page) {
  for (const each of PAGES) {
    document.getElementById(each).hidden = each !== page;
    document.querySelector(`nav a[href="#/${each}"]`).ariaCurrent = each === page ? "page" : null;
  }
}
