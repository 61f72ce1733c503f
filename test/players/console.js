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

try {
  await page.goto(url);
  await see("#counts", `${channels} ok`);
  assert.equal(await page.locator(".tile").count(), Number(channels));

  await page.getByRole("searchbox").fill("002");
  await page.locator(".tile:only-child").click();
  await see("#name", "ch002");
  await page.getByRole("searchbox").clear();
  await seePlaying();

  await drop("brennan-point");
  await see("#why", "published as encoded at ashford and coralline (frames missing at brennan-point)");

  await page.getByRole("button", { name: "Kill ashford" }).click();
  await see(".place.down", "ashford");
  await see("#counts", `${channels} degraded`);
  await see("#strip .unknown");
  await seePlaying();
  await page.getByRole("button", { name: "Start ashford" }).click();
  await see("#counts", `${channels} ok`);
  await see("#strip .absent");
  await seePlaying();

  await drop("ashford", "brennan-point", "coralline");
  await see(".tile.gap", "ch002");
  await see("#why", "a gap, because no site delivered a complete copy in time");
  await seePlaying();
  await seePlaying();
  if (screenshot) await page.screenshot({ path: screenshot });

  await page.locator("#strip button:has(.absent)").last().click();
  await see("#why", "nothing from the encoder at ashford");
  const overflowing = await page.locator("html, .tile > *").evaluateAll((all) => all.filter((e) => e.scrollWidth > e.clientWidth).length);
  assert.equal(overflowing, 0, "text is cut off");
  assert.ok(await page.evaluate(() => document.documentElement.scrollHeight <= innerHeight), "the wall does not fit the screen");
  assert.deepEqual(complaints, []);
} finally {
  await browser.close();
}
