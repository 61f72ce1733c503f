// The list of who changed what, in the cluster or in the selected channel.
import { control } from "./api.js";
import { byID, element, offerScope } from "./dom.js";
import { causeOf } from "./notice.js";
import { exactLength, when } from "./time.js";

/** @typedef {import("./api.js").Change} Change @typedef {import("./api.js").Blackout} Blackout */

const SHOWN = 200;
const MAX_DETAIL = 160;

const list = byID("history");
const scope = /** @type {HTMLSelectElement} */ (byID("history-scope"));

let latest = { channel: "", revision: 0 };
/** Whose history the list has, and at which revision. */
let loaded = "";
let isLoading = false;

scope.onchange = () => refreshHistory(latest.channel, latest.revision);

/** @param {Blackout} blackout */
const describeBlackout = ({ outputs, from, until }) =>
  `${outputs ? `blackout on ${outputs.join(", ")}` : "slate"} from ${when(from)}${until ? ` to ${when(until)}` : ""}`;

/** Words what the voters reported. @param {Blackout} blackout */
const describeStart = ({ state, began, late }) => (began ? `began ${late ? "LATE, " : ""}at ${when(began)}` : state);

/** Words how the voters went on past the end that was asked for. @param {Blackout} blackout */
export const howItOverran = ({ until = "", asked_until: asked = "", called_off: calledOff, ended_late: late }) =>
  calledOff ? `was called off too late, and AIRED until ${when(until)}` : `ended ${late ? "LATE, " : ""}at ${when(until)}, not at ${when(asked)}`;

/** Words what the manifests have of a break that was not as asked. @param {NonNullable<import("./api.js").Cue["aired"]>} aired */
export const howItAired = ({ from, until }) => (from ? `${until ? "AIRED" : "is ON AIR"} from ${when(from)}${until ? ` to ${when(until)}` : ""}` : "NEVER aired");

/**
 * A change has all of a channel's blackouts. Only those that differ from the list before are this user's doing.
 * @param {Blackout[]} list @param {Blackout[] | undefined} before is undefined if the history does not reach back to it
 */
function describeBlackouts(list, before) {
  const [is, was] = [list.map(describeBlackout), before?.map(describeBlackout)];
  if (!was) return `its blackouts become: ${is.reverse().join("; ") || "none"}`;
  const added = is.filter((words) => !was.includes(words));
  return added.join("; ") || `removed ${was.filter((words) => !is.includes(words)).join("; ")}`;
}

/** Words one key that a change set. @param {string} key @param {any} value */
function describeKey(key, value) {
  if (key === "slate_picture" && value) return "a new picture for the slate";
  if (value === null) return `no ${key}`;
  if (key === "start" || key === "end") return `${key}s at ${when(value)}`;
  if (key === "feed" && Object.keys(value).join() === "use") return value.use ? `pinned to the ${value.use} input` : "input unpinned";
  return `${key} ${typeof value === "string" ? value : JSON.stringify(value)}`;
}

/** @param {Change} event @param {Blackout[] | undefined} blackouts are the channel's before it */
function describe({ action, change = {} }, blackouts) {
  switch (action) {
    case "cue":
      return `ad break of ${exactLength(Date.parse(change.end) - Date.parse(change.start))} at ${when(change.start)}`;
    case "recall":
      return `ad break of ${when(change.start)} ${Date.parse(change.return) > Date.parse(change.start) ? "ended early" : "called off"}`;
    case "blackout":
      return `${describeBlackout(/** @type {Blackout} */ (change))} ${describeStart(/** @type {Blackout} */ (change))}`;
    case "blackout-overran":
      return `${describeBlackout({ from: change.from, outputs: change.outputs, state: "" })} ${howItOverran(/** @type {Blackout} */ (change))}`;
    case "break-differed":
      return `ad break of ${when(change.start)} ${howItAired(change.aired)}, which is not as asked`;
    case "end-differed":
      return `ended ${Date.parse(change.end) > Date.parse(change.asked) ? "LATE" : "EARLY"}, at ${when(change.end)}${change.asked ? `, not at ${when(change.asked)}` : ""}`;
    case "create":
      return ["booked", ...["ladder", "start", "end"].filter((key) => change[key]).map((key) => describeKey(key, change[key]))].join(", ");
    case "change":
      return Object.entries(change).map(([key, value]) => (key === "blackouts" ? describeBlackouts(value ?? [], blackouts) : describeKey(key, value))).join(", ");
  }
  return undefined;
}

/** @param {Change[]} oldestFirst */
function makeRows(oldestFirst) {
  /** @type {Map<string | undefined, Blackout[]>} by channel */
  const blackouts = new Map();
  return oldestFirst.map((event) => {
    const { kind, action, name, change } = event;
    const row = makeRow(event, blackouts.get(name));
    if (kind === "channel" && (action === "create" || change?.blackouts !== undefined)) blackouts.set(name, change?.blackouts ?? []);
    return row;
  });
}

/** @param {Change} event @param {Blackout[] | undefined} blackouts */
function makeRow(event, blackouts) {
  const { time, who, action, kind, name = "", change } = event;
  const exact = `${action} ${JSON.stringify(change) ?? ""}`;
  let words;
  try {
    words = kind === "channel" ? describe(event, blackouts) : action;
  } catch {
    // A file may spell a time in a way that a browser cannot read. The exact change then stands.
  }
  const text = `${kind === "channel" ? name : `${kind} ${name}`.trim()}: ${words ?? exact}`;
  const what = element("span", { title: exact }, text.length > MAX_DETAIL ? `${text.slice(0, MAX_DETAIL)}…` : text);
  return element("p", { className: who === "(cluster)" ? "hint" : "" }, element("time", {}, when(time)), element("b", {}, who), what);
}

/** Reads the history again if the plan or the scope has changed. It needs a quorum, so nothing waits for it. @param {string} channel @param {number} revision */
export async function refreshHistory(channel, revision) {
  latest = { channel, revision };
  const subject = offerScope(scope, channel);
  const wanted = `${subject} ${revision}`;
  if (isLoading || wanted === loaded) return;
  if (!loaded.startsWith(`${subject} `)) list.replaceChildren();
  [isLoading, loaded] = [true, `${subject} `];
  try {
    const { body } = await control("GET", ["history"], { query: { channel: subject, last: String(SHOWN) } });
    list.replaceChildren(...makeRows(body.changes).reverse());
    Object.assign(byID("history-note"), { textContent: "", title: "" });
    loaded = wanted;
  } catch (error) {
    Object.assign(byID("history-note"), { textContent: "The control log does not answer.", title: causeOf(error) });
  }
  isLoading = false;
}
