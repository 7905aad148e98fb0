// Reads the server's JSON without rounding a BIGINT.

const LONG_INTEGER = /[:,[]-?\d{16,}[,\]}]/;

/** An object puts such names first, whatever their order was. No text matches, since its quotes are escaped. */
const NUMERIC_NAME = /([{,]")(\d+":)/g;
const MARK = "\0";
const NAMES = Symbol("the names in their order");

/** An integer that a double cannot hold comes back as a BigInt. */
export function parse(text) {
  const marked = text.replace(NUMERIC_NAME, "$1\\u0000$2");
  if (marked !== text) {
    return JSON.parse(marked, (key, value, context) => keepOrder(keepExact(key, value, context)));
  }
  return LONG_INTEGER.test(text) ? JSON.parse(text, keepExact) : JSON.parse(text);
}

/** The names of a parsed object, as they were sent. */
export const namesOf = (object) => object[NAMES] ?? Object.keys(object);

/** Yields the documents of a stream of NDJSON, as many at a time as have come. */
export async function* linesOf(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let unfinished = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    const lines = part.value.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop();
    yield lines.map(parse);
  }
}

function keepExact(key, value, context) {
  const isRounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
  return isRounded ? BigInt(context.source) : value;
}

function keepOrder(value) {
  if (value?.constructor !== Object) {
    return value;
  }
  const entries = Object.entries(value).map(([name, each]) => [name.startsWith(MARK) ? name.slice(1) : name, each]);
  return { ...Object.fromEntries(entries), [NAMES]: entries.map(([name]) => name) };
}
