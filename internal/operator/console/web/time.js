// Times as operators read and type them. All are UTC, and go by the console's clock, since a desk's own may be wrong.

const UNIT_MS = { s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000 };

let ahead = 0;

/** @param {string} consoleTime */
export const setClock = (consoleTime) => void (ahead = Date.parse(consoleTime) - Date.now());

export const now = () => Date.now() + ahead;

/** @param {number | string} time */
export const rfc3339 = (time) => new Date(time).toISOString().replace(".000", "");

/** @param {number | string} time */
export const timeOfDay = (time) => rfc3339(time).slice(11, 19);

/** Gives the date too, unless it is today's. @param {number | string} time */
export function when(time) {
  const date = rfc3339(time).slice(0, 10);
  return rfc3339(now()).startsWith(date) ? timeOfDay(time) : `${date} ${timeOfDay(time)}`;
}

/** Words a length that someone chose, as in "2 min 30 s". @param {number} ms */
export function exactLength(ms) {
  const parts = [[Math.floor(ms / UNIT_MS.h), "h"], [Math.floor(ms / UNIT_MS.m) % 60, "min"], [(ms % UNIT_MS.m) / 1000, "s"]];
  return parts.filter(([count]) => count).flat().join(" ") || "0 s";
}

/** Words a length roughly, as for a countdown. @param {number} ms */
export function length(ms) {
  const seconds = Math.ceil(ms / 1000);
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return ms < 3 * UNIT_MS.d ? `${Math.round(ms / UNIT_MS.h)} h` : `${Math.round(ms / UNIT_MS.d)} days`;
}

/** Words a time so that a wrong day or zone stands out: "21:45:00 UTC (in 15 min)". @param {number} time */
export const spell = (time) => `${when(time)} UTC (${time > now() ? `in ${length(time - now())}` : `${length(now() - time)} ago`})`;

/** Reads "90", "90s", "15 min" or "1h30m" as milliseconds. @param {string} text */
export function readLength(text) {
  const compact = text.toLowerCase().replaceAll(" ", "").replace("min", "m").replace(/^[\d.]+$/, "$&s");
  if (!/^(\d{1,5}(\.\d+)?[smhd])+$/.test(compact)) throw new Error(`"${text}" is not a length such as 30s or 2m30s.`);
  const parts = [...compact.matchAll(/([\d.]+)(.)/g)];
  return Math.round(parts.reduce((sum, [, number, unit]) => sum + Number(number) * UNIT_MS[/** @type {"s"} */ (unit)], 0));
}

/**
 * Reads "21:45", "21:45:10 UTC", "2027-05-29 21:45", RFC 3339, or a length such as "+15m" or "-30s".
 * @param {string} text
 * @param {"next" | "last"} occurrence says which day a time of day is on, as seen from `seenFrom`
 * @param {number} [seenFrom]
 * @param {number} [countFrom] is what a length is added to
 */
export function readTime(text, occurrence, seenFrom = now(), countFrom = seenFrom) {
  if (/^[+-].*[a-z]$/i.test(text)) return Math.round((countFrom + Number(`${text[0]}1`) * readLength(text.slice(1))) / 1000) * 1000;
  const parts = /^(?:(\d{4}-\d\d-\d\d)[T ]+)?(\d?\d)(:\d\d(?::\d\d(?:\.\d+)?)?) *(?:UTC|Z|([+-]\d\d:\d\d))?$/i.exec(text);
  const [, date, hour, rest, zone = "Z"] = parts ?? [];
  const time = Date.parse(`${date ?? rfc3339(now()).slice(0, 10)}T${hour?.padStart(2, "0")}${rest}${zone}`);
  // Date.parse takes 30 February for a day in March.
  if (!parts || Number.isNaN(time) || (date && !rfc3339(date).startsWith(date))) {
    throw new Error(`"${text}" is not a time such as 21:45, 2027-05-29 21:45:00 or ${occurrence === "next" ? "+" : "-"}15m.`);
  }
  if (date) return time;
  const days = (seenFrom - time) / UNIT_MS.d;
  return time + UNIT_MS.d * (occurrence === "next" ? Math.ceil(days) : Math.floor(days));
}

/**
 * Reads a start and an end, which may each be left out. The end counts from the start.
 * @param {string} fromText @param {string} untilText @param {number} [seenFrom] is what a time of day is the next after
 */
export function readSpan(fromText, untilText, seenFrom = now()) {
  const from = ["", "now"].includes(fromText) ? undefined : readTime(fromText, "next", seenFrom, now());
  const until = ["", "none"].includes(untilText) ? undefined : readTime(untilText, "next", from ?? seenFrom, from ?? now());
  return {
    from: from === undefined ? undefined : rfc3339(from),
    until: until === undefined ? undefined : rfc3339(until),
    words: `from ${from === undefined ? "now" : spell(from)} until ${until === undefined ? "you end it" : spell(until)}`,
  };
}
