// Lets the Go tests drive Chromium. Each line of input is a request, answered by one line of output.
import { createInterface } from "node:readline";
import { launch } from "./browser.js";

/** @typedef {{page: string, open?: string, evaluate?: string, close?: boolean}} Request */

const browser = await launch();
/** @type {Map<string, import("playwright-core").Page>} */
const pages = new Map();

/** @param {Request} request */
async function serve({ page: name, open, evaluate, close }) {
  const page = pages.get(name) ?? (await browser.newPage());
  pages.set(name, page);
  if (open) await page.goto(open);
  const value = evaluate ? await page.evaluate(evaluate) : null;
  if (close) await page.close();
  return value;
}

for await (const line of createInterface({ input: process.stdin })) {
  const answer = await serve(JSON.parse(line)).then(
    (value) => ({ value }),
    (error) => ({ error: String(error) }),
  );
  console.log(JSON.stringify(answer));
}
await browser.close();
