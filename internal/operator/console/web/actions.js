// The selected channel's row of actions, and the list of its breaks and blackouts that are running or planned.
import { end, moveEnd, unbook } from "./booking.js";
import { asking } from "./dialog.js";
import { byID, element, reconcile } from "./dom.js";
import { blackOut, callOffBlackout, endBlackout, endBreak, fireBreak, pinInput, putUpSlate } from "./playout.js";
import { showPush } from "./push.js";
import { mayAct } from "./session.js";
import { length, now, when } from "./time.js";

/** @typedef {import("./api.js").Channel} Channel @typedef {Parameters<typeof asking>[0]} Prepare */

/** @param {string} id @param {string} label @param {Prepare} prepare @param {string | false} whyNot */
function offer(id, label, prepare, whyNot) {
  const title = mayAct() ? whyNot || "" : "This needs the role operator.";
  Object.assign(byID(`act-${id}`), { textContent: label, onclick: asking(prepare), title, disabled: title !== "" });
}

/** @param {string} time */
const isPast = (time) => Date.parse(time) <= now();

/** @param {Channel} channel @param {string[]} outputs */
export function showActions(channel, outputs) {
  const over = (channel.state === "ended" || (!!channel.end && isPast(channel.end))) && "It has ended.";
  const early = !isPast(channel.start) && "It has not started.";
  const slates = channel.blackouts?.filter((b) => !b.outputs && isPast(b.from)) ?? [];
  const slate = slates.find((b) => !b.until) ?? slates.at(0); // what this button puts up has no end
  offer("break", "Ad break", () => fireBreak(channel), over || early);
  offer("slate", slate ? "Slate off" : "Slate", () => (slate ? endBlackout(channel.name, slate) : putUpSlate(channel)), over);
  offer("blackout", "Blackout", () => blackOut(channel, outputs), over);
  offer("pin", "Pin input", () => pinInput(channel), over || (!channel.has_backup && "It has no backup input."));
  offer("push", "Push address", () => showPush(channel), over);
  byID("act-push").hidden = !channel.pushed;
  offer("extend", channel.end ? "Extend" : "Set end", () => moveEnd(channel), over);
  offer("end", early ? "Delete" : "End now", () => (early ? unbook(channel) : end(channel)), over);
  for (const button of byID("actions").children) button.classList.toggle("lit", channel.marks?.includes(button.classList[0]) ?? false);
  showRundown(channel);
}

/** @param {string} from @param {string | undefined} until */
function countdown(from, until) {
  if (!isPast(from)) return `in ${length(Date.parse(from) - now())}`;
  return until ? `${length(Math.max(0, Date.parse(until) - now()))} left` : `for ${length(now() - Date.parse(from))}`;
}

/** @param {Channel} channel */
function showRundown({ name, cues = [], blackouts = [] }) {
  const breaks = cues.map((cue) => ({
    tone: "break", what: "Ad break", from: cue.start, until: cue.aired?.from ? cue.end : (cue.return ?? cue.end),
    state: cue.aired?.from ? "not as asked" : "", prepare: () => endBreak(name, cue),
  }));
  const slates = blackouts.map((b) => ({
    tone: b.outputs ? "blackout" : "slate",
    what: b.outputs ? `Blackout on ${b.outputs.join(", ")}` : "Slate",
    from: b.from,
    until: b.until,
    state: isPast(b.from) && b.state !== "begun" ? b.state : b.late && b.began ? `began late, at ${when(b.began)}` : "",
    prepare: () => (isPast(b.from) ? endBlackout(name, b) : callOffBlackout(name, b)),
  }));
  const keyOf = (/** @type {{what: string, from: string, until?: string}} */ item) => `${item.from} ${item.until} ${item.what}`;
  const distinct = new Map([...breaks, ...slates].map((item) => [keyOf(item), item]));
  const items = [...distinct.values()].sort((a, b) => Date.parse(a.from) - Date.parse(b.from));
  const makeRow = () => element("li", {}, element("b", {}), element("span", {}), element("span", {}), element("button", {}));
  reconcile(byID("rundown"), items, keyOf, makeRow, (row, { tone, what, from, until, state, prepare }) => {
    const verb = isPast(from) ? "End" : "Call off";
    const texts = [what, until ? `${when(from)} to ${when(until)}` : `from ${when(from)}`, state || countdown(from, until), verb];
    texts.forEach((text, i) => (row.children[i].textContent = text));
    row.className = tone;
    Object.assign(row.children[3], { ariaLabel: `${verb}: ${what}`, disabled: !mayAct(), onclick: asking(prepare) });
  });
}
