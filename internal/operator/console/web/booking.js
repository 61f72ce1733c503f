// The questions about a channel's life: booking it, moving its end, and ending it.
import { go } from "./address.js";
import { awaitVoters, control, getBlackouts, getReport, isRefusal, Refusal, tagOf } from "./api.js";
import { answer, checkField, choiceField, Shortfall, textField } from "./dialog.js";
import { sleep } from "./dom.js";
import { exactLength, now, readLength, readSpan, readTime, rfc3339, spell, when } from "./time.js";

/** @typedef {import("./api.js").Channel} Channel @typedef {import("./dialog.js").Question} Question */

const USUAL_EXTENSION_MS = 15 * 60_000;

/** Reads one address for all sites, or one for each. @param {string} text @param {string[]} sites */
function readAddresses(text, sites) {
  const addresses = text.split(/\s+/);
  if (addresses.length === 1) return text || undefined;
  if (addresses.length !== sites.length) throw new Error(`Give one address, or one each for ${sites.join(", ")}, with spaces between.`);
  return Object.fromEntries(sites.map((site, i) => [site, addresses[i]]));
}

/** The console hears of a change a moment after it is made. @param {string} channel */
async function untilKnown(channel) {
  const deadline = now() + 10_000;
  while (now() < deadline && !(await getReport({ channel }).catch(() => undefined))?.selected) await sleep(250);
}

/** @param {string} name @returns {Promise<string | undefined>} */
const getEnd = async (name) => (await control("GET", ["channels", name])).body.end;

/** Throws if a channel no longer has the end that a change has given it, or may have run on past it. @param {string} name @param {string} asked */
async function checkEndHolds(name, asked) {
  const hasPassed = Date.parse(asked) < Date.parse((await getBlackouts(name)).now);
  const isAsked = (/** @type {string | undefined} */ time) => Date.parse(time ?? "") === Date.parse(asked);
  const end = await awaitVoters(() => getEnd(name), (time) => !hasPassed || !isAsked(time));
  if (isAsked(end) && !hasPassed) return;
  if (isAsked(end)) throw new Shortfall(`${name} is set to end at ${when(asked)} UTC, which has passed. If the sites have run on, History will say so.`);
  if (end && Date.parse(end) <= now()) throw new Shortfall(`${name} ended at ${when(end)} UTC, and NOT at ${when(asked)}. History says why.`);
  throw new Shortfall(`That was done, but ${name} has been changed since. It now ${end ? `ends at ${when(end)} UTC` : "has no end"}.`);
}

/** @param {import("./api.js").Report} report @returns {Promise<Question>} */
export async function book({ sites, has_source: hasSource, key_servers: keyServers = [] }) {
  /** @type {[string, {name: string}[]][]} */
  const ladders = Object.entries((await control("GET", ["ladders"])).body.ladders);
  const siteNames = sites.filter((site) => !site.tiebreaker).map((site) => site.name);
  const sources = [["feed", "a feed"], ["push", "a push"], ["external", "outside encoders"], ...(hasSource ? [["source", "the simulated source"]] : [])];
  const protections = [["", "none"], ...keyServers.map((name) => [name]), ["built-in", "Clear Key, for trials"]];
  const feedFields = [
    textField("Input", { name: "input", placeholder: "udp://239.1.1.7:5000" }),
    textField("Backup", { name: "backup", placeholder: "none" }),
  ];
  const pushFields = [
    checkField("Wait from the start until the venue pushes", { name: "awaits" }),
    textField("End if silent for", { name: "silence", placeholder: "never, or 20m" }),
  ];
  return {
    title: "Book a channel",
    verb: "Book",
    fields: [
      textField("Name", { name: "channel" }),
      choiceField("Ladder", "ladder", ladders.map(([name, tracks]) => [name, `${name}: ${tracks.map((track) => track.name).join(", ")}`])),
      choiceField("Made from", "source", sources),
      ...feedFields,
      textField("Start (UTC)", { name: "start", placeholder: "now, or 19:45, or 2027-05-29 19:45" }),
      textField("End (UTC)", { name: "end", placeholder: "none, or 21:45, or +2h" }),
      ...pushFields,
      choiceField("Protection", "keys", protections),
      checkField("Show the slate in place of a gap", { name: "slate" }),
    ],
    order(answers) {
      const [name, source, keys] = ["channel", "source", "keys"].map((field) => answer(answers, field));
      for (const field of feedFields) field.hidden = source !== "feed";
      for (const field of pushFields) field.hidden = source !== "push";
      if (!/^\w/.test(name)) throw new Error("Give it a name that starts with a letter or digit.");
      const [input, backup] = source === "feed" ? ["input", "backup"].map((field) => readAddresses(answer(answers, field), siteNames)) : [];
      if (source === "feed" && !input) throw new Error(`Give the feed's address, or one each for ${siteNames.join(", ")}, with spaces between.`);
      const { from, until, words } = readSpan(answer(answers, "start"), answer(answers, "end"));
      const awaits = source === "push" && answers.has("awaits");
      const silence = source === "push" && answer(answers, "silence") ? readLength(answer(answers, "silence")) : undefined;
      const rules = [awaits && " It waits for the venue's push.", silence && ` It ends after ${exactLength(silence)} of silence.`].filter(Boolean).join("");
      const body = {
        ladder: answer(answers, "ladder"),
        start: from,
        end: until,
        ...(source === "feed" && { feed: { input, backup } }),
        ...(source === "push" && { feed: { input: "push" }, start_with_push: awaits || undefined, end_after_silence: silence === undefined ? undefined : `${silence / 1000}s` }),
        ...(source === "external" && { external: true }),
        ...(keys && { protect: { keys } }),
        ...(answers.has("slate") && { slate: true }),
      };
      return {
        consequence: `${name} runs ${words}.${rules} Its name and protection cannot be changed afterwards.`,
        async run(key) {
          await control("PUT", ["channels", name], { body, key, isNew: true }).catch((error) => {
            throw isRefusal(error, 412) ? new Refusal(409, `there is already a channel ${name}`) : error;
          });
          await tagOf(name).catch((error) => {
            throw isRefusal(error, 404) ? new Shortfall(`${name} was booked, but someone has deleted it since.`) : error;
          });
          await untilKnown(name);
          go(name);
          return `${name} is booked.`;
        },
      };
    },
  };
}

/** @param {Channel} channel @returns {Promise<Question>} */
export async function moveEnd({ name, start, awaits_push_from: awaitsFrom, epoch, segment_ms: segmentMs }) {
  // Read afresh, and held to its tag, so that this cannot undo a colleague's longer extension.
  const { body: keys, etag } = await control("GET", ["channels", name]);
  // A channel ends with a whole segment, so that is the time to show and to record.
  const segmentEnd = (/** @type {number} */ time) => Math.floor(Date.parse(epoch) + Math.ceil((time - Date.parse(epoch)) / segmentMs) * segmentMs);
  const was = keys.end ? segmentEnd(Date.parse(keys.end)) : undefined;
  const earliest = Math.max(now(), Date.parse(awaitsFrom ?? start));
  const proposed = (was ?? earliest) + USUAL_EXTENSION_MS;
  return {
    title: was ? `Extend ${name}` : `Set the end of ${name}`,
    verb: "Set the end",
    fields: [textField("End (UTC)", { name: "end", value: rfc3339(proposed).slice(0, 19).replace("T", " ") })],
    order(answers) {
      const end = segmentEnd(readTime(answer(answers, "end"), "next", earliest, was));
      const change = was ? ` That is ${exactLength(Math.abs(end - was))} ${end < was ? "EARLIER" : "later"} than it is now booked to.` : "";
      return {
        consequence: `${name} ends at ${spell(end)}.${change} Once it has ended, it cannot be opened again.`,
        async run(key) {
          const { body } = await control("PATCH", ["channels", name], { body: { end: rfc3339(end) }, key, etag });
          await checkEndHolds(name, body.end);
          return `${name} now ends at ${when(end)} UTC.`;
        },
      };
    },
  };
}

/** @param {Channel} channel @returns {Promise<Question>} */
export async function end({ name }) {
  const etag = await tagOf(name);
  return {
    title: `End ${name}?`,
    verb: `End ${name}`,
    grave: true,
    order: () => ({
      consequence: "It goes off air for every viewer in about 5 s, and cannot be opened again. Its recording stays. To pause it, put up the slate.",
      async run(key) {
        const { body } = await control("POST", ["channels", name, "end"], { key, etag });
        await checkEndHolds(name, body.end);
        return `${name} ends at ${when(body.end)} UTC.`;
      },
    }),
  };
}

/** @param {Channel} channel @returns {Promise<Question>} */
export async function unbook({ name, start, awaits_push_from: awaitsFrom }) {
  const etag = await tagOf(name);
  return {
    title: `Delete the booking of ${name}?`,
    verb: "Delete the booking",
    grave: true,
    order: () => ({
      consequence: awaitsFrom ? "No push will start it." : `It will not start at ${spell(Date.parse(start))}.`,
      async run(key) {
        await control("DELETE", ["channels", name], { key, etag });
        const isBack = await tagOf(name).catch((error) => (isRefusal(error, 404) ? "" : Promise.reject(error)));
        if (isBack) throw new Shortfall(`The booking was deleted, but there is a channel ${name} again. History says why.`);
        go("");
        return `The booking of ${name} is deleted.`;
      },
    }),
  };
}
