// The questions about what a channel shows: ad breaks, the slate, blackouts and the input.
// Each is held to the channel as it was when the question opened. A second try may be answered with a result that is long past,
// so what is said of it goes by the channel as it is afterwards.
import { awaitVoters, control, getBlackouts, Refusal, tagOf } from "./api.js";
import { answer, checkField, choiceField, Shortfall, textField } from "./dialog.js";
import { element } from "./dom.js";
import { howItAired, howItOverran } from "./history.js";
import { now, readLength, readSpan, spell, when } from "./time.js";

/** @typedef {import("./api.js").Channel} Channel @typedef {import("./api.js").Blackout} Blackout @typedef {import("./api.js").Cue} Cue */
/** @typedef {import("./dialog.js").Question} Question */

const HALF_A_DAY_MS = 12 * 3_600_000;
const USUAL_CALL_MS = 4000;

/** @param {string} name @returns {Promise<Cue[]>} */
const getCues = async (name) => (await control("GET", ["channels", name, "cues"])).body.cues;

/** @param {string} name @param {number} event */
const getCue = async (name, event) => (await getCues(name)).find((cue) => cue.event === event);

/** @param {Cue} cue */
const timesOf = (cue) => `from ${when(cue.start)} to ${when(cue.return ?? cue.end)} UTC`;

/** @param {Channel} channel @returns {Promise<Question>} */
export async function fireBreak({ name }) {
  const [etag, known, opened] = await Promise.all([tagOf(name), getCues(name), getBlackouts(name)]);
  const due = known.find((cue) => Date.parse(cue.return ?? cue.end) > Date.parse(opened.now));
  let sentUnder = "";
  return {
    title: `Ad break on ${name}`,
    verb: "Fire",
    fields: [textField("Length", { name: "duration", value: "30s" }), textField("Starts in", { name: "notice", value: "4s" })],
    order(answers) {
      const [duration, notice] = ["duration", "notice"].map((field) => readLength(answer(answers, field)) / 1000);
      return {
        consequence: `${due ? `It ALREADY has a break ${timesOf(due)}. ` : ""}Every manifest of ${name} marks a break of ${duration} s, which starts ${notice} s after you fire it.`,
        async run(key) {
          // A channel's tag does not change with its breaks. At a second try, the new one may be this one.
          const colleagues = key !== sentUnder && (await getCues(name)).find((cue) => !known.some(({ event }) => event === cue.event));
          if (colleagues) throw new Refusal(409, `a break ${timesOf(colleagues)} has been fired since this opened`);
          sentUnder = key;
          const lastBreak = String(Math.max(0, ...known.map(({ event }) => event)));
          const { body } = await control("POST", ["channels", name, "cues"], { body: { in: `${notice}s`, duration: `${duration}s` }, key, etag, lastBreak });
          const [time, listed] = [Date.parse((await getBlackouts(name)).now), await getCue(name, body.event)];
          if (listed?.aired) throw new Shortfall(`The break ${timesOf(body)} ${howItAired(listed.aired)}.`);
          if (listed?.return) throw new Shortfall(`The break ${timesOf(body)} was fired, but someone has ended it since.`);
          if (Date.parse(body.end) < time) throw new Shortfall(`The break ${timesOf(body)} was confirmed only after its end, and may not have aired.`);
          return `${name} has an ad break ${timesOf(body)}.${Date.parse(body.start) < time ? " It was confirmed after its start, so its marker may be late." : ""}`;
        },
      };
    },
  };
}

/** @param {string} name @param {Cue} cue @returns {Promise<Question>} */
export async function endBreak(name, { event, start }) {
  const etag = await tagOf(name);
  return {
    title: `End the ad break on ${name}?`,
    verb: "End the break",
    order: () => ({
      consequence: `The break of ${when(start)} UTC ends now. If it has not started, it is called off.`,
      async run(key) {
        const { body } = await control("DELETE", ["channels", name, "cues", String(event)], { key, etag });
        const ends = body.return ?? body.end;
        const [time, isCalledOff] = [Date.parse((await getBlackouts(name)).now), Date.parse(ends) <= Date.parse(start)];
        const isLate = body.return && time - Date.parse(ends) > USUAL_CALL_MS;
        const isInDoubt = isLate || (isCalledOff && time > Date.parse(start));
        const aired = (await awaitVoters(() => getCue(name, event), (cue) => !isInDoubt || !!cue?.aired))?.aired;
        if (aired) throw new Shortfall(`The sites heard of this too late. The break on ${name} ${howItAired(aired)}.`);
        if (isCalledOff && time > Date.parse(start)) throw new Shortfall(`Calling off the break on ${name} was confirmed only after its start, so it may have AIRED.`);
        if (isCalledOff) return `The ad break on ${name} is called off.`;
        return `The ad break on ${name} ends at ${when(ends)} UTC.${isLate ? " That was confirmed late, so it may have run on." : ""}`;
      },
    }),
  };
}

/** @param {Pick<Blackout, "outputs">} blackout */
const called = ({ outputs }) => (outputs ? `the blackout on ${outputs.toSorted().join(", ")}` : "the slate");

/**
 * Adds a blackout, and throws unless it is on its way, or on air in time.
 * @param {string} name @param {Partial<Blackout>} body @param {string} key @param {string} etag
 */
async function addBlackout(name, body, key, etag) {
  const { body: keys } = await control("POST", ["channels", name, "blackouts"], { body, key, etag });
  /** @type {Blackout} */
  const added = keys.blackouts.findLast((/** @type {Blackout} */ b) => called(b) === called(body));
  const listed = (await getBlackouts(name)).blackouts.findLast((b) => called(b) === called(body) && Date.parse(b.from) <= Date.parse(added.from));
  if (!listed || !["pending", "begun"].includes(listed.state)) throw new Shortfall(`${name}: ${called(body)} is NOT on air. It is ${listed?.state ?? "called off"}.`);
  if (listed.late && listed.began) throw new Shortfall(`${name}: ${called(body)} is on air, but began LATE, at ${when(listed.began)} UTC.`);
}

/** @param {Channel} channel @returns {Promise<Question>} */
export async function putUpSlate({ name }) {
  const etag = await tagOf(name);
  return {
    title: `Put the slate on ${name}?`,
    verb: "Put up the slate",
    grave: true,
    order: () => ({
      consequence: "Every viewer gets the slate until you take it down, and rewinds keep it. Highlights still have the programme.",
      async run(key) {
        await addBlackout(name, {}, key, etag);
        return `The slate is going up on ${name}.`;
      },
    }),
  };
}

/** @param {Channel} channel @param {string[]} allOutputs @returns {Promise<Question>} */
export async function blackOut({ name, start: latest, awaits_push_from: start = latest }, allOutputs) {
  const etag = await tagOf(name);
  return {
    title: `Black out ${name}`,
    verb: "Black out",
    fields: [
      element("fieldset", {}, element("legend", {}, "Outputs"), ...allOutputs.map((output) => checkField(output, { name: "outputs", value: output }))),
      textField("From (UTC)", { name: "from", placeholder: "now, or 19:45" }),
      textField("Until (UTC)", { name: "until", placeholder: "none, or 21:45, or +2h" }),
    ],
    order(answers) {
      const outputs = answers.getAll("outputs").map(String);
      if (outputs.length === 0) throw new Error("Choose one or more outputs.");
      const matchDay = Math.max(now(), Date.parse(start) - HALF_A_DAY_MS);
      const { from, until, words } = readSpan(answer(answers, "from"), answer(answers, "until"), matchDay);
      return {
        consequence: `Viewers of ${outputs.join(", ")} get the slate in place of ${name} ${words}. Their rewinds keep it.`,
        async run(key) {
          await addBlackout(name, { outputs, from, until }, key, etag);
          return `The blackout of ${name} on ${outputs.join(", ")} is ${from ? "planned" : "starting"}.`;
        },
      };
    },
  };
}

/**
 * Throws if the voters have gone on with a blackout that was to end, or may have, or if another has taken its place.
 * @param {string} name @param {Blackout} blackout @param {Blackout[]} known are those that the channel had when the question opened
 * @param {boolean} isCalledOff says that it is done only with their word
 */
async function checkItEnds(name, blackout, known, isCalledOff) {
  const isSame = (/** @type {Blackout} */ b) => b.from === blackout.from && called(b) === called(blackout);
  /** @param {Awaited<ReturnType<typeof getBlackouts>>} listing */
  const isInDoubt = ({ blackouts, now: time, unconfirmed = false }) =>
    isCalledOff ? unconfirmed : blackouts.some((b) => isSame(b) && b.state === "ending" && Date.parse(time) - Date.parse(b.until ?? time) > USUAL_CALL_MS);
  const listing = await awaitVoters(() => getBlackouts(name), (reading) => !isInDoubt(reading));
  const overrun = listing.blackouts.find((b) => isSame(b) && b.ended_late);
  if (overrun) throw new Shortfall(`${name}: ${called(blackout)} ${howItOverran(overrun)}.`);
  if (isInDoubt(listing)) throw new Shortfall(`${name}: the plan has this, but the sites have NOT confirmed it, so ${called(blackout)} may be on air. Try again.`);
  const isLive = (/** @type {Blackout} */ b) => ["pending", "begun"].includes(b.state);
  const isBack = (/** @type {Blackout} */ b) => isSame(b) && b.until === blackout.until;
  const isNew = (/** @type {Blackout} */ b) => called(b) === called(blackout) && !known.some((was) => was.from === b.from && called(was) === called(b));
  const other = listing.blackouts.find((b) => isLive(b) && (isNew(b) || (isBack(b) && (isCalledOff || !b.until))));
  if (other) throw new Shortfall(`${name}: that was done, but someone has set ${called(other)} again, from ${when(other.from)} UTC.`);
}

/** @param {string} name @param {Blackout} blackout @returns {Promise<Question>} */
export async function endBlackout(name, blackout) {
  const [etag, { blackouts: known }] = await Promise.all([tagOf(name), getBlackouts(name)]);
  return {
    title: `${name}: end ${called(blackout)}?`,
    verb: blackout.outputs ? "End the blackout" : "Take down the slate",
    order: () => ({
      consequence: "Viewers get the programme again from the next segment, unless another blackout covers them.",
      async run(key) {
        const { outputs = [], from, until = "" } = blackout;
        await control("DELETE", ["channels", name, "blackouts"], { query: { outputs: outputs.join(), from, until }, key, etag });
        await checkItEnds(name, blackout, known, false);
        return `${name}: ${called(blackout)} is ending.`;
      },
    }),
  };
}

/** Takes a planned blackout out of the channel's list. @param {string} name @param {Blackout} blackout @returns {Promise<Question>} */
export async function callOffBlackout(name, blackout) {
  const { body: keys, etag } = await control("GET", ["channels", name]);
  const listed = (await getBlackouts(name)).blackouts; // in the order of the key, or else the tag no longer holds
  const index = listed.findIndex((b) => b.from === blackout.from && b.until === blackout.until && called(b) === called(blackout));
  if (index < 0) throw new Refusal(404, `${name} no longer has that blackout`);
  return {
    title: `${name}: call off ${called(blackout)}?`,
    verb: "Call it off",
    order: () => ({
      consequence: `It will not start at ${spell(Date.parse(blackout.from))}, so viewers will get the programme.`,
      async run(key) {
        // A first try that came to nothing must not be made good once the blackout has begun, as if it never had.
        const [tag, { now: time }] = await Promise.all([tagOf(name), getBlackouts(name)]);
        if (tag === etag && Date.parse(time) >= Date.parse(blackout.from)) throw new Refusal(409, `${called(blackout)} has begun, so it can only be ended`);
        await control("PATCH", ["channels", name], { body: { blackouts: keys.blackouts.toSpliced(index, 1) }, key, etag });
        await checkItEnds(name, blackout, listed, true);
        return `${name}: ${called(blackout)} is called off.`;
      },
    }),
  };
}

/** @param {Channel} channel @returns {Promise<Question>} */
export async function pinInput({ name }) {
  const { body: keys, etag } = await control("GET", ["channels", name]);
  return {
    title: `Pin an input of ${name}`,
    verb: "Apply",
    fields: [choiceField("On air", "use", [["", "automatic"], ["primary"], ["backup"]], keys.feed?.use)],
    order(answers) {
      const use = answer(answers, "use");
      return {
        consequence: use ? `The ${use} input stays active even if it dies, and the other fills none of its gaps.` : "The sites choose the input, and fail over by themselves.",
        async run(key) {
          await control("PATCH", ["channels", name], { body: { feed: { use: use || null } }, key, etag });
          const pinned = (await control("GET", ["channels", name])).body.feed?.use ?? "";
          if (pinned !== use) throw new Shortfall(`That was done, but someone has since ${pinned ? `pinned ${name} to its ${pinned} input` : `unpinned ${name}`}.`);
          return use ? `${name} is pinned to its ${use} input.` : `The sites now choose the input of ${name}.`;
        },
      };
    },
  };
}
