// Makes and updates elements. Strings become text nodes and are never parsed, so users' text stays text.

const SVG = "http://www.w3.org/2000/svg";

export const byId = (id) => document.getElementById(id);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) => fill(document.createElementNS(SVG, tag), attributes, children);

/**
 * Gives the parent these children. It changes the old ones in place, which keeps focus, selection and scrolling.
 * An element with a `data-key` only ever stands for that key.
 */
export function render(parent, ...children) {
  patchChildren(parent, html("div", {}, children));
}

/** A column is `{title, number}`, and a cell is anything that can be a child. Rows may have keys. */
export function table(columns, rows, keys = []) {
  const classOf = (index) => ({ class: columns[index].number && "number" });
  const heads = columns.map((column, index) => html("th", { scope: "col", ...classOf(index) }, column.title));
  const body = rows.map((row, place) =>
    html(
      "tr",
      { "data-key": keys[place] },
      row.map((cell, index) => html("td", classOf(index), cell)),
    ),
  );
  return html("table", {}, html("thead", {}, html("tr", {}, heads)), html("tbody", {}, body));
}

export const empty = (text) => html("p", { class: "empty" }, text);

const isPresent = (value) => value !== undefined && value !== null && value !== false;

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes).filter(([, given]) => isPresent(given))) {
    element.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity).filter(isPresent)) {
    element.append(child);
  }
  return element;
}

const keyOf = (node) => node.dataset?.key;

/** What is left over goes first, so that the rest need not be moved, which would take their focus. */
function patchChildren(parent, model) {
  const present = [...parent.childNodes];
  const keyed = new Map(present.map((node) => [keyOf(node), node]));
  const plain = present.filter((node) => keyOf(node) === undefined).values();
  const pairs = [...model.childNodes].map((wanted) => {
    const old = keyOf(wanted) === undefined ? plain.next().value : keyed.get(keyOf(wanted));
    return [old?.nodeName === wanted.nodeName ? old : wanted, wanted];
  });
  const used = new Set(pairs.map(([node]) => node));
  present.filter((node) => !used.has(node)).forEach((node) => node.remove());
  let next = parent.firstChild;
  for (const [node, wanted] of pairs) {
    if (node === next) {
      next = node.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
    if (node !== wanted) {
      patch(node, wanted);
    }
  }
}

function patch(node, model) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== model.data) {
      node.data = model.data;
    }
  } else if (!node.isEqualNode(model)) {
    node
      .getAttributeNames()
      .filter((name) => !model.hasAttribute(name))
      .forEach((name) => node.removeAttribute(name));
    for (const { name, value } of model.attributes) {
      node.setAttribute(name, value);
    }
    patchChildren(node, model);
  }
}
