// The list of recent incidents, of the cluster or of the selected channel.
import { go } from "./address.js";
import { getIncidents } from "./api.js";
import { byID, element, reconcile, roam } from "./dom.js";

/** @typedef {import("./api.js").Incident} Incident */

const TONES = { gap: "gap", late: "late", cue: "late", unheard: "degraded", input: "degraded", blank: "degraded", filled: "degraded" };

const list = byID("incidents");
const scope = /** @type {HTMLSelectElement} */ (byID("scope"));
const keepTabStop = roam(list);

let selected = "";
let today = "";
const subject = () => (scope.selectedIndex > 0 ? selected : "");

scope.onchange = () => {
  list.replaceChildren();
  refreshIncidents().catch(() => {}); // the next refresh reports it
};

/** @param {string} channel @param {string} now */
export function chooseIncidents(channel, now) {
  today = now.slice(0, 10);
  if (channel === selected) return;
  selected = channel;
  Object.assign(scope.options[1], { textContent: channel, hidden: !channel });
  if (!channel) scope.selectedIndex = 0;
}

/** @param {Incident} incident */
function length({ from, to }) {
  const seconds = Math.ceil((Date.parse(to) - Date.parse(from)) / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

export async function refreshIncidents() {
  const asked = subject();
  const { incidents, silent } = await getIncidents(asked);
  if (asked !== subject()) return;
  const notes = [incidents.length ? "" : "None known.", silent ? `No answer from ${silent.join(", ")}: some may be missing.` : ""];
  byID("incidents-note").textContent = notes.join(" ");
  const makeRow = () => element("button", {}, element("time", {}), element("span", {}), element("b", {}), element("span", {}));
  reconcile(list, incidents, ({ kind, from }) => `${kind} ${from}`, makeRow, (row, incident) => {
    const { kind, from, names, what } = incident;
    const start = from.slice(from.startsWith(today) ? 11 : 0, 19).replace("T", " ");
    [start, length(incident), kind, what].forEach((text, i) => (row.children[i].textContent = text));
    row.className = TONES[kind];
    // A store's silence names no channel, so it opens the selected one.
    row.onclick = () => go(kind === "unheard" ? selected : names[0], from);
  });
  keepTabStop();
}
