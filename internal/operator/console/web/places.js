// The cards of the sites and regions.
import { controlSite } from "./api.js";
import { byID, element, reconcile } from "./dom.js";
import { notify } from "./notice.js";

/** @typedef {import("./api.js").Place} Place */

const dialog = /** @type {HTMLDialogElement} */ (byID("confirm"));

/** @param {string} site @param {"kill" | "start"} action */
const control = (site, action) => controlSite(site, action).catch((error) => notify(site, error));

/** @param {Place} site */
function askToKill({ name, needed }) {
  byID("question").textContent = `Kill ${name}?`;
  byID("consequence").textContent = needed ? `Without it, ${needed}.` : "The other two sites can carry on without it.";
  byID("consequence").className = needed ? "down" : "ok";
  byID("kill").onclick = () => control(name, "kill");
  dialog.showModal();
}

/** @param {import("./api.js").ClusterNode} node */
const describe = ({ name, version, state, reason }) => `${name}${version ? ` (${version})` : ""}: ${reason ?? state}`;

/** @param {Place} place */
const makeCard = ({ name }) => element("li", {}, element("b", {}, name), element("small", {}), element("button", { hidden: true }));

/** @param {import("./api.js").Report} report */
export function showPlaces({ sites, regions, running }) {
  for (const [id, places, verb] of /** @type {const} */ ([["sites", sites, "voting"], ["regions", regions, "serving"]])) {
    reconcile(byID(id), places, (place) => place.name, makeCard, (card, place) => {
      const [, detail, button] = /** @type {HTMLButtonElement[]} */ ([...card.children]);
      card.className = `place ${place.state}`;
      card.title = [...place.nodes, ...(place.encoders ?? [])].map(describe).join("\n");
      detail.textContent = { ok: verb, down: `down: ${place.nodes[0]?.reason}`, paused: "paused: waiting for two sites" }[place.state] ?? place.reason ?? "";
      button.hidden = id !== "sites" || !running;
      button.onclick = () => (running?.[place.name] ? askToKill(place) : control(place.name, "start"));
      button.textContent = running?.[place.name] ? "Kill" : "Start";
      button.ariaLabel = `${button.textContent} ${place.name}`;
    });
  }
}
