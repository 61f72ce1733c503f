// The cards of the sites and regions.
import { controlSite, getReport } from "./api.js";
import { ask, Shortfall } from "./dialog.js";
import { byID, element, reconcile } from "./dom.js";
import { announce, notify } from "./notice.js";
import { mayAct } from "./session.js";

/** @typedef {import("./api.js").Place} Place */

/** @param {string} site */
const start = (site) => controlSite(site, "start").then(() => announce(`${site} has started.`), (error) => notify(`${site} has not started`, error));

/** @param {Place} site */
const askToKill = ({ name, needed }) => ask({
  title: `Kill ${name}?`,
  verb: "Kill",
  grave: true,
  order: () => ({
    consequence: needed ? `Without it, ${needed}.` : "The other two sites can carry on without it.",
    async run() {
      const warned = needed;
      needed = (await getReport({})).sites.find((site) => site.name === name)?.needed;
      if (needed && !warned) throw new Shortfall(`Not done, since things have changed. Without it, ${needed}. Press Kill again to go on.`);
      await controlSite(name, "kill");
      return `${name} is killed.`;
    },
  }),
});

/** @param {import("./api.js").ClusterNode} node */
const describe = ({ name, version, state, reason }) => `${name}${version ? ` (${version})` : ""}: ${reason ?? state}`;

/** @param {Place} place */
const makeCard = ({ name }) => element("li", {}, element("b", {}, name), element("small", {}), element("button", { hidden: true }));

/** @param {import("./api.js").Report} report */
export function showPlaces({ sites, regions, offers }) {
  for (const [id, places, verb] of /** @type {const} */ ([["sites", sites, "voting"], ["regions", regions, "serving"]])) {
    reconcile(byID(id), places, (place) => place.name, makeCard, (card, place) => {
      const [, detail, button] = /** @type {HTMLButtonElement[]} */ ([...card.children]);
      card.className = `place ${place.state}`;
      card.title = [...place.nodes, ...(place.encoders ?? [])].map(describe).join("\n");
      detail.textContent = { ok: place.tiebreaker ? `${verb}, as the tiebreaker` : verb, down: `down: ${place.nodes[0]?.reason}`, paused: "paused: waiting for two sites" }[place.state] ?? place.reason ?? "";
      const offer = id === "sites" ? offers?.[place.name] : undefined;
      if (offer === "none") detail.textContent += " (started from outside)";
      button.hidden = !offer || offer === "none" || !mayAct();
      button.onclick = () => (offer === "kill" ? askToKill(place) : start(place.name));
      button.textContent = offer === "kill" ? "Kill" : "Start";
      button.ariaLabel = `${button.textContent} ${place.name}`;
    });
  }
}
