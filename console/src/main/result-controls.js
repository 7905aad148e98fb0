// The choices of what a query's chart shows.

import { byId, html } from "./dom.js";
import { isNumeric } from "./values.js";

/** Keys usually come first in a row, and measures last. */
export function offerColumns(columns, hasWindows) {
  const option = ({ name }) => html("option", { value: name }, name);
  const numeric = columns.filter(({ type }) => isNumeric(type));
  const [first] = columns;
  const isKeyed = hasWindows && first !== numeric.at(-1) && !["DOUBLE", "TIMESTAMP"].includes(first.type);
  byId("result-value").replaceChildren(...numeric.map(option));
  byId("result-value").selectedIndex = numeric.length - 1;
  byId("result-key").replaceChildren(option({ name: "nothing" }), ...columns.map(option));
  byId("result-key").selectedIndex = isKeyed ? 1 : 0;
  byId("result-view").options[0].disabled = numeric.length === 0;
  byId("result-view").value = hasWindows && numeric.length > 0 ? "chart" : "table";
}
