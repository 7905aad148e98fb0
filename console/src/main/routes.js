// The part of the address after `#`: a page, and on the page of queries perhaps a query.

import { html } from "./dom.js";

const PAGES = ["overview", "alarms", "queries", "sql"];

export function currentRoute() {
  const [page, parameters] = location.hash.slice(2).split("?");
  return { page: PAGES.includes(page) ? page : PAGES[0], query: new URLSearchParams(parameters).get("name") };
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
