// The cards of the sites and regions.
import { controlSite } from "./api.js";
import { byID, element, reconcile } from "./dom.js";
import { notify } from "./notice.js";

/** @param {import("./api.js").Place} place */
function makeCard({ name }) {
  const button = element("button", { hidden: true });
  button.onclick = () =>
    controlSite(name, button.value === "kill" ? "kill" : "start").catch((error) => notify(name, error));
  return element("li", {}, element("b", {}, name), element("small", {}), button);
}

/** @param {import("./api.js").Report} report */
export function showPlaces({ sites, regions, running }) {
  for (const [id, places, verb] of /** @type {const} */ ([["sites", sites, "voting"], ["regions", regions, "serving"]])) {
    reconcile(byID(id), places, (place) => place.name, makeCard, (card, place) => {
      const [, detail, button] = /** @type {HTMLButtonElement[]} */ ([...card.children]);
      card.className = `place ${place.state}`;
      card.title = place.nodes.map((node) => `${node.name}: ${node.reason ?? node.state}`).join("\n");
      detail.textContent = { ok: verb, down: "down" }[place.state] ?? place.reason ?? "";
      button.hidden = id !== "sites" || !running;
      button.value = running?.[place.name] ? "kill" : "start";
      button.textContent = running?.[place.name] ? "Kill" : "Start";
      button.ariaLabel = `${button.textContent} ${place.name}`;
    });
  }
}
