// Keeps the page up to date. The selected channel is the address's fragment.
import { getHistory, getReport } from "./api.js";
import { showChannel } from "./channel.js";
import { byID, sleep } from "./dom.js";
import { notify } from "./notice.js";
import { showPlaces } from "./places.js";
import { showStrip } from "./strip.js";
import { showWall } from "./wall.js";

const REFRESH_MS = 1000;

/** @type {import("./api.js").Report | undefined} */
let report;

const selected = () => report?.channels.find((ch) => `#${ch.name}` === location.hash) ?? report?.channels[0];

function draw() {
  if (!report) return;
  Object.assign(byID("summary"), { className: report.state, textContent: report.reason });
  byID("clock").textContent = `${report.at.slice(11, 19)} UTC`;
  showPlaces(report);
  showWall(report.channels, selected()?.name ?? "");
  showChannel(report, selected());
}

async function refresh() {
  try {
    report = await getReport();
    draw();
    const channel = selected();
    const history = channel && (await getHistory(channel.name));
    if (history && history.channel === selected()?.name) showStrip(history);
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    notify("This page is out of date", error);
  }
}

byID("filter").oninput = draw;
window.onhashchange = () => {
  draw();
  void refresh();
};
for (;;) {
  if (!document.hidden) await refresh();
  await sleep(REFRESH_MS);
}
