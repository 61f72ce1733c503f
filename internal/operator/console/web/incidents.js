// The list of recent incidents, of the cluster or of the selected channel.
import { go, wanted } from "./address.js";
import { getIncidents } from "./api.js";
import { byID, element, offerScope, reconcile, roam, setText } from "./dom.js";
import { notify } from "./notice.js";
import { length, when } from "./time.js";
import { find } from "./wall.js";

/** @typedef {import("./api.js").Incident} Incident */

const TONES = { gap: "gap", late: "late", cue: "late", cancel: "late", unheard: "degraded", input: "degraded", blank: "degraded", filled: "degraded" };

const list = byID("incidents");
const scope = /** @type {HTMLSelectElement} */ (byID("scope"));
const keepTabStop = roam(list);

let selected = "";

scope.onchange = () => {
  list.replaceChildren();
  refreshIncidents(selected).catch(() => {}); // the next refresh reports it
};

/** Opens an incident's channel where it began. If it has several, they all go on the wall. @param {Incident} incident */
async function open({ kind, from, names, count }) {
  // A store's silence names no channel, so it opens the selected one.
  go(kind === "unheard" ? wanted().channel : names[0], from);
  if (kind !== "unheard" && count > 1) await find(`${kind}@${from}`);
}

/** @param {string} channel is the selected one */
export async function refreshIncidents(channel) {
  selected = channel;
  const asked = offerScope(scope, selected);
  const { incidents, silent } = await getIncidents(asked);
  if (asked !== offerScope(scope, selected)) return;
  const unheard = silent && (silent.length > 2 ? `${silent.length} packagers` : silent.join(", "));
  byID("incidents-note").textContent = [incidents.length ? "" : "None known.", unheard ? `No answer from ${unheard}: some may be missing.` : ""].join(" ");
  const makeRow = () => element("button", {}, element("time", {}), element("span", {}), element("b", {}), element("span", {}));
  reconcile(list, incidents, ({ kind, from }) => `${kind} ${from}`, makeRow, (row, incident) => {
    const { kind, from, to, what } = incident;
    [when(from), length(Date.parse(to) - Date.parse(from)), kind, what].forEach((text, i) => setText(row.children[i], text));
    row.className = TONES[kind];
    row.onclick = () => open(incident).catch((error) => notify("Cannot open the incident", error));
  });
  keepTabStop();
}
