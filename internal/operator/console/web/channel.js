// The panel of the selected channel.
import { showActions } from "./actions.js";
import { dropInput } from "./api.js";
import { checkField } from "./dialog.js";
import { byID, element, reconcile, shortened, words } from "./dom.js";
import { showMonitor, stopMonitor } from "./monitor.js";
import { announce, notify } from "./notice.js";
import { when } from "./time.js";

/** @typedef {import("./api.js").Channel} Channel @typedef {import("./api.js").ClusterNode} ClusterNode */

const HEADER_LETTERS = 28;

const form = /** @type {HTMLFormElement} */ (byID("drop"));

let shown = { channel: "", packager: "" };

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const { channel } = shown;
  const fields = new URLSearchParams([...new FormData(form)].map(([name, value]) => [name, String(value)]));
  dropInput(channel, fields).then(() => announce(`Dropping the input of ${channel}.`), (error) => notify("Cannot drop input", error));
});

/** Says what viewers are getting now, wherever the player is. @param {Channel} channel */
function showTally({ content = {}, pinned, has_backup: hasBackup }) {
  const lamps = [
    ["slate", content.slate && "Slate"],
    ["blackout", content.blackout && `Blackout: ${content.blackout.join(", ")}`],
    ["break", content.break && "Ad break"],
    [content.input, hasBackup && content.input && `${content.input} input${pinned === content.input ? ", pinned" : ""}`],
  ];
  byID("tally").replaceChildren(...lamps.filter(([, text]) => text).map(([tone, text]) => element("li", { className: String(tone) }, String(text))));
}

/** @param {string} channel @param {ClusterNode} packager */
function showLinks(channel, { viewers }) {
  const link = (/** @type {string} */ text, /** @type {string} */ file) => element("a", { href: `${viewers}/live/${channel}/${file}` }, text);
  byID("links").replaceChildren(link("HLS", "master.m3u8"), link("DASH", "manifest.mpd"));
}

/** @param {import("./api.js").Report} report */
export const bestPackager = ({ regions }) => regions.flatMap((region) => region.nodes).toSorted((a, b) => rank(a) - rank(b))[0];

/** Any packager that answers serves any channel, but one that is late may be cut off. The last one stays while it serves. @param {ClusterNode} node */
function rank(node) {
  const unfitness = ["late", "down"].indexOf(node.state) + 1;
  return 2 * unfitness + (node.name === shown.packager ? 0 : 1);
}

export function hideChannel() {
  byID("channel").hidden = true;
  shown = { ...shown, channel: "" };
  stopMonitor();
}

/** @param {import("./api.js").Report} report @param {Channel} channel */
export function showChannel(report, channel) {
  const { name, state, reason, start, end, inputs = [] } = channel;
  byID("channel").hidden = false;
  Object.assign(byID("name"), { textContent: shortened(name, HEADER_LETTERS), title: name });
  Object.assign(byID("reason"), { className: state, textContent: reason && state !== "booked" ? `${words(state)}: ${reason}` : words(state) });
  byID("reason").title = reason ?? "";
  const from = channel.awaits_push_from ? `a push after ${when(channel.awaits_push_from)}` : when(start);
  byID("schedule").textContent = end ? `${from} to ${when(end)}` : `from ${from}`;
  byID("inputs").replaceChildren(...inputs.map(({ site, condition, detail }) => element("li", {}, `${site}: ${condition} (${detail})`)));
  showTally(channel);
  showActions(channel, report.outputs);

  const packager = bestPackager(report);
  if (name !== shown.channel || packager.name !== shown.packager) showLinks(name, packager);
  shown = { channel: name, packager: packager.name };
  showMonitor(channel, packager.name);

  form.hidden = !report.offers || !channel.simulated;
  const makeBox = (/** @type {{name: string}} */ site) => checkField(site.name, { name: "site", value: site.name, checked: site === report.sites[0] });
  reconcile(byID("drop-sites"), report.sites, (site) => site.name, makeBox, () => {});
}
