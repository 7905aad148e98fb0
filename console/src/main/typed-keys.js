// Reads a key as people type it: bare, as a legend or a list shows it, or as a condition. Case is ignored.

import { text } from "./values.js";

/** A list of a key's columns has these between them. */
export const withoutListCommas = (typed) => typed.replaceAll(/,(?=\s|$)/g, "");

/** Gives the words of a search. Each `column = 'value'` becomes `column=value`. */
export const wordsOf = (typed) =>
  withoutListCommas(typed.toLowerCase())
    .replaceAll(/\s*=\s*/g, "=")
    .replaceAll(/=(['"])(.*?)\1(?!\S)/g, "=$2")
    .split(/\s+/)
    .filter(Boolean);

/** Tells whether a row is one of those that were typed. A value with no column's name before it is one of `key`. */
export function chooser(columns, key, only) {
  const column = columns.find(({ name }) => name === key) ?? { name: key };
  const choices = only.flatMap((typed) => [[{ column, value: typed }], termsOf(typed, columns, column)]);
  const has = (row, { column: { name, type }, value }) => text(row[name], type).toLowerCase() === value.toLowerCase();
  return (row) => choices.length === 0 || choices.some((terms) => terms.every((term) => has(row, term)));
}

/** A comma begins a further term only if a column's name follows it, since a text may have commas of its own. */
function termsOf(typed, columns, bareColumn) {
  const terms = [];
  for (const part of typed.split(",")) {
    const start = part.trimStart();
    const column = columns.find(({ name }) => beginsWith(start, name));
    if (column) {
      terms.push({ column, value: start.slice(column.name.length).replace(/^\s*=?/, "") });
    } else if (terms.length === 0) {
      terms.push({ column: bareColumn, value: part });
    } else {
      terms.at(-1).value += `,${part}`;
    }
  }
  return terms.map(({ column, value }) => ({ column, value: value.trim().replace(/^(['"])(.*)\1$/, "$2") }));
}

const beginsWith = (typed, name) =>
  typed.toLowerCase().startsWith(name.toLowerCase()) && /^[\s=]/.test(typed.slice(name.length));
