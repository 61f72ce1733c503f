// The questions about what a channel shows: ad breaks, the slate, blackouts and the input.
import { control, Refusal } from "./api.js";
import { answer, checkField, choiceField, textField } from "./dialog.js";
import { element } from "./dom.js";
import { readLength, readSpan, spell, when } from "./time.js";

/** @typedef {import("./api.js").Channel} Channel @typedef {import("./api.js").Blackout} Blackout @typedef {import("./dialog.js").Question} Question */

/** @param {Channel} channel @returns {Question} */
export const fireBreak = ({ name }) => ({
  title: `Ad break on ${name}`,
  verb: "Fire",
  fields: [textField("Length", { name: "duration", value: "30s" }), textField("Starts in", { name: "notice", value: "4s" })],
  order(answers) {
    const [duration, notice] = ["duration", "notice"].map((field) => readLength(answer(answers, field)) / 1000);
    return {
      consequence: `Every manifest of ${name} marks a break of ${duration} s, which starts ${notice} s after you fire it.`,
      async run(key) {
        const { body } = await control("POST", ["channels", name, "cues"], { body: { in: `${notice}s`, duration: `${duration}s` }, key });
        return `${name} has an ad break from ${when(body.start)} to ${when(body.end)} UTC.`;
      },
    };
  },
});

/** @param {string} name @param {import("./api.js").Cue} cue @returns {Question} */
export const endBreak = (name, { event, start }) => ({
  title: `End the ad break on ${name}?`,
  verb: "End the break",
  order: () => ({
    consequence: `The break of ${when(start)} UTC ends now. If it has not started, it is called off.`,
    async run(key) {
      const { body } = await control("DELETE", ["channels", name, "cues", String(event)], { key });
      const ends = body.return ?? body.end;
      return `The ad break on ${name} ${Date.parse(ends) > Date.parse(start) ? `ends at ${when(ends)} UTC` : "is called off"}.`;
    },
  }),
});

/** @param {Channel} channel @returns {Question} */
export const putUpSlate = ({ name }) => ({
  title: `Put the slate on ${name}?`,
  verb: "Put up the slate",
  grave: true,
  order: () => ({
    consequence: "Every viewer gets the slate until you take it down, and rewinds keep it. Highlights still have the programme.",
    async run(key) {
      await control("POST", ["channels", name, "blackouts"], { body: {}, key });
      return `The slate is going up on ${name}.`;
    },
  }),
});

/** @param {Channel} channel @param {string[]} allOutputs @returns {Question} */
export const blackOut = ({ name }, allOutputs) => ({
  title: `Black out ${name}`,
  verb: "Black out",
  fields: [
    element("fieldset", {}, element("legend", {}, "Outputs"), ...allOutputs.map((output) => checkField(output, { name: "outputs", value: output }))),
    textField("From (UTC)", { name: "from", placeholder: "now, or 19:45" }),
    textField("Until (UTC)", { name: "until", placeholder: "none, or 21:45, or +2h" }),
  ],
  order(answers) {
    const outputs = answers.getAll("outputs");
    if (outputs.length === 0) throw new Error("Choose one or more outputs.");
    const { from, until, words } = readSpan(answer(answers, "from"), answer(answers, "until"));
    return {
      consequence: `Viewers of ${outputs.join(", ")} get the slate in place of ${name} ${words}. Their rewinds keep it.`,
      async run(key) {
        await control("POST", ["channels", name, "blackouts"], { body: { outputs, from, until }, key });
        return `The blackout of ${name} on ${outputs.join(", ")} is ${from ? "planned" : "starting"}.`;
      },
    };
  },
});

/** @param {Blackout} blackout */
const called = ({ outputs }) => (outputs ? `the blackout on ${outputs.join(", ")}` : "the slate");

/** @param {string} name @param {Blackout} blackout @returns {Question} */
export const endBlackout = (name, blackout) => ({
  title: `${name}: end ${called(blackout)}?`,
  verb: blackout.outputs ? "End the blackout" : "Take down the slate",
  order: () => ({
    consequence: "Viewers get the programme again from the next segment, unless another blackout covers them.",
    async run(key) {
      const { outputs = [], from, until = "" } = blackout;
      await control("DELETE", ["channels", name, "blackouts"], { query: { outputs: outputs.join(), from, until }, key });
      return `${name}: ${called(blackout)} is ending.`;
    },
  }),
});

/** Takes a planned blackout out of the channel's list. @param {string} name @param {Blackout} blackout @returns {Promise<Question>} */
export async function callOffBlackout(name, blackout) {
  const { body: keys, etag } = await control("GET", ["channels", name]);
  /** @type {Blackout[]} in the order of the key, or else the tag no longer holds */
  const listed = (await control("GET", ["channels", name, "blackouts"])).body.blackouts;
  const index = listed.findIndex((b) => b.from === blackout.from && b.until === blackout.until && called(b) === called(blackout));
  if (index < 0) throw new Refusal(404, `${name} no longer has that blackout`);
  return {
    title: `${name}: call off ${called(blackout)}?`,
    verb: "Call it off",
    order: () => ({
      consequence: `It will not start at ${spell(Date.parse(blackout.from))}, so viewers will get the programme.`,
      async run(key) {
        await control("PATCH", ["channels", name], { body: { blackouts: keys.blackouts.toSpliced(index, 1) }, key, etag });
        return `${name}: ${called(blackout)} is called off.`;
      },
    }),
  };
}

/** @param {Channel} channel @returns {Question} */
export const pinInput = ({ name, pinned }) => ({
  title: `Pin an input of ${name}`,
  verb: "Apply",
  fields: [choiceField("On air", "use", [["", "automatic"], ["primary"], ["backup"]], pinned)],
  order(answers) {
    const use = answer(answers, "use");
    return {
      consequence: use ? `The ${use} input stays active even if it dies, and the other fills none of its gaps.` : "The sites choose the input, and fail over by themselves.",
      async run(key) {
        await control("PATCH", ["channels", name], { body: { feed: { use: use || null } }, key });
        return use ? `${name} is pinned to its ${use} input.` : `The sites now choose the input of ${name}.`;
      },
    };
  },
});
