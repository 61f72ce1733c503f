// Runs a match from a control room's console, and fails if anything is amiss:
//   node console-room.js URL LOCKSTEP DIR CREDENTIALS
// The cluster has ten channels, all but the first with a gap, the output abroad, a gateway, the operator maria and the reader wall.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { launch } from "./browser.js";

const [url, binary, dir, credentials] = process.argv.slice(2);
/** The channels had a segment by then. It is in seconds since 1970, as their media's times are. */
const began = Date.now() / 1000;
const browser = await launch();
const context = await browser.newContext({ viewport: { width: 1600, height: 910 }, ignoreHTTPSErrors: true, timezoneId: "Asia/Kathmandu" });
const page = await context.newPage();
/** @type {string[]} */
const complaints = [];
page.on("pageerror", (error) => complaints.push(String(error)));
page.on("console", (message) => message.text().includes("Content Security Policy") && complaints.push(message.text()));

/** @param {string[]} args */
const lockstep = (...args) => execFileSync(binary, [...args, "--dir", dir], { encoding: "utf8" });
/** @param {string} selector @param {string | RegExp} [hasText] */
const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
/** @param {string} name */
const button = (name) => page.getByRole("button", { name, exact: true });
/** Presses a button by keyboard, once it is enabled. @param {string} name */
const press = (name) => button(name).and(page.locator(":enabled")).press("Enter");
const dialog = page.getByRole("dialog");

/** @param {Record<string, string>} answers by label */
async function fill(answers) {
  for (const [label, text] of Object.entries(answers)) await dialog.getByLabel(label, { exact: true }).fill(text);
}

/** Says yes to the open question. @param {string | RegExp} result */
async function confirm(result) {
  await dialog.locator(".yes").press("Enter");
  await dialog.waitFor({ state: "detached" });
  await see("#notice.ok", result);
}

/** @param {string} cause */
async function confirmInVain(cause) {
  await dialog.locator(".yes").press("Enter");
  await see("dialog .failure", cause);
}

/** @param {string} name */
const choose = (name) => dialog.getByLabel("Your credential").setInputFiles(`${credentials}/${name}.pem`);

/** @param {string} channel */
async function open(channel) {
  await page.evaluate((name) => (location.hash = name), channel);
  await see("#name", channel);
}

const playhead = () => page.locator("video").evaluate((/** @type {HTMLVideoElement} */ video) => video.currentTime);

/** @param {number} from @param {number} to */
const seePictureBetween = (from, to) => page.waitForFunction(([least, most]) => {
  const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
  return video.readyState >= video.HAVE_CURRENT_DATA && video.currentTime >= least && video.currentTime <= most;
}, [from, to]);

async function aReaderOnlyLooks() {
  await page.goto(url);
  await choose("ashford-store-1");
  await confirmInVain("not a user's");
  assert.equal(await page.locator(".tile").count(), 0);
  await choose("wall");
  await confirm("signed in");
  await see("#user", "wall · reader");
  assert.equal(await page.locator("#actions :enabled, #book:enabled").count(), 0);
  await press("Sign out");
  await choose("maria");
  await confirm("signed in");
  await see("#user", "maria · operator");
}

async function anotherSiteGetsNothing() {
  const elsewhere = createServer((_, response) => response.setHeader("Content-Type", "text/html").end(`<iframe src="${url}"></iframe>`));
  await once(elsewhere.listen(0, "127.0.0.1").unref(), "listening");
  const other = await context.newPage();
  await other.goto(`http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (elsewhere.address()).port}/`);
  assert.equal(await other.frameLocator("iframe").locator("#summary").count(), 0, "the console is framed");
  assert.equal(await other.evaluate((address) => fetch(`${address}api/report`).then(() => "read", () => "refused"), url), "refused");
  await other.close();
}

let priority = 0;

/** @param {string} channel @param {string} action */
async function aColleagueIsQuicker(channel, action) {
  await press(action);
  await dialog.waitFor();
  lockstep("channel", "set", channel, `priority=${++priority}`);
  await confirmInVain("has been changed since");
  await page.keyboard.press("Escape");
}

async function nothingGoesOnAirUnconfirmedOrTwice() {
  await open("ch003");
  await button("Slate").click();
  const yes = await dialog.locator(".yes").boundingBox();
  assert.ok(yes);
  await page.mouse.move(yes.x + 5, yes.y + 5);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  assert.equal(await dialog.locator("form:not([aria-busy])").count(), 1, "a double click confirmed the slate");
  await button("Cancel").click();
  for (const action of ["Slate", "End now"]) await aColleagueIsQuicker("ch003", action);

  await press("Ad break");
  await dialog.waitFor();
  const other = await context.newPage();
  await other.goto(`${url}#ch003`);
  await other.getByRole("button", { name: "Ad break", exact: true }).click();
  await other.getByLabel("Length", { exact: true }).fill("1s");
  await other.getByLabel("Starts in").fill("20m");
  await other.locator("dialog .yes").click();
  await other.locator("#notice.ok").waitFor();
  await other.close();
  await confirmInVain("has been fired since");
  await page.keyboard.press("Escape");

  // The answer is lost, and the slate is taken down before the second try.
  await press("Slate");
  await loseTheAnswer("**/blackouts?");
  lockstep("channel", "blackout", "end", "ch003");
  await page.locator("#rundown .slate").waitFor({ state: "detached" });
  while (/pending|begun|ending/.test(lockstep("channel", "blackout", "list", "ch003"))) await page.waitForTimeout(250);
  await confirmInVain("NOT on air");
  await page.keyboard.press("Escape");
}

/** Says yes, and loses the answer. @param {string} call is a pattern of its address */
async function loseTheAnswer(call) {
  await dialog.waitFor();
  await page.route(call, (route) => route.fetch().then(() => route.abort()), { times: 1 });
  await confirmInVain("not known whether");
}

async function aSecondTrySaysWhatHoldsNow() {
  await open("ch004");
  await press("Set end");
  await loseTheAnswer("**/channels/ch004?");
  lockstep("channel", "set", "ch004", `end=${new Date(Date.now() + 600_000).toISOString()}`);
  await confirmInVain("has been changed since. It now ends at");
  await page.keyboard.press("Escape");

  lockstep("channel", "blackout", "start", "ch004");
  await press("Slate off");
  await loseTheAnswer("**/blackouts?outputs=*");
  while (/begun|ending/.test(lockstep("channel", "blackout", "list", "ch004"))) await page.waitForTimeout(250);
  lockstep("channel", "blackout", "start", "ch004");
  await confirmInVain("someone has set the slate again");
  await page.keyboard.press("Escape");

  // An end that has passed when it is asked for is one that the voters have overrun.
  await page.waitForTimeout(8000);
  lockstep("channel", "blackout", "end", "ch004", "--at", new Date(Date.now() - 8000).toISOString());
  await see("#history p", /ch004: slate from .* ended LATE/);
}

async function aBookingIsPinnedAndDeleted() {
  await press("Book…");
  const port = Number(new URL(url).port) + 198; // the test's own, and never opened
  await fill({ Name: "a<img src=x>", Input: `udp://127.0.0.1:${port}`, Backup: `udp://127.0.0.1:${port + 1}`, "Start (UTC)": "2031-02-30 19:45" });
  await see("#consequence", "is not a time");
  await fill({ "Start (UTC)": "+2d", "End (UTC)": "+2h" });
  await confirmInVain("a<img src=x>");
  await fill({ Name: "replay" });
  await confirm("replay is booked");
  await see("#caption", /Starts at .* \(in 48 h\)/);
  await see(".tile.booked", "replay");
  await press("Blackout");
  await dialog.getByLabel("abroad").check();
  const kickOff = String(/\d{4}-\d\d-\d\dT\S+/.exec(lockstep("channel", "get", "replay").split("start")[1]));
  await fill({ "From (UTC)": kickOff.slice(11, 19) });
  await see("#consequence", kickOff.slice(0, 19).replace("T", " "));
  await page.keyboard.press("Escape");
  for (const action of ["Pin input", "Delete"]) await aColleagueIsQuicker("replay", action);
  await press("Pin input");
  await dialog.getByLabel("On air").selectOption("backup");
  await confirm("pinned to its backup");
  assert.match(lockstep("channel", "get", "replay"), /use.*backup/);
  await press("Delete");
  await confirm("is deleted");
  await page.locator(".tile.booked").waitFor({ state: "detached" });
}

async function aPushIsBookedAndItsAddressCopied() {
  await context.grantPermissions(["clipboard-read", "clipboard-write"]);
  await press("Book…");
  await dialog.getByLabel("Made from").selectOption("push");
  await dialog.getByLabel("Wait from the start").check();
  await fill({ Name: "school", "End if silent for": "20 min" });
  await see("#consequence", "It waits for the venue's push. It ends after 20 min of silence.");
  await confirm("school is booked");
  await see("#schedule", "from a push after");
  await see("#caption", "Starts with its push");
  await press("Push address");
  const [address] = lockstep("channel", "push", "school").split("\n");
  await see("#consequence", address);
  await confirm("is copied");
  assert.equal(await page.evaluate(() => navigator.clipboard.readText()), address);
  await press("Delete");
  await confirm("is deleted");
  await page.locator(".tile.booked").waitFor({ state: "detached" });
}

async function aMatchIsBookedAndExtended() {
  await press("Book…");
  await dialog.getByLabel("Made from").selectOption("source");
  await fill({ Name: "final", "End (UTC)": "+10m" });
  await confirm("final is booked");
  await see("#name", "final");
  await press("Extend");
  await see("#consequence", "15 min later");
  lockstep("channel", "set", "final", `end=${new Date(Date.now() + 3_600_000).toISOString()}`); // a colleague is quicker
  await confirmInVain("has been changed since");
  await page.keyboard.press("Escape");
  await press("Extend");
  await see("#consequence", "(in 75 min)");
  await confirm("final now ends at");
}

async function breaksAndBlackoutsShow() {
  await open("ch001");
  await press("Ad break");
  await fill({ Length: "5m30s" });
  await confirm("has an ad break");
  for (const from of ["now", "+1h"]) {
    await press("Blackout");
    await dialog.getByLabel("abroad").check();
    await fill({ "From (UTC)": from });
    await confirm("on abroad");
  }
  await press("Slate");
  await confirm("slate is going up");
  for (const mark of ["break", "blackout", "slate"]) await Promise.all([see(`#tally .${mark}`), see("#counts", `1 ${mark}`), see(".tile em", mark)]);
  await Promise.all([see("#strip .break"), see("#strip .slate")]);
  await press("Call off: Blackout on abroad");
  await confirm("called off");
  await press("Slate off");
  await confirm("the slate is ending");
  await press("End: Ad break");
  await confirm("ends at");
}

async function endingOneBlackoutLeavesAnother() {
  await open("ch002");
  const until = new Date(Date.now() + 3_600_000).toISOString().replace(/:\d\d\.\d+Z/, ":00Z");
  lockstep("channel", "blackout", "start", "ch002", "--wait", "0s");
  lockstep("channel", "blackout", "start", "ch002", "--wait", "0s", "--until", until);
  await see("#rundown li:nth-child(2)");
  await press("Slate off");
  await confirm("ch002: the slate is ending");
  const listed = lockstep("channel", "blackout", "list", "ch002");
  assert.ok(listed.includes(until) && !listed.includes("open"), listed);
  lockstep("channel", "blackout", "end", "ch002");
}

async function aHighlightIsSaved() {
  await seePictureBetween(began + 9, Infinity); // so that there are ten seconds to go back
  await page.keyboard.press("k");
  const paused = await playhead();
  await page.keyboard.press("j");
  await seePictureBetween(paused - 10.01, paused - 9.99);
  await page.keyboard.press("i");
  await page.keyboard.press("k");
  await seePictureBetween(paused - 7, Infinity);
  await page.keyboard.press("k");
  const marked = (await playhead()) - (paused - 10);
  await page.keyboard.press("o");
  const [download] = await Promise.all([page.waitForEvent("download"), page.keyboard.press("s")]);
  await see("#notice.ok", `Saved ${download.suggestedFilename()}`);
  const probed = execFileSync("ffprobe", ["-v", "error", "-of", "json", "-show_format", await download.path()], { encoding: "utf8" });
  const { duration, nb_streams: streams } = JSON.parse(probed).format;
  assert.ok(streams === 2 && duration > marked - 0.1 && duration < marked + 4.1, `${marked} s were marked, and the file is ${probed}`);
  await page.keyboard.press("n");
  await seePictureBetween(paused, Infinity);
}

async function anIncidentOpensAllItsChannels() {
  await page.locator("#incidents .gap", { hasText: /[67] more/ }).press("Enter");
  await see("#matches", /^(9|10) channels found/); // the new match may have started with a gap too
  await page.locator(".tile", { hasText: "ch010" }).press("Enter");
  await see("#why", /ch010, slot.*a gap, because/s);
  await page.getByRole("searchbox").clear();
}

async function theMatchIsEnded() {
  await open("final");
  const booked = lockstep("channel", "get", "final");
  await press("End now");
  await see("dialog", "cannot be opened again");
  await page.keyboard.press("Enter"); // alone, it says no
  await dialog.waitFor({ state: "detached" });
  assert.equal(lockstep("channel", "get", "final"), booked);
  await press("End now");
  await confirm("final ends at");
}

async function theHistoryNamesEachUser() {
  await see("#history p:has(b:text-is('operator'))", "final: ends at");
  for (const row of ["replay: pinned to the backup", "final: ends at", "ch001: ad break of 5 min 30 s", "ch001: slate from", "ch001: removed blackout"]) {
    await see("#history p:has(b:text-is('maria'))", row);
  }
  await page.getByLabel("Whose history").selectOption({ index: 1 });
  await page.locator("#history p", { hasText: "replay" }).first().waitFor({ state: "detached" });
  await see("#history p", "ch001: slate from");
}

try {
  await aReaderOnlyLooks();
  await anotherSiteGetsNothing();
  await aMatchIsBookedAndExtended();
  await aBookingIsPinnedAndDeleted();
  await aPushIsBookedAndItsAddressCopied();
  await anIncidentOpensAllItsChannels();
  await theMatchIsEnded();
  await nothingGoesOnAirUnconfirmedOrTwice();
  await endingOneBlackoutLeavesAnother();
  await aSecondTrySaysWhatHoldsNow();
  await breaksAndBlackoutsShow();
  await aHighlightIsSaved();
  await see("#strip button:has(.slate) ~ button:has(.blackout):not(:has(.break))");
  await theHistoryNamesEachUser();
  await see(".tile.ended", "final");

  appendFileSync(`${dir}/cluster.yaml`, "revoked: [maria]\n");
  execFileSync(binary, ["apply", `${dir}/cluster.yaml`]);
  await see("#summary", "maria has been revoked");
  assert.ok(await page.locator("main").isHidden(), "a revoked user still sees the cluster");
  assert.deepEqual(complaints, []);
} catch (error) {
  console.error(await page.locator("body").innerText());
  throw error;
} finally {
  await browser.close();
}
