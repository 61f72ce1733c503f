// Opens the first channel in the console of a running `lockstep up`, and fails unless it plays: node console-plays.js URL
import { launch } from "./browser.js";

const browser = await launch();
try {
  const page = await browser.newPage();
  await page.goto(process.argv[2]);
  await page.locator(".tile").first().click();
  await page.waitForFunction(() => Number(document.querySelector("video")?.getVideoPlaybackQuality().totalVideoFrames) > 75);
} finally {
  await browser.close();
}
