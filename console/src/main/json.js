// Reads the server's JSON without rounding a BIGINT.

const LONG_INTEGER = /[:,[]-?\d{16,}[,\]}]/;

/** An integer that a double cannot hold comes back as a BigInt. */
export function parse(text) {
  return LONG_INTEGER.test(text) ? JSON.parse(text, keepExact) : JSON.parse(text);
}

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
