// Puts users' text into statements, and finds an error's place in them.

export const quoteName = (name) => `"${name.replaceAll('"', '""')}"`;

/** A number that is no exact integer is a DOUBLE, so it gets an exponent. A large BIGINT is a BigInt. */
export function literal(value) {
  if (typeof value === "string") {
    return `'${value.replaceAll("'", "''")}'`;
  }
  return typeof value === "number" && !Number.isSafeInteger(value) ? value.toExponential() : String(value);
}

/** The pattern of SHOW that matches this text, with a wildcard on both sides if one is given. */
export const likeLiteral = (text, wildcard = "") =>
  `'${wildcard}${text.replace(/[\\%_]/g, "\\$&").replaceAll("'", "''")}${wildcard}'`;

/**
 * Where an error's message points, or null if it names no line. The line counts from 0, `from` and `to` are offsets in
 * it, and `offset` is in the whole text.
 */
export function placeOf(message, statements) {
  const [, lineNumber, column] = /^line (\d+)(?:, column (\d+))?:/.exec(message) ?? [];
  const lines = statements.split("\n");
  const line = lineNumber - 1;
  const text = lines[line];
  if (text === undefined) {
    return null;
  }
  const from = column ? column - 1 : 0;
  const word = column ? /^(?:[\p{L}\p{N}_]+|"[^"]*"|'[^']*'|.|)/su.exec(text.slice(from))[0] : text;
  const lineStart = lines.slice(0, line).reduce((length, earlier) => length + earlier.length + 1, 0);
  return { line, from, to: from + word.length, offset: lineStart + from };
}
