// Where a venue pushes to. The addresses have the stream key, so they are shown only when an operator asks.
import { control } from "./api.js";
import { answer, choiceField } from "./dialog.js";

/** @typedef {{rtmp: string[], rtmps: string[], srt: string[], backup?: Push}} Push */

/** @param {Push | undefined} push @param {string} input */
const optionsOf = (push, input) =>
  (push ? [...push.rtmp, ...push.rtmps, ...push.srt] : []).map((url) => [url, `${input}${url.split(/\/live\/|\?/)[0]}`]);

/** @param {import("./api.js").Channel} channel @returns {Promise<import("./dialog.js").Question>} */
export async function showPush({ name }) {
  /** @type {Push} */
  const push = (await control("GET", ["channels", name, "push"])).body;
  return {
    title: `Push to ${name}`,
    verb: "Copy",
    fields: [choiceField("Gateway", "url", [...optionsOf(push, ""), ...optionsOf(push.backup, "backup: ")])],
    order: (answers) => ({
      consequence: answer(answers, "url"),
      async run() {
        await navigator.clipboard.writeText(answer(answers, "url"));
        return "The address is copied. Whoever has it can put pictures on air.";
      },
    }),
  };
}
