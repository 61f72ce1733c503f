// Keeps the page up to date.
import { wanted } from "./address.js";
import { getReport } from "./api.js";
import { showChannel } from "./channel.js";
import { byID, sleep } from "./dom.js";
import { chooseIncidents, refreshIncidents } from "./incidents.js";
import { notify } from "./notice.js";
import { showPlaces } from "./places.js";
import { chooseStrip, refreshStrip } from "./strip.js";
import { showWall } from "./wall.js";

const REFRESH_MS = 1000;

/** @type {import("./api.js").Report | undefined} */
let report;

function draw() {
  if (!report) return;
  const { channel, at } = wanted();
  const selected = channel ? report.channels.find((ch) => ch.name === channel) : report.channels[0];
  const name = selected?.name ?? "";
  Object.assign(byID("summary"), { className: report.state, textContent: report.reason });
  Object.assign(byID("mend"), { hidden: !report.mend, textContent: report.mend ?? "" });
  Object.assign(byID("unknown"), { hidden: !channel || !!selected, textContent: `There is no channel "${channel}". Choose one from the wall.` });
  byID("clock").textContent = `${report.at.slice(11, 19)} UTC`;
  showPlaces(report);
  showWall(report.channels, name);
  showChannel(report, selected);
  chooseStrip(name, at, report.at);
  chooseIncidents(name, report.at);
}

async function refresh() {
  try {
    report = await getReport();
    draw();
    await Promise.all([refreshStrip(), refreshIncidents()]);
    document.body.className = "";
  } catch (error) {
    document.body.className = "stale";
    Object.assign(byID("summary"), { className: "down", textContent: "The console does not answer, so the cluster's state is unknown. It may have stopped." });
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
