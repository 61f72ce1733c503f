// Uses the console of a running `lockstep up` as an operator would, and fails if anything is amiss:
//   node console.js URL CHANNELS [SCREENSHOT.png]
import assert from "node:assert/strict";
import { launch } from "./browser.js";

const [url, channels, screenshot] = process.argv.slice(2);
const browser = await launch();
const page = await browser.newPage({ viewport: { width: 1600, height: 910 } });
/** @type {string[]} */
const complaints = [];
page.on("pageerror", (error) => complaints.push(String(error)));
page.on("console", (message) => message.text().includes("Content Security Policy") && complaints.push(message.text()));
page.on("request", (r) => /^(blob:)?http:\/\/127\.0\.0\.1:/.test(r.url()) || complaints.push(`fetched ${r.url()}`));

/** @param {string} selector @param {string} [hasText] */
const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function seePlaying() {
  const from = await page.evaluate(() => new Promise((resolve) => {
    const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
    video.requestVideoFrameCallback((_, { mediaTime }) => resolve(mediaTime));
  }));
  await page.waitForFunction((time) => Number(document.querySelector("video")?.currentTime) > time + 3, from);
}

/** @param {string[]} sites */
async function drop(...sites) {
  for (const box of await page.getByRole("checkbox").all()) {
    await box.setChecked(sites.includes(await box.inputValue()));
  }
  await page.getByRole("button", { name: "Drop input" }).click();
}

/** @param {string} site @param {string} [warning] */
async function kill(site, warning) {
  await page.getByRole("button", { name: `Kill ${site}` }).click();
  await see("dialog[open]", warning);
  await page.getByRole("dialog").getByRole("button", { name: "Kill" }).click();
}

/** @param {string} selector */
const isInView = (selector) => page.locator(selector).evaluate((e) => {
  const { left, top, height } = e.getBoundingClientRect();
  return e.contains(document.elementFromPoint(left + 2, top + height / 2));
});

try {
  await page.goto(url);
  await see("#counts", `${channels} ok`);
  assert.equal(await page.locator(".tile").count(), Number(channels));

  await page.getByRole("searchbox").fill("002");
  await page.locator(".tile:only-child").click();
  await see("#name", "ch002");
  await page.getByRole("searchbox").clear();
  await seePlaying();

  await page.waitForFunction(() => /** @type {HTMLImageElement | null} */ (document.querySelector(".tile[title^=ch003] img"))?.naturalHeight === 180);
  assert.equal(await page.locator(".tile img").count(), 1);

  await drop("brennan-point");
  await see("#why", "published as encoded at ashford and coralline (frames missing at brennan-point)");

  // Kill asks first, and Enter alone says no.
  let kills = 0;
  page.on("request", (r) => r.url().includes("/kill") && kills++);
  await page.getByRole("button", { name: "Kill coralline" }).click();
  await see("dialog[open]", "Kill coralline?");
  await page.keyboard.press("Enter");
  await kill("ashford");
  await see(".place.down", "ashford");
  await see("#counts", `${channels} degraded`);
  assert.equal(kills, 1);
  await see("#reasons", "degraded: 2 of 3 sites vote");
  await see("#strip .unknown");
  await see("#incidents .degraded", "ashford-store-1");
  await seePlaying();
  await page.getByRole("button", { name: "Start ashford" }).click();
  await see("#counts", `${channels} ok`);
  await see("#strip .absent");
  await seePlaying();

  await drop("ashford", "brennan-point", "coralline");
  await see(".tile.gap:not(.ok ~ *)", "ch002");
  await see("#why", "a gap, because no site delivered a complete copy in time");
  await seePlaying();
  await seePlaying();
  if (screenshot) await page.screenshot({ path: screenshot });

  await page.locator("#strip button:has(.absent)").last().click();
  await see("#why", "nothing from the encoder at ashford");

  // The keyboard reaches a channel, and the wall is one stop for Tab.
  for (const key of ["/", "0", "0", "7", "Enter"]) await page.keyboard.press(key);
  await see("#name", "ch007");
  await page.getByRole("searchbox").fill("ch01");
  await page.keyboard.press("ArrowDown");
  await see(".tile:focus", "ch01");
  for (const key of ["ArrowRight", "Enter"]) await page.keyboard.press(key);
  await see("#name", "ch01");
  await page.getByRole("searchbox").fill("<b>cricket");
  await see("#matches", "No channel matches “<b>cricket”");
  await page.getByRole("searchbox").clear();
  await see("#matches", `${channels} channels`);
  assert.equal(await page.locator('.tile[tabindex="0"]').count(), 1);

  // An incident leads back to its slot, and so does its time.
  const incident = page.locator("#incidents .gap", { hasText: "ch002" }).first();
  const began = await incident.locator("time").innerText();
  await incident.click();
  await see("#why", `${began.slice(-8)} UTC`);
  await see("#why", "a gap, because");
  await page.getByLabel("Go to a time").fill("yesterday");
  await page.keyboard.press("Enter");
  await see("#notice", '"yesterday" is not a time');
  await page.getByLabel("Go to a time").fill("12");
  await page.keyboard.press("Enter");
  await see("#why", "ch002 has no slot 12");
  const before = new Date(Date.parse(`2027-01-01T${began.slice(-8)}Z`) - 4000).toISOString().slice(11, 19);
  await page.getByLabel("Go to a time").fill(`${before} UTC`); // as the placeholder has it
  await page.keyboard.press("Enter");
  await see("#why", "waiting for copies");
  await see("#strip .gap");
  await page.getByRole("button", { name: "Live", exact: true }).click();
  await see("#slots-title", "Recent slots");

  // A narrow window shows the chosen channel, under the headline.
  await page.setViewportSize({ width: 420, height: 700 });
  await page.locator(".tile", { hasText: "ch003" }).click();
  await see("#name", "ch003");
  assert.ok(await isInView("#name") && await isInView("#summary"), "the channel or the headline is out of view");
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth), "the narrow page scrolls sideways");
  await page.setViewportSize({ width: 1600, height: 910 });

  await page.getByLabel("Whose incidents").selectOption("ch003");
  await see("#incidents", "ashford-store-1");
  await incident.waitFor({ state: "detached" });

  await page.goto(`${url}#nope`);
  await see("#unknown", 'There is no channel "nope"');
  assert.ok(await page.getByRole("button", { name: "Drop input" }).isHidden(), "input can be dropped on a channel that was not chosen");
  await page.goto(`${url}#ch001`);
  await see("#why", "ch001, slot");

  const overflowing = await page.locator("html, .tile > *").evaluateAll((all) => all.filter((e) => e.scrollWidth > e.clientWidth).length);
  assert.equal(overflowing, 0, "text is cut off");
  assert.ok(await page.evaluate(() => document.documentElement.scrollHeight <= innerHeight), "the wall does not fit the screen");

  // Neither Enter pressed twice nor the second click of a double click does anything. The page makes both, so no delay comes between.
  const taken = await page.evaluate(() => new Promise((resolve) => {
    new MutationObserver((_, observer) => {
      const dialog = document.querySelector("dialog");
      if (!dialog) return;
      observer.disconnect();
      const options = { bubbles: true, cancelable: true };
      const clicks = [1, 2].map((detail) => new MouseEvent("click", { ...options, detail }));
      const enter = dialog.querySelector("input")?.dispatchEvent(new KeyboardEvent("keydown", { ...options, key: "Enter" }));
      dialog.querySelector("button")?.dispatchEvent(clicks[0]); // Cancel
      resolve({ enter, click: document.body.dispatchEvent(clicks[1]) });
    }).observe(document.body, { childList: true });
    document.getElementById("act-break")?.click();
  }));
  assert.deepEqual(taken, { enter: false, click: false });
  await page.locator("dialog").waitFor({ state: "detached" });

  // A form that has been overtaken warns as a fresh one does.
  await page.getByRole("button", { name: "Kill coralline" }).click();
  await see("dialog[open]", "can carry on");
  await page.evaluate(() => fetch("api/sites/ashford/kill", { method: "POST" }));
  await see(".place.down", "ashford");
  await page.getByRole("dialog").getByRole("button", { name: "Kill" }).click();
  await see("dialog .failure", "would pause: ashford-store-1 does not answer");
  await page.keyboard.press("Escape");
  await kill("coralline", "would pause: ashford-store-1 does not answer");
  await see("#summary.paused", "publishing is paused");
  await see("#caption", "Cannot play");
  await page.getByLabel("Go to a time").fill("-40s");
  await page.keyboard.press("Enter");
  await seePlaying();
  await page.getByRole("button", { name: "Slate", exact: true }).click();
  await see("#notice", "Changes need two sites");
  await see("#mend", "start ashford-store-1");
  assert.equal(await page.locator("#regions .ok").count(), 0, "a region is green");
  await page.route("**/api/**", (route) => route.abort());
  await see("#summary.down", "may have stopped");
  await page.route("**/api/**", () => {}); // it hangs
  await see("#summary.down", "no answer in 4 s");
  assert.deepEqual(complaints, []);
} finally {
  await browser.close();
}
