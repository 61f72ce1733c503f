// Keeps the page up to date.
import { addressOf, wanted } from "./address.js";
import { getReport, isRefusal } from "./api.js";
import { book } from "./booking.js";
import { bestPackager, hideChannel, showChannel } from "./channel.js";
import { asking } from "./dialog.js";
import { byID, setText, sleep } from "./dom.js";
import { refreshHistory } from "./history.js";
import { refreshIncidents } from "./incidents.js";
import { causeOf } from "./notice.js";
import { showPlaces } from "./places.js";
import { showSignedOut, showUser } from "./session.js";
import { chooseStrip, refreshStrip } from "./strip.js";
import { now, setClock, timeOfDay } from "./time.js";
import { onWallQuery, showWall, wallQuery } from "./wall.js";

const REFRESH_MS = 1000;
/** How long the last report may stand while the next is awaited. The request itself goes on. */
const OVERDUE_MS = 4000;

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const query = () => ({ channel: wanted().channel, ...wallQuery() });

let selected = "";

/** @param {string} state @param {string} text */
function showSummary(state, text) {
  byID("summary").className = state;
  setText(byID("summary"), text);
}

/** @param {import("./api.js").Report} report */
function draw(report) {
  const { channel, at } = wanted();
  selected = report.selected?.name ?? "";
  // The worst channel opens first, and must then stay, or a button would come to act on another.
  if (!channel && selected) history.replaceState(null, "", addressOf(selected));
  setClock(report.now);
  showUser(report.user);
  showSummary(report.state, report.reason ?? "");
  [document.body.className, main.hidden, byID("channel").ariaBusy] = ["", false, "false"];
  byID("mend").hidden = !report.mend;
  setText(byID("mend"), report.mend ?? "");
  byID("unknown").hidden = !channel || !!selected;
  setText(byID("unknown"), `There is no channel "${channel}", or it is archived. Choose one from the wall.`);
  byID("book").onclick = asking(() => book(report));
  showPlaces(report);
  showWall(report.wall, selected, bestPackager(report).name);
  if (report.selected) showChannel(report, report.selected);
  else hideChannel();
  chooseStrip(selected, at);
  void refreshHistory(selected, report.revision);
}

/** @param {unknown} error */
function showFailure(error) {
  if (isRefusal(error, 401)) {
    [selected, main.hidden, byID("mend").hidden] = ["", true, true];
    hideChannel();
    showSignedOut(error);
    return;
  }
  document.body.className = "stale";
  showSummary("down", `The console does not answer, so the cluster's state is unknown. It may have stopped. (${causeOf(error)})`);
}

/** An answer to a question that has been overtaken is dropped. */
async function refreshReport() {
  const asked = JSON.stringify(query());
  const overdue = setTimeout(() => showFailure(`no answer in ${OVERDUE_MS / 1000} s`), OVERDUE_MS);
  const report = await getReport(query()).finally(() => clearTimeout(overdue));
  if (asked === JSON.stringify(query())) draw(report);
}

let pendingDetails = 0;

/** These wait for a node that is silent, so the report does not wait for them. It also tells of their failures. */
async function refreshDetails() {
  pendingDetails++;
  await Promise.allSettled([refreshStrip(), refreshIncidents(selected)]);
  pendingDetails--;
}

onWallQuery(() => refreshReport().catch(showFailure));
window.onhashchange = () => {
  byID("channel").ariaBusy = String(wanted().channel !== selected);
  refreshReport().then(refreshDetails, showFailure);
};
setInterval(() => setText(byID("clock").children[0], timeOfDay(now())), 200);
for (;;) {
  if (!document.hidden) await refreshReport().then(() => void (pendingDetails === 0 && refreshDetails()), showFailure);
  await sleep(REFRESH_MS);
}
