// The panel of the selected channel: its player, its links and the form that drops its input.
import { dropInput } from "./api.js";
import { byID, element, reconcile } from "./dom.js";
import { notify } from "./notice.js";
import { play } from "./player.js";

const form = /** @type {HTMLFormElement} */ (byID("drop"));
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));

let watching = { channel: "", origin: "", stop: new AbortController() };

form.addEventListener("submit", (event) => {
  event.preventDefault();
  const fields = new URLSearchParams([...new FormData(form)].map(([name, value]) => [name, String(value)]));
  dropInput(watching.channel, fields).catch((error) => notify("Cannot drop input", error));
});

/** @param {string} channel @param {string} origin */
function watch(channel, origin) {
  watching.stop.abort();
  watching = { channel, origin, stop: new AbortController() };
  const url = (/** @type {string} */ file) => new URL(`/live/${channel}/${file}`, origin);
  byID("links").replaceChildren(
    element("a", { href: url("master.m3u8").href }, "HLS"),
    element("a", { href: url("manifest.mpd").href }, "DASH"),
    element("span", {}, url("").href),
  );
  const caption = (/** @type {string} */ text) => void (byID("caption").textContent = text);
  caption("Connecting…");
  const { signal } = watching.stop;
  const throughConsole = new URL(`preview/${encodeURIComponent(origin)}/${channel}/master.m3u8`, document.baseURI);
  void needsSecret(url("master.m3u8"), signal).then(async (needed) => {
    if (!signal.aborted) await play(video, needed ? throughConsole : url("master.m3u8"), caption, signal);
  });
}

/** The player reports any other failure. @param {URL} url @param {AbortSignal} signal */
async function needsSecret(url, signal) {
  const response = await fetch(url, { method: "HEAD", signal }).catch(() => undefined);
  return response?.status === 403;
}

/** @param {import("./api.js").Report} report @param {import("./api.js").Channel | undefined} channel */
export function showChannel(report, channel) {
  byID("channel").hidden = !channel;
  if (!channel) {
    watching.stop.abort();
    watching = { ...watching, channel: "" };
    return;
  }
  byID("name").textContent = channel.name;
  Object.assign(byID("reason"), { className: channel.state, textContent: channel.reason ? `${channel.state.replace("-", " ")}: ${channel.reason}` : channel.state });

  byID("inputs").hidden = !channel.inputs;
  byID("inputs").replaceChildren(...(channel.inputs ?? []).map(({ site, condition, detail }) => element("li", {}, `${site}: ${condition} (${detail})`)));

  // Stay with a packager for as long as it serves.
  const origins = report.regions.flatMap((region) => region.nodes).toSorted((a, b) => rank(a) - rank(b));
  const origin = origins[0].viewers ?? "";
  if (channel.name !== watching.channel || origin !== watching.origin) watch(channel.name, origin);

  form.hidden = !report.running;
  const makeBox = (/** @type {{name: string}} */ { name }) =>
    element("label", {}, checkbox(name, name === report.sites[0].name), name);
  reconcile(byID("drop-sites"), report.sites, (site) => site.name, makeBox, () => {});
}

/** @param {import("./api.js").ClusterNode} node */
function rank(node) {
  // Any packager that answers serves any channel, but one that is late may be cut off.
  const unfitness = ["late", "down"].indexOf(node.state) + 1;
  return 2 * unfitness + (node.viewers === watching.origin ? 0 : 1);
}

/** @param {string} site @param {boolean} checked @returns {Node} */
function checkbox(site, checked) {
  return Object.assign(document.createElement("input"), { type: "checkbox", name: "site", value: site, checked });
}
